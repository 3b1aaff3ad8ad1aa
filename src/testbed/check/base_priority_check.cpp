#include "testbed/check/promise_checks.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kPrecedingPeriod = 4s;
constexpr double kMaxEnhancementShare = 0.1;
/// Requests and control frames have displaced base layers if they take more airtime than those over
/// this period, and over this share in each second. The handshakes of a restart end sooner.
constexpr Duration kCollapsePeriod = 10s;
constexpr double kMaxOverheadShare = 0.1;
/// A drop can explain a missed deadline that follows it within the longest request lifetime.
constexpr Duration kCausalPeriod = 10s;

/// The radio's log, by sample period.
class AirtimeLog {
 public:
  explicit AirtimeLog(const RunIndex& run) : run_(run) {
    run.history.visit_events<AirtimeSample>([&](const Event& event, const AirtimeSample& sample) {
      channels_[{event.node, sample.face}][event.time] = sample.channel;
      if (sample.enhancement > 0s || run.settings.is_backbone_channel(sample.channel))
        sample_events_[event.time / kAirtimeSamplePeriod].push_back(&event);
    });
  }

  /// Returns true if enhancement frames took over kMaxEnhancementShare of the channel of `face`
  /// around node `center`, in each whole sample period of the kPrecedingPeriod before `drop`.
  bool was_enhancement_sustained(const Event& drop, unsigned face, NodeIndex center) {
    const std::optional<unsigned> channel = find_channel(drop, face);
    if (center >= run_.plan.nodes.size() || !channel) return false;
    for (Duration age = 0s; age < kPrecedingPeriod; age += kAirtimeSamplePeriod) {
      const Duration airtime = sum_samples(center, *channel, drop.time - age).enhancement;
      if (airtime <= kMaxEnhancementShare * kAirtimeSamplePeriod) return false;
    }
    return true;
  }

  /// Returns true if `face` is a backbone radio around which requests and control frames had
  /// displaced base layers before `drop`; see kCollapsePeriod.
  bool was_channel_collapsed(const Event& drop, unsigned face) {
    const std::optional<unsigned> channel = find_channel(drop, face);
    if (!channel || !run_.settings.is_backbone_channel(*channel)) return false;
    Duration excess{};
    for (Duration age = 0s; age < kCollapsePeriod; age += kAirtimeSamplePeriod) {
      const AirtimeSample total = sum_samples(drop.node, *channel, drop.time - age);
      const Duration overhead = total.request + total.control;
      if (overhead <= kMaxOverheadShare * kAirtimeSamplePeriod) return false;
      excess += overhead - (total.data - total.enhancement);
    }
    return excess > 0s;
  }

 private:
  std::optional<unsigned> find_channel(const Event& drop, unsigned face) {
    const std::map<Duration, unsigned>& channels = channels_[{drop.node, face}];
    if (channels.empty()) return std::nullopt;
    const auto next = channels.lower_bound(drop.time);
    return (next == channels.end() ? std::prev(next) : next)->second;
  }

  /// Returns the airtime on `channel` within interference range of `node`.
  AirtimeSample sum_samples(NodeIndex node, unsigned channel, Duration time) {
    const RadioSettings radio = run_.settings.get_radio(channel);
    const Circle area{run_.plan.nodes[node].get_position(time), radio.interference_range_m};
    AirtimeSample total;
    for (const Event* event : sample_events_[time / kAirtimeSamplePeriod]) {
      const auto& sample = std::get<AirtimeSample>(event->data);
      if (sample.channel != channel ||
          !area.contains(run_.plan.nodes[event->node].get_position(time)))
        continue;
      total.data += sample.data;
      total.enhancement += sample.enhancement;
      total.request += sample.request;
      total.control += sample.control;
    }
    return total;
  }

  const RunIndex& run_;
  std::map<std::pair<NodeIndex, unsigned>, std::map<Duration, unsigned>> channels_;
  /// By sample period, the backbone's samples and any others with enhancement frames.
  std::map<std::int64_t, std::vector<const Event*>> sample_events_;
};

/// Returns true if the receiver was down throughout the wait, so that no capacity could reach it.
bool was_receiver_down(const SiteState& site, const BaseLayerDropped& drop, Duration time) {
  return drop.receiver &&
         site.has_fault(*drop.receiver, {time, time}, [&](const PlannedFault& fault) {
           return is_outage(fault.action) && fault.period.contains(time - drop.wait);
         });
}

struct AvoidableDrop {
  const Event* event;
  /// What took the airtime.
  std::string_view traffic;
};

using DropsBySegment = std::multimap<SegmentReference, AvoidableDrop>;

/// Returns a drop that explains why `session` stalled or skipped after playback `index`, or null.
const AvoidableDrop* find_cause(const DropsBySegment& drops, const Session& session,
                                std::size_t index) {
  const Playback& played = session.playbacks[index];
  const SegmentReference first_missed{played.segment.stream, played.segment.segment + 1};
  SegmentReference last_missed = first_missed;
  Interval stall{played.period.end, session.period.end};
  bool has_skipped = false;
  if (index + 1 < session.playbacks.size()) {
    const Playback& next = session.playbacks[index + 1];
    if (!next.is_first_span) return nullptr;
    stall.end = next.period.start;
    has_skipped = next.skipped > 0s && next.segment > first_missed &&
                  next.segment.stream == first_missed.stream;
    if (has_skipped) last_missed.segment = next.segment.segment - 1;
  }
  if (stall.get_length() == 0s && !has_skipped) return nullptr;
  for (auto drop = drops.lower_bound(first_missed); drop != drops.upper_bound(last_missed);
       ++drop) {
    if (Interval{stall.start - kCausalPeriod, stall.end}.contains(drop->second.event->time))
      return &drop->second;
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
      drops.emplace(drop, AvoidableDrop{&event, "enhancement traffic"});
    } else if (airtime->was_channel_collapsed(event, drop.face)) {
      drops.emplace(drop, AvoidableDrop{&event, "a storm of requests and control frames"});
    }
  });
  for (const Session& session : sessions) {
    if (drops.empty() || !run.site.is_running(session.node, session.period)) continue;
    for (std::size_t index = 0; index < session.playbacks.size(); ++index) {
      const AvoidableDrop* drop = find_cause(drops, session, index);
      if (drop == nullptr) continue;
      violations.add_violation(Promise::base_priority, *drop->event,
                               "dropped the base layer of {} beside {}, and {} missed it",
                               describe_segment(run, std::get<BaseLayerDropped>(drop->event->data)),
                               drop->traffic, run.plan.nodes[session.node].label);
    }
  }
}

}  // namespace ridgecast::testbed
