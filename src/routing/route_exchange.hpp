#pragma once

#include <boost/icl/interval_set.hpp>

#include "routing/route_table.hpp"
#include "routing/secure_link.hpp"

namespace ridgecast::routing {

/// Replicates this node's advertisements to its neighbours. Changes are broadcast a few times, each
/// update names the range of table versions that it covers, and a neighbour requests the ranges
/// that it missed by unicast. An unchanged table costs a few bytes in each hello.
class RouteExchange {
 public:
  RouteExchange(Environment& environment, SecureLink& link, NeighborTable& neighbors,
                RouteTable& table);

  /// Appends an empty update, from which neighbours detect the broadcasts that they missed.
  void append_summary(Bytes& records) const;
  /// Broadcasts the advertisement for `destination` within milliseconds.
  void advertise_urgently(NodeId destination);

 private:
  /// The table versions in (lower, upper].
  using VersionRange = boost::icl::left_open_interval<TableVersion>;
  using VersionSet = boost::icl::interval_set<TableVersion, std::less, VersionRange>;
  /// What this node has of one neighbour's table.
  struct Replica {
    VersionSet received;
    TableVersion advertised_version = 0;
    /// The neighbour no longer repeats its broadcasts of the versions up to this one.
    TableVersion repairable_version = 0;
    /// An update has arrived since the last repair request. A dead neighbour gets no more requests.
    bool is_heard = false;
  };
  static constexpr std::size_t kBroadcastCount = 4;

  void on_route_changed(const Route& route);
  void on_adjacency_event(AdjacencyEvent event, const Adjacency& adjacency);
  void on_update(const Adjacency& sender, ByteReader& value);
  void on_repair_request(const Adjacency& sender, ByteReader& value);
  Duration get_broadcast_interval() const;
  void broadcast_changes();
  void broadcast_urgent_routes();
  void request_repairs();
  void send_range(Neighbor neighbor, VersionRange range);
  std::vector<Bytes> encode_range(VersionRange range) const;
  Bytes encode_update(VersionRange range, std::span<const Route* const> routes) const;

  Environment& environment_;
  SecureLink& link_;
  RouteTable& table_;
  std::map<Neighbor, Replica> replicas_;
  /// The table version at each of the latest broadcasts, oldest first.
  std::array<TableVersion, kBroadcastCount> broadcast_versions_{};
  /// The number of urgent broadcasts that remain for each destination.
  std::map<NodeId, unsigned> urgent_counts_;
  Timer broadcast_timer_;
  Timer urgent_timer_;
  Timer repair_timer_;
};

}  // namespace ridgecast::routing
