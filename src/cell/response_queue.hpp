#pragma once

#include <boost/intrusive/set.hpp>

#include "base/identifiers.hpp"
#include "base/result.hpp"
#include "base/scheduler.hpp"
#include "base/waiter_list.hpp"
#include "cell/queue_windows.hpp"
#include "content/playout_target.hpp"
#include "link/channel_estimator.hpp"

namespace ridgecast::cell {

/// How long a response other than a segment yields to segments.
inline constexpr Duration kPageFileDelay = 2s;
inline constexpr Duration kThumbnailDelay = 60s;

struct QueuedResponse {
  /// Responses start in ascending order of deadline, and of arrival among equals.
  TimePoint deadline;
  /// Passes the whole response to its socket. It must not destroy the response's handle.
  std::function<void(AccessCategory)> write_response;
  /// See PlayerConnection.
  std::function<std::size_t()> get_outstanding_bytes;
  /// The size of a segment without its enhancement layers; 0 for any other response.
  std::size_t min_bytes = 0;
  /// The size of a response that competes with segments without being admitted, such as the page
  /// itself; 0 for a segment, and for a thumbnail, which yields to segments.
  std::size_t file_bytes = 0;
  /// The response starts a session, which costs `start_airtime` besides its bytes.
  bool is_first_segment = false;
  /// The responses of one client together are evidence of that client's speed, not the radio's.
  std::optional<ViewerId> client;
  /// See PlayerConnection.
  std::function<bool()> is_receiver_stalled;
  /// A short message that waits for no segment. Such messages have a window of their own, because
  /// the radio would idle while they held the segments' window until the next beacon.
  bool is_urgent_message = false;
  /// That of the viewer who waits for a segment.
  PlayoutTarget target;
};

/// Passes responses to the kernel a window at a time, and measures how fast they are acknowledged.
/// The kernel would share the radio among all sockets, so that every response of a burst ended as
/// late as the last.
class ResponseQueue {
 public:
  ResponseQueue(Scheduler& scheduler, ChannelEstimator& estimator, const LinkProperties& link);
  ~ResponseQueue();

  /// Keep the handle until the client has the response. It must not outlive this queue.
  [[nodiscard]] OperationHandle add_response(QueuedResponse response);
  /// Moves the airtime of a page's refusal from the measured capacity, which would recover only
  /// slowly after a wave of arrivals, to get_file_byte_rate().
  void record_refusal();
  /// Excludes `airtime` from the measurement of the radio's capacity, because it will not recur or
  /// the load already counts it.
  void discount_airtime(Duration airtime);
  /// Returns how much later the waiting responses could start, and still all end by their deadlines
  /// with their `min_bytes`. It is negative if one will be late. Each one's slack counts relative
  /// to its `target`, as PlayoutTarget::normalize_time() gives it.
  Duration compute_slack();
  /// Returns how long the radio needs for the `min_bytes` of all waiting responses.
  Duration compute_backlog_time();
  /// Returns the size of the largest response that ends by `deadline` after the bytes in flight,
  /// and leaves the waiting responses their reserved slack. The result can be negative.
  double compute_spare_bytes(TimePoint deadline);
  /// Returns the radio's TCP goodput in bytes a second.
  double get_byte_capacity();
  /// Returns the `file_bytes` a second that have recently been added. The rate at which they are
  /// written would understate that, since a busy queue writes them only between bursts of segments.
  double get_file_byte_rate() const;
  /// Returns true if segments have been waiting without a break for longer than a burst of them
  /// lasts. Viewers' buffers are then short of their target, whatever the load.
  bool is_backlogged() const;

 private:
  using SetHook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using SegmentHook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>,
                                      boost::intrusive::tag<struct SegmentTag>>;
  struct Entry final : Operation, SetHook, SegmentHook, WaiterHook {
    Entry(ResponseQueue& owner, QueuedResponse queued)
        : queue(owner), response(std::move(queued)) {}
    ~Entry() override;
    bool operator<(const Entry& other) const { return response.deadline < other.response.deadline; }

    ResponseQueue& queue;
    QueuedResponse response;
    AccessCategory category{};
    std::size_t outstanding_bytes = 0;
    bool is_receiver_stalled = false;
    TimePoint queued_at = queue.scheduler_.now();
    TimePoint started_at;
    TimePoint progressed_at;
  };

  template <typename Hook>
  using OrderedEntries = boost::intrusive::multiset<Entry, boost::intrusive::base_hook<Hook>,
                                                    boost::intrusive::constant_time_size<false>>;
  using EntrySet = OrderedEntries<SetHook>;

  /// Returns the minimum of `convert_slack(target, slack)` over the waiting segments.
  template <typename Converter>
  Duration find_min_slack(double byte_rate, Converter convert_slack) const;
  void add_file_bytes(double byte_count);
  Duration get_window_time() const;
  bool is_progressing(const Entry& entry) const;
  /// Returns the part of the window that `response` may use.
  double compute_window_share(const QueuedResponse& response);
  /// Returns the response with the earliest deadline, unless that is a file and a segment is late.
  Entry& choose_response();
  void start_responses();
  /// Writes the waiting urgent messages for which their window has room.
  void start_messages();
  void write_entry(Entry& entry, AccessCategory category);
  void poll_socket(Entry& entry);
  void report_delivery();

  Scheduler& scheduler_;
  ChannelEstimator& estimator_;
  const LinkProperties& link_;
  EntrySet waiting_;
  /// The segments among `waiting_`, which can also hold a thousand thumbnails.
  OrderedEntries<SegmentHook> waiting_segments_;
  EntrySet waiting_messages_;
  /// The responses that have been written and may still be acknowledged.
  WaiterList<Entry> in_flight_;
  QueueWindows windows_;
  /// Since when the window has been full.
  std::optional<TimePoint> backlog_start_;
  TimePoint reported_at_;
  /// The `start_airtime` that has yet to be subtracted from a measured interval.
  Duration unreported_start_airtime_{};
  std::size_t newly_acknowledged_bytes_ = 0;
  /// The value of get_file_byte_rate() at `file_added_at_`.
  double file_byte_rate_ = 0;
  TimePoint file_added_at_;
  /// Since when a segment has always been waiting.
  std::optional<TimePoint> segment_wait_start_;
  Timer timer_;
};

}  // namespace ridgecast::cell
