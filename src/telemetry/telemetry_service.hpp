#pragma once

#include "ndn/interest.hpp"
#include "telemetry/change_notifier.hpp"
#include "telemetry/collector.hpp"
#include "telemetry/expired_key_roster.hpp"
#include "telemetry/loss_prober.hpp"
#include "telemetry/pole_sampler.hpp"

namespace ridgecast::telemetry {

/// A node's telemetry: it answers Interests for its own report and, for an operator, collects those
/// of all others. It does no I/O. Unless an operator has looked recently, it sends only its
/// position, once to each neighbour.
class TelemetryService {
 public:
  /// `node` is a pole or a publisher. It must get no further event once this
  /// service is destroyed.
  TelemetryService(Node& node, PoleDetails details);

  Collector& get_collector() { return collector_; }

 private:
  void on_datagram_received(NodeId source, ByteSpan body);
  void on_interest_received(NodeId source, const ndn::Interest& interest);
  void answer_hop_query(NodeId source, const HopQuery& query);
  void check_for_changes();
  void send_reports();
  /// Returns a Data packet that fits in one datagram, unless the names and the certificate leave
  /// too little of it and `interest` accepts fragments.
  Buffer sign_report(const ndn::Interest& interest, PoleReport report) const;

  Node& node_;
  const Identity& identity_;
  NeighborRoster roster_;
  ExpiredKeyRoster expired_keys_{node_.get_environment(), node_.get_trust_store(),
                                 node_.get_directory()};
  PoleSampler sampler_;
  LossProber prober_{node_.get_environment(), node_.get_router()};
  ChangeNotifier notifier_;
  Collector collector_;
  std::vector<std::pair<NodeId, ndn::Interest>> pending_interests_;
  TokenBucket hop_replies_{50ms, 20};
  Timer report_timer_{node_.get_environment().scheduler, [this] { send_reports(); }};
  Timer sample_timer_;
};

}  // namespace ridgecast::telemetry
