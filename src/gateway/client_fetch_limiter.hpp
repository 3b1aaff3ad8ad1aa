#pragma once

#include <map>

#include "base/result.hpp"
#include "base/scheduler.hpp"
#include "content/stream.hpp"

namespace ridgecast::gateway {

/// Limits how many uncached segments one client requests at a time, so that its many connections
/// do not outweigh other viewers on a full link. It sets no rate: a client may be a whole office.
class ClientFetchLimiter {
 public:
  static constexpr std::size_t kSlotCount = 2;
  /// A segment that does not arrive delays the client's other requests for at most this long.
  static constexpr Duration kSlotTimeout = kSegmentDuration;

  ClientFetchLimiter(Scheduler& scheduler, std::function<bool(SegmentKey)> is_cached);
  ~ClientFetchLimiter();

  /// Returns true if `key` is cached or has a slot of `client`. It takes a free one unless earlier
  /// requests wait.
  bool try_acquire_slot(std::size_t client, SegmentKey key);
  /// Calls `on_acquired` once `key` is cached or has a slot. A client's requests get slots in
  /// order.
  [[nodiscard]] OperationHandle wait_for_slot(std::size_t client, SegmentKey key,
                                              std::function<void()> on_acquired);
  /// Call it with the response. The fetch of an abandoned request goes on, and so keeps its slot.
  void release_slot(std::size_t client, SegmentKey key);

 private:
  struct Client;
  struct Ticket;

  Client& get_client(std::size_t id);
  bool try_acquire_slot(Client& client, SegmentKey key, bool is_next);
  void serve_client(std::size_t id);

  Scheduler& scheduler_;
  std::function<bool(SegmentKey)> is_cached_;
  std::map<std::size_t, std::unique_ptr<Client>> clients_;
};

}  // namespace ridgecast::gateway
