#include "routing/neighbor_monitor.hpp"

#include "routing/certificate_status.hpp"

namespace ridgecast::routing {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kLivenessCheckInterval = 250ms;
/// Probing starts after this many hello intervals without a message.
constexpr unsigned kMissedHelloLimit = 4;
constexpr Duration kProbeInterval = 70ms;
/// The interval grows by the airtime of this many frames, because slow links have long queues.
constexpr unsigned kProbeIntervalFrameCount = 400;
constexpr unsigned kMaxProbeCount = 7;
constexpr Duration kSessionTimeout = 20s;

}  // namespace

NeighborMonitor::NeighborMonitor(Environment& environment, MessageLink& link, TrustStore& trust,
                                 SecureLink& secure_link, NeighborTable& neighbors,
                                 HelloSender& hellos)
    : environment_(environment),
      link_(link),
      trust_(trust),
      neighbors_(neighbors),
      hellos_(hellos),
      probe_timer_(environment.scheduler, [this] { probe_adjacencies(); }),
      maintenance_timer_(environment.scheduler, [this] {
        remove_invalid_adjacencies();
        update_costs();
        maintenance_timer_.start_after(kMaintenanceInterval);
      }) {
  secure_link.set_handler(RecordType::probe, [this](Adjacency& sender, ByteReader&) {
    hellos_.send_unicast_hello(sender.neighbor, RecordType::probe_reply);
  });
  secure_link.set_handler(RecordType::probe_reply, [this](Adjacency& sender, ByteReader&) {
    report_reply(sender.neighbor);
  });
  probe_timer_.start_after(kLivenessCheckInterval);
  maintenance_timer_.start_after(kMaintenanceInterval);
}

void NeighborMonitor::report_silence(Neighbor neighbor) {
  Adjacency* adjacency = neighbors_.find_adjacency(neighbor);
  if (!adjacency || adjacency->liveness != Liveness::up) return;
  environment_.counters.increment("routing.silence_reports");
  neighbors_.set_liveness(*adjacency, Liveness::suspect);
  probe_timer_.start_after(0ms);
}

void NeighborMonitor::report_reply(Neighbor neighbor) {
  if (Adjacency* adjacency = neighbors_.find_adjacency(neighbor)) {
    adjacency->last_heard_at = environment_.now();
    neighbors_.set_liveness(*adjacency, Liveness::up);
  }
}

bool NeighborMonitor::needs_probe(const Adjacency& adjacency) const {
  if (adjacency.liveness == Liveness::suspect) return true;
  const Duration silence = environment_.now() - adjacency.last_heard_at;
  // A message from a neighbour that is down proves only one direction of the link.
  if (adjacency.liveness == Liveness::down) return silence <= kLivenessCheckInterval;
  return silence > hellos_.get_interval(adjacency.neighbor.face) * kMissedHelloLimit;
}

void NeighborMonitor::probe_adjacencies() {
  probe_timer_.start_after(kLivenessCheckInterval);
  for (auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) {
    if (!needs_probe(adjacency)) {
      adjacency.unanswered_probe_count = 0;
      continue;
    }
    if (adjacency.next_probe_at <= environment_.now()) probe_adjacency(adjacency);
    probe_timer_.start_no_later_than(adjacency.next_probe_at);
  }
}

void NeighborMonitor::probe_adjacency(Adjacency& adjacency) {
  adjacency.next_probe_at = environment_.now() + kProbeInterval +
                            adjacency.estimator.get_frame_airtime() * kProbeIntervalFrameCount;
  if (adjacency.is_reachable() && ++adjacency.unanswered_probe_count > kMaxProbeCount) {
    environment_.counters.increment("routing.neighbors_lost");
    return neighbors_.set_liveness(adjacency, Liveness::down);
  }
  environment_.counters.increment("routing.probes");
  hellos_.send_unicast_hello(adjacency.neighbor, RecordType::probe);
}

void NeighborMonitor::update_costs() {
  for (std::size_t face = 0; face < link_.get_face_count(); ++face) {
    if (!link_.get_properties(face).is_backbone) continue;
    for (const LinkStatistics::Station& station : link_.get_statistics(face).stations) {
      Adjacency* adjacency = neighbors_.find_adjacency({FaceId(face), station.address});
      if (adjacency) adjacency->estimator.record_unicasts(station);
    }
  }
  for (auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) {
    adjacency.estimator.record_channel(link_.get_channel(neighbor.face));
    neighbors_.update_cost(adjacency);
  }
}

void NeighborMonitor::remove_invalid_adjacencies() {
  std::vector<Neighbor> invalid;
  for (const auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) {
    const bool has_timed_out =
        !adjacency.is_reachable() && environment_.now() > adjacency.last_heard_at + kSessionTimeout;
    if (has_timed_out || !is_still_trusted(trust_, *adjacency.certificate)) {
      invalid.push_back(neighbor);
    }
  }
  for (const Neighbor neighbor : invalid) neighbors_.remove_adjacency(neighbor);
}

}  // namespace ridgecast::routing
