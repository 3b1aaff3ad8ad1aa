#pragma once

#include "routing/authenticator.hpp"
#include "routing/records.hpp"
#include "routing/route_table.hpp"

namespace ridgecast::routing {

/// Chooses the nodes in range with which this node starts a handshake, and estimates how many share
/// each channel. It takes the first ones in an order that all nodes share. On a dense site those
/// become hubs, at which the branches of a stream tree merge. It also takes publishers, and the
/// poles to which it has no route of at most three links. So the chosen links connect whatever the
/// radios connect.
class NeighborSelector {
 public:
  NeighborSelector(Environment& environment, MessageLink& link, NeighborTable& neighbors,
                   const RouteTable& routes, Authenticator& authenticator, ControlBudget& budget);

  /// Handles a message that failed authentication. `is_pole` and `records` are unverified.
  void on_unauthenticated_message(Neighbor sender, bool is_pole, ByteSpan records);

 private:
  /// Decaying sums of one face's samples.
  struct ChannelUsage {
    double busy_ratio = 0;
    /// The mean over this node and its neighbours.
    double transmit_ratio = 0;
  };

  void record_channel_usage(FaceId face);
  /// Returns how many nodes in range of the face of `stranger` precede it in the order of hubs.
  std::size_t compute_hub_rank(Neighbor stranger) const;
  void record_stranger(Neighbor neighbor);
  bool is_table_complete() const;
  bool is_shortcut(ByteSpan records) const;
  void update_contender_count(FaceId face);
  void update_estimates();

  Environment& environment_;
  MessageLink& link_;
  NeighborTable& neighbors_;
  const RouteTable& routes_;
  Authenticator& authenticator_;
  ControlBudget& budget_;
  /// When each node in range that has no adjacency was last heard.
  std::map<Neighbor, TimePoint> strangers_;
  std::vector<ChannelUsage> usages_;
  /// The latest handshake that this node started, and until when it delays the next.
  Neighbor chosen_stranger_;
  TimePoint handshake_deadline_ = TimePoint::min();
  std::size_t route_count_ = 0;
  TimePoint table_grew_at_ = environment_.now();
  bool has_known_site_size_ = false;
  Timer maintenance_timer_;
};

}  // namespace ridgecast::routing
