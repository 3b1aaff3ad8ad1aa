#pragma once

#include <boost/icl/interval_set.hpp>
#include <deque>

#include "routing/route_table.hpp"
#include "routing/secure_link.hpp"

namespace ridgecast::routing {

/// Replicates this node's advertisements to its neighbours. Changes are broadcast a few times, at
/// the pace of the budget. Each update names the range of table versions that it covers, and a
/// neighbour requests the ranges that it missed by unicast. In a dense mesh a missed update is
/// mostly one more alternate, so that request is rare unless the two nodes reach different
/// destinations. An unchanged table costs a few bytes in each hello.
class RouteExchange {
 public:
  RouteExchange(Environment& environment, SecureLink& link, NeighborTable& neighbors,
                RouteTable& table, ControlBudget& budget);

  /// Appends an update from which neighbours detect the broadcasts that they missed. For a while
  /// after a change it also has the routes to publishers, which must not wait for a repair.
  void append_summary(Bytes& records) const;
  /// Broadcasts the advertisement for `destination` within milliseconds.
  void advertise_urgently(const Route& route);
  /// Advertises `routes` by unicast in reply to the seqno requests of `requester`.
  void send_answers(Neighbor requester, std::span<const Route* const> routes);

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
    std::optional<RouteDigest> digest;
    /// Since when the digest has been the same, and has differed from this node's.
    TimePoint differs_since;
  };

  /// By destination, the copies of an urgent route that have been broadcast.
  using CopyCounts = std::map<NodeId, unsigned>;

  void on_route_changed(const Route& route);
  void on_adjacency_event(AdjacencyEvent event, const Adjacency& adjacency);
  void on_update(const Adjacency& sender, ByteReader& value);
  void on_repair_request(const Adjacency& sender, ByteReader& value);
  Duration get_broadcast_interval() const;
  void broadcast_changes();
  void broadcast_urgent_routes();
  void broadcast_next_copy(ControlClass route_class, CopyCounts& counts);
  /// Returns the time that the budget needs after an update of `size` bytes. Savings only speed up
  /// a round; between rounds, a wait lets more changes share a frame.
  Duration compute_pacing_delay(std::size_t size, bool may_use_savings);
  /// Returns how often each change is broadcast: the fewer times, the more neighbours can pass it
  /// on.
  unsigned count_copies() const;
  void on_digest(const Adjacency& sender, ByteReader& value);
  bool needs_repair(const Replica& replica) const;
  /// Returns the ranges to request from `replica`, or no bytes.
  static Bytes encode_gaps(const Replica& replica);
  void request_repairs();
  void send_range(Neighbor neighbor, VersionRange range, ControlClass control_class);
  std::vector<Bytes> encode_range(VersionRange range) const;
  Bytes encode_update(VersionRange range, std::span<const Route* const> routes) const;

  Environment& environment_;
  SecureLink& link_;
  RouteTable& table_;
  ControlBudget& budget_;
  std::map<Neighbor, Replica> replicas_;
  /// The updates of the current round of broadcasts that have yet to be sent.
  std::deque<Bytes> round_;
  /// All copies of the changes up to this version have been broadcast.
  TableVersion repairable_version_ = table_.get_version();
  /// Hellos carry the routes to publishers until this time.
  TimePoint refresh_until_ = TimePoint::min();
  /// The table version from which each of the next rounds starts.
  std::array<TableVersion, kTuning.update_copy_count> broadcast_versions_{};
  std::map<ControlClass, CopyCounts> urgent_counts_;
  /// The earliest time for a repair from a neighbour that reaches the same destinations.
  TimePoint next_optional_repair_at_ = environment_.now() + kTuning.neighbor_timeout;
  Timer broadcast_timer_;
  Timer urgent_timer_;
  Timer repair_timer_;
};

}  // namespace ridgecast::routing
