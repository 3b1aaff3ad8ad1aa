#include "testbed/check/promise_checks.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kPrecedingPeriod = 4s;
constexpr double kMaxEnhancementShare = 0.1;
/// A drop can explain a missed deadline that follows it within the longest request lifetime.
constexpr Duration kCausalPeriod = 10s;

/// The radio's log, by sample period.
class AirtimeLog {
 public:
  explicit AirtimeLog(const RunIndex& run) : run_(run) {
    run.history.visit_events<AirtimeSample>([&](const Event& event, const AirtimeSample& sample) {
      channels_[{event.node, sample.face}][event.time] = sample.channel;
      if (sample.enhancement > 0s)
        enhancement_events_[event.time / kAirtimeSamplePeriod].push_back(&event);
    });
  }

  /// Returns true if enhancement frames took over kMaxEnhancementShare of the channel of `face`
  /// around node `center`, in each whole sample period of the kPrecedingPeriod before `drop`.
  bool was_enhancement_sustained(const Event& drop, unsigned face, NodeIndex center) {
    if (center >= run_.plan.nodes.size()) return false;
    const std::map<Duration, unsigned>& channels = channels_[{drop.node, face}];
    if (channels.empty()) return false;
    const auto next = channels.lower_bound(drop.time);
    const unsigned channel = (next == channels.end() ? std::prev(next) : next)->second;
    for (Duration age = 0s; age < kPrecedingPeriod; age += kAirtimeSamplePeriod) {
      const Duration airtime = sum_enhancement_airtime(center, channel, drop.time - age);
      if (airtime <= kMaxEnhancementShare * kAirtimeSamplePeriod) return false;
    }
    return true;
  }

 private:
  Duration sum_enhancement_airtime(NodeIndex node, unsigned channel, Duration time) {
    const RadioSettings radio = run_.settings.get_radio(channel);
    const Circle area{run_.plan.nodes[node].get_position(time), radio.interference_range_m};
    Duration total{};
    for (const Event* event : enhancement_events_[time / kAirtimeSamplePeriod]) {
      const auto& sample = std::get<AirtimeSample>(event->data);
      if (sample.channel == channel &&
          area.contains(run_.plan.nodes[event->node].get_position(time))) {
        total += sample.enhancement;
      }
    }
    return total;
  }

  const RunIndex& run_;
  std::map<std::pair<NodeIndex, unsigned>, std::map<Duration, unsigned>> channels_;
  std::map<std::int64_t, std::vector<const Event*>> enhancement_events_;
};

/// Returns true if the receiver was down throughout the wait, so that no capacity could reach it.
bool was_receiver_down(const SiteState& site, const BaseLayerDropped& drop, Duration time) {
  return drop.receiver &&
         site.has_fault(*drop.receiver, {time, time}, [&](const PlannedFault& fault) {
           return is_outage(fault.action) && fault.period.contains(time - drop.wait);
         });
}

using DropsBySegment = std::multimap<SegmentReference, const Event*>;

/// Returns a drop that explains why `session` stalled or skipped after playback `index`, or null.
const Event* find_cause(const DropsBySegment& drops, const Session& session, std::size_t index) {
  const Playback& played = session.playbacks[index];
  const SegmentReference first_missed{played.segment.stream, played.segment.segment + 1};
  SegmentReference last_missed = first_missed;
  Interval stall{played.period.end, session.period.end};
  bool has_skipped = false;
  if (index + 1 < session.playbacks.size()) {
    const Playback& next = session.playbacks[index + 1];
    stall.end = next.period.start;
    has_skipped = next.skipped > 0s;
    if (has_skipped) last_missed.segment = next.segment.segment - 1;
  }
  if (stall.get_length() == 0s && !has_skipped) return nullptr;
  for (auto drop = drops.lower_bound(first_missed); drop != drops.upper_bound(last_missed);
       ++drop) {
    if (Interval{stall.start - kCausalPeriod, stall.end}.contains(drop->second->time))
      return drop->second;
  }
  return nullptr;
}

}  // namespace

void check_base_priority(const RunIndex& run, const std::vector<Session>& sessions,
                         Violations& violations) {
  std::optional<AirtimeLog> airtime;
  DropsBySegment drops;
  run.history.visit_events<BaseLayerDropped>([&](const Event& event, const BaseLayerDropped& drop) {
    if (was_receiver_down(run.site, drop, event.time)) return;
    if (!airtime) airtime.emplace(run);
    if (airtime->was_enhancement_sustained(event, drop.face, event.node) ||
        (drop.receiver && airtime->was_enhancement_sustained(event, drop.face, *drop.receiver))) {
      drops.emplace(drop, &event);
    }
  });
  for (const Session& session : sessions) {
    if (drops.empty() || !run.site.is_running(session.node, session.period)) continue;
    for (std::size_t index = 0; index < session.playbacks.size(); ++index) {
      const Event* drop = find_cause(drops, session, index);
      if (drop == nullptr) continue;
      violations.add_violation(
          Promise::base_priority, *drop,
          "dropped the base layer of {} beside enhancement traffic, and {} missed it",
          describe_segment(run, std::get<BaseLayerDropped>(drop->data)),
          run.plan.nodes[session.node].label);
    }
  }
}

}  // namespace ridgecast::testbed
