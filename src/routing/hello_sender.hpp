#pragma once

#include <deque>

#include "routing/secure_link.hpp"

namespace ridgecast::routing {

/// Broadcasts this node's periodic records on each backbone face, within their part of the
/// control budget.
class HelloSender {
 public:
  HelloSender(Environment& environment, MessageLink& link, SecureLink& secure_link,
              NeighborTable& neighbors, ControlBudget& budget, NodeId local_id,
              std::function<Bytes(FaceId)> encode_hello);

  /// Returns the steady-state mean time between this node's hellos on `face`.
  Duration get_interval(FaceId face) const { return steady_intervals_[face]; }
  /// The reply has a hello, which replaces the broadcasts that the neighbour lost.
  void send_probe_reply(Neighbor neighbor);
  /// Sends a hello at once on each face whose jam has just begun.
  void announce_jams();

 private:
  void broadcast_hello(FaceId face);
  bool is_unanswered_tunnel(FaceId face) const;
  Bytes encode_header(FaceId face);

  Environment& environment_;
  MessageLink& link_;
  SecureLink& secure_link_;
  NeighborTable& neighbors_;
  ControlBudget& budget_;
  NodeId local_id_;
  std::function<Bytes(FaceId)> encode_hello_;
  TimePoint started_at_ = environment_.now();
  std::vector<Duration> intervals_;
  std::vector<Duration> steady_intervals_;
  std::deque<Timer> timers_;
};

}  // namespace ridgecast::routing
