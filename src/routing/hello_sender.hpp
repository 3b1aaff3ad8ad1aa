#pragma once

#include <deque>

#include "routing/secure_link.hpp"

namespace ridgecast::routing {

/// Broadcasts this node's periodic records on each backbone face, within an airtime budget.
class HelloSender {
 public:
  HelloSender(Environment& environment, MessageLink& link, SecureLink& secure_link,
              NeighborTable& neighbors, std::function<Bytes(FaceId)> encode_hello);

  /// Returns the steady-state mean time between this node's hellos on `face`.
  Duration get_interval(FaceId face) const;
  /// Sends a probe or probe reply with a hello, which replaces the broadcasts that were lost.
  void send_unicast_hello(Neighbor neighbor, RecordType type);

 private:
  void broadcast_hello(FaceId face);
  Duration compute_interval(FaceId face, std::size_t message_size) const;

  Environment& environment_;
  MessageLink& link_;
  SecureLink& secure_link_;
  NeighborTable& neighbors_;
  std::function<Bytes(FaceId)> encode_hello_;
  std::vector<Duration> intervals_;
  std::vector<Duration> steady_intervals_;
  std::deque<Timer> timers_;
};

}  // namespace ridgecast::routing
