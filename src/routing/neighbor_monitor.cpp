#include "base/knob.hpp"
#include "routing/neighbor_monitor.hpp"

#include <cmath>

#include "routing/certificate_status.hpp"
#include "routing/hello.hpp"

namespace ridgecast::routing {
namespace {

/// Above this busy ratio, a suspicion starts no probes of or by other nodes. Their replies would be
/// late too, so each suspicion would cause several more, until probes fill the channel.
constexpr double kMaxSpreadingBusyRatio = 0.82;
/// Above this busy ratio, a request starts no probes of a neighbour whose hellos arrive.
constexpr double kMaxProbingBusyRatio = 0.7;

}  // namespace

NeighborMonitor::NeighborMonitor(Environment& environment, MessageLink& link, TrustStore& trust,
                                 SecureLink& secure_link, NeighborTable& neighbors,
                                 HelloSender& hellos, const RouterListeners& listeners)
    : environment_(environment),
      link_(link),
      trust_(trust),
      secure_link_(secure_link),
      neighbors_(neighbors),
      hellos_(hellos),
      listeners_(listeners),
      probe_timer_(environment.scheduler, [this] { check_adjacencies(); }),
      maintenance_timer_(environment.scheduler, [this] {
        remove_invalid_adjacencies();
        update_costs();
        maintenance_timer_.start_after(kTuning.maintenance_interval);
      }) {
  secure_link.set_handler(RecordType::probe, [this](Adjacency& sender, ByteReader&) {
    hellos_.send_probe_reply(sender.neighbor);
  });
  secure_link.set_handler(RecordType::hello_header, [](Adjacency& sender, ByteReader& value) {
    const HelloHeader header = read_hello_header(value);
    if (!value.is_valid()) return;
    sender.hello_interval = std::min(header.interval, kTuning.neighbor_timeout);
    sender.idle_ratio = header.idle_ratio;
    sender.transmit_ratio = header.transmit_ratio;
  });
  neighbors.add_observer([this](AdjacencyEvent event, const Adjacency& adjacency) {
    link_.set_link_lossy(adjacency.neighbor,
                         event != AdjacencyEvent::removed && is_lossy(adjacency));
    if (event == AdjacencyEvent::cost_changed) listeners_.successor_listener();
  });
  secure_link.set_handler(RecordType::silence_notice,
                          [this](Adjacency&, ByteReader& value) { on_silence_notice(value); });
  secure_link.set_handler(RecordType::probe_reply, [this](Adjacency& sender, ByteReader&) {
    report_reply(sender.neighbor);
  });
  probe_timer_.start_after(kTuning.round_trip_timeout);
  maintenance_timer_.start_after(kTuning.maintenance_interval);
}

void NeighborMonitor::expect_reply(Neighbor neighbor) {
  Adjacency* adjacency = neighbors_.find_adjacency(neighbor);
  if (!adjacency || needs_probe(*adjacency)) return;
  // On a busy channel, probes for every late reply would make the replies later still.
  const ChannelState& channel = link_.get_channel(neighbor.face);
  if (channel.contenders.can_be_many() &&
      (std::max(channel.busy_ratio, channel.recent_busy_ratio) > kMaxProbingBusyRatio || (KNOB(PROBE, 1) && channel.is_congested)) &&
      environment_.now() <
          adjacency->last_heard_at + kTuning.missed_hello_limit * kTuning.hello_interval)
    return;
  // The request stands for the first probe.
  adjacency->is_reply_expected = true;
  adjacency->unanswered_probe_count = 1;
  adjacency->probed_at = environment_.now();
  probe_timer_.start_no_later_than(adjacency->probed_at + compute_probe_timeout(*adjacency));
}

void NeighborMonitor::report_silence(Neighbor neighbor) {
  Adjacency* adjacency = neighbors_.find_adjacency(neighbor);
  if (!adjacency || adjacency->liveness != Liveness::up) return;
  environment_.counters.increment("routing.silence_reports");
  // If the node is dead, its other radio is no alternate. If not, that radio's probe clears it.
  for (auto& [other_neighbor, other] : neighbors_.get_adjacencies()) {
    if (other.get_id() != adjacency->get_id() || other.liveness != Liveness::up) continue;
    const unsigned probe_count = is_overdue(other) ? other.unanswered_probe_count : 0;
    neighbors_.set_liveness(other, Liveness::suspect);
    other.unanswered_probe_count = probe_count;
  }
  probe_timer_.start_after(0ms);
  announce_suspicion(adjacency->get_id());
}

void NeighborMonitor::report_reply(Neighbor neighbor) {
  if (Adjacency* adjacency = neighbors_.find_adjacency(neighbor)) {
    adjacency->record_reception(environment_.now());
    neighbors_.set_liveness(*adjacency, Liveness::up);
  }
}

void NeighborMonitor::start_probes(Adjacency& adjacency, unsigned unanswered_count) {
  const ChannelState& channel = link_.get_channel(adjacency.neighbor.face);
  // The recent busy ratio takes about a second to show a jam.
  if (environment_.now() < adjacency.last_heard_at + kTuning.hello_interval ||
      channel.recent_busy_ratio > kMaxSpreadingBusyRatio || channel.saturation > 0)
    return;
  adjacency.is_reply_expected = true;
  adjacency.unanswered_probe_count = std::max(adjacency.unanswered_probe_count, unanswered_count);
  probe_timer_.start_after(0ms);
}

void NeighborMonitor::announce_suspicion(NodeId id) {
  Bytes value;
  ByteWriter(value).write_integer(id);
  // Each neighbour that comes to suspect the node repeats the notice.
  notices_.enqueue_record(encode_record(RecordType::silence_notice, value), 1,
                          ControlClass::urgent);
  for (auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) start_probes(adjacency, 0);
  listeners_.successor_listener();
}

void NeighborMonitor::on_silence_notice(ByteReader& value) {
  const auto id = value.read_integer<NodeId>();
  for (auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) {
    if (adjacency.get_id() == id) start_probes(adjacency, 1);
  }
}

Duration NeighborMonitor::get_hello_interval(const Adjacency& adjacency) const {
  return adjacency.hello_interval.value_or(hellos_.get_interval(adjacency.neighbor.face));
}

bool NeighborMonitor::is_overdue(const Adjacency& adjacency) const {
  return environment_.now() > adjacency.last_heard_at + kTuning.max_unprobed_silence;
}

bool NeighborMonitor::needs_probe(const Adjacency& adjacency) const {
  if (adjacency.liveness == Liveness::suspect) return true;
  const Duration silence = environment_.now() - adjacency.last_heard_at;
  // A message from a neighbour that is down proves only one direction of the link.
  if (adjacency.liveness == Liveness::down) return silence <= kTuning.round_trip_timeout;
  if (adjacency.is_reply_expected || is_overdue(adjacency)) return true;
  // On a saturated channel, hellos collide on all links at once. A link in use is probed anyway.
  const Duration interval =
      get_hello_interval(adjacency) +
      2 * link_.get_channel(adjacency.neighbor.face).compute_saturation_delay();
  return silence > interval * kTuning.missed_hello_limit &&
         to_seconds(silence) > to_seconds(interval) * compute_missed_hello_limit(adjacency);
}

double NeighborMonitor::compute_missed_hello_limit(const Adjacency& adjacency) const {
  const FaceId face = adjacency.neighbor.face;
  const auto link_count = static_cast<double>(neighbors_.count_adjacencies(face));
  const double explained_count =
      std::min<double>(std::log(kTuning.false_probe_rate / link_count) /
                           std::log(adjacency.estimator.get_loss_ratio()),
                       kTuning.max_missed_count);
  // A probe takes the airtime of several hellos, which matters once the budget slows those down.
  const double scarcity =
      to_seconds(hellos_.get_interval(face)) / to_seconds(kTuning.hello_interval) - 1;
  return std::lerp(kTuning.missed_hello_limit, explained_count, std::min(scarcity, 1.0));
}

Duration NeighborMonitor::compute_probe_timeout(const Adjacency& adjacency) const {
  const ChannelState& channel = link_.get_channel(adjacency.neighbor.face);
  const double idle_ratio = std::min(1 - channel.recent_busy_ratio, adjacency.idle_ratio);
  const double seconds = to_seconds(adjacency.estimator.get_reply_timeout()) *
                             std::max(kTuning.min_idle_ratio / idle_ratio, 1.0) +
                         to_seconds(channel.compute_saturation_delay());
  // On a full channel, a neighbour is down once it has been silent for the neighbour timeout.
  const TimePoint probed_at = std::max(adjacency.probed_at, adjacency.last_heard_at);
  const unsigned timeout_count =
      kTuning.max_transmission_count + 1 -
      std::clamp(adjacency.unanswered_probe_count, 1U, kTuning.max_transmission_count);
  const Duration max_timeout =
      (adjacency.last_heard_at + kTuning.neighbor_timeout - probed_at) / timeout_count;
  return from_seconds(
      std::min(seconds, to_seconds(std::max(max_timeout, kTuning.min_shortened_timeout))));
}

bool NeighborMonitor::is_lossy(const Adjacency& adjacency) const {
  if (adjacency.is_reachable()) return adjacency.estimator.has_heavy_send_loss();
  // On a busy face, a good neighbour would stay down if its probes went after all other traffic.
  return environment_.now() > adjacency.last_heard_at + 2 * get_hello_interval(adjacency) ||
         !adjacency.estimator.has_ordinary_loss();
}

void NeighborMonitor::check_adjacencies() {
  probe_timer_.start_after(kTuning.round_trip_timeout);
  hellos_.announce_jams();
  for (auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) {
    const ChannelState& channel = link_.get_channel(neighbor.face);
    const double peer_busy_ratio = 1 - adjacency.idle_ratio;
    neighbors_.update_estimator(adjacency, [&](LinkCostEstimator& estimator) {
      estimator.record_channel(channel, peer_busy_ratio, environment_.now());
    });
    if (!needs_probe(adjacency)) {
      adjacency.unanswered_probe_count = 0;
      continue;
    }
    const Duration timeout = compute_probe_timeout(adjacency);
    if (adjacency.probed_at + timeout <= environment_.now()) probe_adjacency(adjacency);
    probe_timer_.start_no_later_than(adjacency.probed_at + timeout);
  }
}

void NeighborMonitor::probe_adjacency(Adjacency& adjacency) {
  adjacency.probed_at = environment_.now();
  if (adjacency.is_reachable() &&
      adjacency.unanswered_probe_count >= kTuning.max_transmission_count) {
    environment_.counters.increment("routing.neighbors_lost");
    return neighbors_.set_liveness(adjacency, Liveness::down);
  }
  if (adjacency.liveness == Liveness::up &&
      adjacency.unanswered_probe_count >= kTuning.suspect_probe_count) {
    environment_.counters.increment("routing.suspicions");
    // A fade can last this long, so it is no outage, and the probes go on counting.
    adjacency.liveness = Liveness::suspect;
    announce_suspicion(adjacency.get_id());
  }
  // Hellos are missed on all links at once, so the first probe for that costs as much as a flood.
  // Publishers are few, and a dead one attracts requests until its last neighbour has probed it.
  const bool is_urgent =
      adjacency.liveness == Liveness::suspect ||
      (adjacency.is_reachable() && (adjacency.unanswered_probe_count > 0 || !adjacency.is_pole() ||
                                    adjacency.is_reply_expected || is_overdue(adjacency)));
  if (!secure_link_.send_records(adjacency.neighbor, encode_record(RecordType::probe, {}),
                                 is_urgent ? ControlClass::urgent : ControlClass::flood))
    return;
  environment_.counters.increment("routing.probes");
  ++adjacency.unanswered_probe_count;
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
    neighbors_.update_estimator(adjacency, &LinkCostEstimator::update_cost);
    link_.set_link_lossy(neighbor, is_lossy(adjacency));
  }
}

void NeighborMonitor::remove_invalid_adjacencies() {
  std::vector<Neighbor> invalid;
  for (const auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) {
    const bool has_timed_out =
        !adjacency.is_reachable() &&
        environment_.now() > adjacency.last_heard_at + kTuning.neighbor_timeout;
    if (has_timed_out || !is_still_trusted(trust_, *adjacency.certificate)) {
      invalid.push_back(neighbor);
    }
  }
  for (const Neighbor neighbor : invalid) neighbors_.remove_adjacency(neighbor);
}

}  // namespace ridgecast::routing
