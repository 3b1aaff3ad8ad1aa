#pragma once

#include "routing/hello_sender.hpp"
#include "routing/repeating_broadcaster.hpp"
#include "routing/router_base.hpp"

namespace ridgecast::routing {

/// Tracks each adjacency's liveness, cost and certificate validity. Missing broadcasts only start
/// unicast probes; an adjacency goes down when those get no reply. They wait longer the busier the
/// channel is at either end, so that congestion does not pass for a death. A node tells its
/// neighbours whom it suspects, so that they do not each detect the same death in turn.
class NeighborMonitor {
 public:
  NeighborMonitor(Environment& environment, MessageLink& link, TrustStore& trust,
                  SecureLink& secure_link, NeighborTable& neighbors, HelloSender& hellos,
                  const RouterListeners& listeners);

  void expect_reply(Neighbor neighbor);
  void report_silence(Neighbor neighbor);
  void report_reply(Neighbor neighbor);

 private:
  Duration get_hello_interval(const Adjacency& adjacency) const;
  /// Returns true if the neighbour has been silent for over `max_unprobed_silence`.
  bool is_overdue(const Adjacency& adjacency) const;
  bool needs_probe(const Adjacency& adjacency) const;
  /// Returns the run of missed hellos after which a probe is worth its airtime.
  double compute_missed_hello_limit(const Adjacency& adjacency) const;
  Duration compute_probe_timeout(const Adjacency& adjacency) const;
  /// Returns true if frames to the neighbour would hold up the driver's queue with retries.
  bool is_lossy(const Adjacency& adjacency) const;
  /// Probes `adjacency` now, unless it was heard recently. `unanswered_count` is the evidence so
  /// far.
  void start_probes(Adjacency& adjacency, unsigned unanswered_count);
  /// Makes the neighbours probe the node `id`, and looks for others that have failed with it.
  void announce_suspicion(NodeId id);
  void on_silence_notice(ByteReader& value);
  void check_adjacencies();
  void probe_adjacency(Adjacency& adjacency);
  void update_costs();
  void remove_invalid_adjacencies();

  Environment& environment_;
  MessageLink& link_;
  TrustStore& trust_;
  SecureLink& secure_link_;
  NeighborTable& neighbors_;
  HelloSender& hellos_;
  const RouterListeners& listeners_;
  RepeatingBroadcaster notices_{environment_, secure_link_, neighbors_};
  Timer probe_timer_;
  Timer maintenance_timer_;
};

}  // namespace ridgecast::routing
