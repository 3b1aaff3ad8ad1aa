#pragma once

#include <boost/intrusive/set.hpp>

#include "base/result.hpp"
#include "base/scheduler.hpp"
#include "gateway/playout/waiter_list.hpp"
#include "link/channel_estimator.hpp"

namespace ridgecast::gateway {

struct QueuedResponse {
  /// Responses start in ascending order of deadline, and of arrival among equals.
  TimePoint deadline;
  /// Passes the whole response to its socket. It must not destroy the response's handle.
  std::function<void(AccessCategory)> write_response;
  /// See PlayerConnection.
  std::function<std::size_t()> get_outstanding_bytes;
  /// The size of a segment without its enhancement layers; 0 for any other response.
  std::size_t min_bytes = 0;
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
  /// Returns how much later the waiting responses could start, and still all end by their deadlines
  /// with their `min_bytes`. It is negative if one will be late.
  Duration compute_slack();
  /// Returns the radio's TCP goodput in bytes a second.
  double get_byte_capacity();
  /// Returns the recent bytes a second of the page's files. Unlike thumbnails, they delay segments.
  double get_file_byte_rate() const;

 private:
  using SetHook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Entry final : Operation, SetHook, WaiterHook {
    Entry(ResponseQueue& owner, QueuedResponse queued)
        : queue(owner), response(std::move(queued)) {}
    ~Entry() override;
    bool operator<(const Entry& other) const { return response.deadline < other.response.deadline; }

    ResponseQueue& queue;
    QueuedResponse response;
    AccessCategory category{};
    std::size_t outstanding_bytes = 0;
    TimePoint queued_at = queue.scheduler_.now();
    TimePoint started_at;
    TimePoint progressed_at;
  };

  Duration get_window_time() const;
  /// Returns the part of the window that a response with `remaining_time` to its deadline may use.
  double compute_window_share(Duration remaining_time);
  void start_responses();
  void record_file(const Entry& entry);
  void poll_socket(Entry& entry);
  void report_delivery();

  Scheduler& scheduler_;
  ChannelEstimator& estimator_;
  const LinkProperties& link_;
  boost::intrusive::multiset<Entry, boost::intrusive::constant_time_size<false>> waiting_;
  /// The responses that have been written and may still be acknowledged.
  WaiterList<Entry> in_flight_;
  /// Since when the window has been full.
  std::optional<TimePoint> backlog_start_;
  TimePoint reported_at_;
  std::size_t newly_acknowledged_bytes_ = 0;
  /// The value of get_file_byte_rate() at `file_written_at_`.
  double file_byte_rate_ = 0;
  TimePoint file_written_at_;
  Timer timer_;
};

}  // namespace ridgecast::gateway
