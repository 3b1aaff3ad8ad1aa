#pragma once

#include <map>

#include "base/identifiers.hpp"
#include "base/result.hpp"
#include "base/scheduler.hpp"

namespace ridgecast::cell {

/// Holds each client to little more than one player's rate of segment requests, however many it
/// sends. It allows the bursts of a start or a seek.
class RequestLimiter {
 public:
  explicit RequestLimiter(Scheduler& scheduler);
  ~RequestLimiter();

  /// Calls `on_turn` when the client's earlier requests have had theirs, with how far the client is
  /// ahead of what a start needs. Returns null if it has too many unanswered requests, among which
  /// this one counts until the result is destroyed.
  [[nodiscard]] OperationHandle wait_for_turn(ViewerId viewer,
                                              std::function<void(Duration lead)> on_turn);
  /// Takes back the charge for a request that got no segment.
  void refund_request(ViewerId viewer);
  /// Returns how long the segments of the earlier requests still play. Call it in `on_turn`.
  Duration estimate_buffered_time(ViewerId viewer) const;

 private:
  struct Client;
  struct Ticket;

  void serve_client(ViewerId viewer);

  Scheduler& scheduler_;
  std::map<ViewerId, std::unique_ptr<Client>> clients_;
};

}  // namespace ridgecast::cell
