#pragma once

#include "routing/hello_sender.hpp"

namespace ridgecast::routing {

/// Tracks each adjacency's liveness, cost and certificate validity. Missing broadcasts only start
/// unicast probes; an adjacency goes down when those get no reply. They wait longer the busier the
/// channel is at either end, so that congestion does not pass for a death.
class NeighborMonitor {
 public:
  NeighborMonitor(Environment& environment, MessageLink& link, TrustStore& trust,
                  SecureLink& secure_link, NeighborTable& neighbors, HelloSender& hellos);

  void report_silence(Neighbor neighbor);
  void report_reply(Neighbor neighbor);

 private:
  Duration get_hello_interval(const Adjacency& adjacency) const;
  bool needs_probe(const Adjacency& adjacency) const;
  /// Returns the run of missed hellos after which a probe is worth its airtime.
  double compute_missed_hello_limit(const Adjacency& adjacency) const;
  Duration compute_probe_timeout(const Adjacency& adjacency) const;
  /// Returns true if frames to the neighbour would hold up the driver's queue with retries.
  bool is_lossy(const Adjacency& adjacency) const;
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
  Timer probe_timer_;
  Timer maintenance_timer_;
};

}  // namespace ridgecast::routing
