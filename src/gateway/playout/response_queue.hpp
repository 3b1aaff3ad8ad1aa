#pragma once

#include <boost/intrusive/set.hpp>
#include <optional>
#include <vector>

#include "base/result.hpp"
#include "base/scheduler.hpp"
#include "gateway/playout/waiter_list.hpp"
#include "link/access_category.hpp"

namespace ridgecast::gateway {

struct QueuedResponse {
  /// Responses start in ascending order of deadline, and of arrival among equals.
  TimePoint deadline;
  /// Passes the whole response to its socket. It must not destroy the response's handle.
  std::function<void(AccessCategory)> write_response;
  /// Returns the bytes of the response that the client has not acknowledged (SIOCOUTQ).
  std::function<std::size_t()> get_outstanding_bytes;
  /// The size of the response without enhancement layers.
  std::size_t min_bytes = 0;
};

/// Passes responses to the kernel a few at a time. The kernel would share the radio among all
/// sockets, so that every response of a burst ended as late as the last.
class ResponseQueue {
 public:
  /// Gets the bytes that clients have acknowledged since the previous call and, if other responses
  /// waited throughout, how long that took.
  using DeliveryHandler = std::function<void(std::size_t byte_count, std::optional<Duration>)>;

  /// Each of the highest `category_count` access categories gets responses of its own: while one
  /// queue of the radio waits for a phone in a fade, another uses the channel.
  ResponseQueue(Scheduler& scheduler, std::size_t category_count, DeliveryHandler on_delivery = {});
  ~ResponseQueue();

  /// Keep the handle until the client has the response. It must not outlive this queue.
  [[nodiscard]] OperationHandle add_response(QueuedResponse response);
  /// Returns how much later the waiting responses could start, and still all end by their deadlines
  /// with their `min_bytes`. It is negative if one will be late. A deadline counts as at least 700
  /// ms after add_response(), so that neither a late segment nor a client's claim looks like
  /// overload.
  Duration compute_slack(double byte_rate) const;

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
    std::size_t outstanding_bytes = 0;
    /// The outstanding bytes at `progressed_at`.
    std::size_t progress_mark = 0;
    TimePoint progressed_at;
    TimePoint queued_at = queue.scheduler_.now();
  };

  void start_responses();
  /// Starts the first waiting response, and returns how much of the window it takes.
  std::size_t start_response(std::size_t category);
  /// Returns how much of the window `entry` takes.
  std::size_t poll_socket(Entry& entry);
  void report_delivery();

  Scheduler& scheduler_;
  DeliveryHandler on_delivery_;
  boost::intrusive::multiset<Entry, boost::intrusive::constant_time_size<false>> waiting_;
  std::vector<WaiterList<Entry>> in_flight_;  ///< By category.
  /// The time of the last poll, if responses have waited since.
  std::optional<TimePoint> backlog_polled_at_;
  std::size_t newly_acknowledged_bytes_ = 0;
  Timer timer_;
};

}  // namespace ridgecast::gateway
