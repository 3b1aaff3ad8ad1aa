#pragma once

#include <boost/intrusive/set.hpp>

#include "base/result.hpp"
#include "base/scheduler.hpp"
#include "gateway/playout/waiter_list.hpp"

namespace ridgecast::gateway {

struct QueuedResponse {
  /// Responses start in ascending order of rank, and of arrival among equals.
  TimePoint rank;
  /// Passes the whole response to its socket. It must not destroy the response's handle.
  std::function<void()> write_response;
  /// Returns the bytes on the socket that the client has not acknowledged (SIOCOUTQ).
  std::function<std::size_t()> get_outstanding_bytes;
};

/// Passes responses to the kernel a few at a time. The kernel would share the radio among all
/// sockets, so that every response of a burst ended as late as the last.
class ResponseQueue {
 public:
  explicit ResponseQueue(Scheduler& scheduler);
  ~ResponseQueue();

  /// Keep the handle until the client has the response. It must not outlive this queue.
  [[nodiscard]] OperationHandle add_response(QueuedResponse response);
  std::size_t count_waiting_responses() const { return waiting_.size(); }

 private:
  using SetHook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Entry final : Operation, SetHook, WaiterHook {
    explicit Entry(QueuedResponse queued) : response(std::move(queued)) {}
    bool operator<(const Entry& other) const { return response.rank < other.response.rank; }

    QueuedResponse response;
    /// The outstanding bytes at `progressed_at`.
    std::size_t outstanding_bytes = 0;
    TimePoint progressed_at;
  };

  void start_responses();
  /// Returns how much of the window `entry` takes. It unlinks one that is complete or stalled.
  std::size_t update_entry(Entry& entry);

  Scheduler& scheduler_;
  boost::intrusive::multiset<Entry, boost::intrusive::constant_time_size<false>> waiting_;
  WaiterList<Entry> in_flight_;
  Timer timer_;
};

}  // namespace ridgecast::gateway
