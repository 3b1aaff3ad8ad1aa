#include "forwarder/deadline_monitor.hpp"

// journal/base-distress.md has the measurements behind these constants.

namespace ridgecast {
namespace {

constexpr Duration kCheckInterval = 100ms;
/// A base layer is at risk if it has less than kRiskSlack left, and has waited for kRiskWait or a
/// fifth of what is left.
constexpr Duration kRiskSlack = 2200ms;
constexpr Duration kRiskWait = 700ms;
/// In a crowd, base layers are often that late and a pause is costly. There the threshold is this
/// value times the channel's busy ratio, and less after a short wait.
constexpr Duration kCrowdRiskSlack = 1500ms;
/// In a crowd, a pause on a channel that is less busy than this covers only one hop.
constexpr double kCongestedBusyRatio = 0.75;
/// For a driver that reports no busy time.
constexpr double kAssumedBusyRatio = 0.5;
/// On a busier channel, no slack above kRiskSlack counts.
constexpr double kJammedBusyRatio = 0.9;
/// On a channel that is less busy, enhancement layers are not the obstacle.
constexpr double kMinBusyRatio = 0.1;
/// Outside a crowd, the pause is longer than this by the slack that is missing.
constexpr Duration kMinRiskPause = 400ms;
/// A feed with no new segment for this long has probably stopped.
constexpr Duration kFeedTimeout = 10s;

/// Returns true if a neighbour has been asked for the entry's segment, and that segment probably
/// exists. Otherwise no pause would bring it.
bool is_arrival_expected(const PendingEntry& entry, TimePoint now) {
  if (!entry.upstream.neighbor) return false;
  if (entry.segment != nullptr || !entry.state.stream->is_running_feed()) return true;
  return entry.state.edge && now - entry.state.edge->published_at < kFeedTimeout;
}

}  // namespace

DeadlineMonitor::DeadlineMonitor(ForwarderContext& context, PendingTable& table,
                                 BaseDistress& distress)
    : context_(context),
      table_(table),
      distress_(distress),
      timer_(context.environment.scheduler, [this] {
        table_.visit_entries(std::bind_front(&DeadlineMonitor::check_entry, this));
      }) {}

void DeadlineMonitor::start_checks() {
  if (!timer_.is_running()) timer_.start_after(kCheckInterval);
}

void DeadlineMonitor::check_entry(const PendingEntry& entry) {
  for (const Demand& demand : entry.demands) {
    if (demand.terms.playback_layer_count == 0) continue;
    start_checks();
    check_demand(demand);
  }
}

void DeadlineMonitor::check_demand(const Demand& demand) {
  const TimePoint now = context_.now();
  const PendingEntry& entry = demand.get_entry();
  const auto published_at = entry.state.estimate_publication_time(entry.segment_number);
  const Duration wait = now - std::max(demand.attached_at, published_at.value_or(TimePoint{}));
  const Duration slack = demand.terms.expiry - now;
  if (wait < std::min(kRiskWait, slack / 5)) return;
  if (entry.get_complete_layer_count() > 0) {
    if (Face* face = demand.find_unsent_base_face()) check_slack(*face, wait, slack);
  } else if (is_arrival_expected(entry, now)) {
    Face& face = context_.link.get_face(entry.upstream.neighbor->face);
    if (entry.segment == nullptr) return check_unconfirmed_segment(face, wait, slack);
    check_slack(face, wait, slack);
  }
}

void DeadlineMonitor::check_unconfirmed_segment(Face& face, Duration wait, Duration slack) {
  const TimePoint now = context_.now();
  if (unconfirmed_budget_.get_token_count(now) <= 0) return;
  const TimePoint start = std::max(unconfirmed_until_, now);
  unconfirmed_until_ = std::max(start, now + check_slack(face, wait, slack));
  unconfirmed_budget_.consume_tokens(to_seconds(unconfirmed_until_ - start), now);
}

Duration DeadlineMonitor::check_slack(Face& face, Duration wait, Duration slack) {
  const double busy_ratio =
      face.has_radio_statistics() ? face.get_monitor().get_busy_ratio() : kAssumedBusyRatio;
  if (busy_ratio > kJammedBusyRatio) slack = std::min(slack, kRiskSlack);
  if (busy_ratio < kMinBusyRatio || slack > kRiskSlack) return 0s;
  if (!distress_.is_pause_costly(face)) {
    const Duration pause = kMinRiskPause + kRiskSlack - slack;
    distress_.pause_enhancements(face, pause);
    return pause;
  }
  if (slack > std::min(wait * 3 / 5, from_seconds(busy_ratio * to_seconds(kCrowdRiskSlack))))
    return 0s;
  distress_.pause_enhancements(face, kMinRiskPause,
                               busy_ratio > kCongestedBusyRatio ? BaseDistress::kMaxHopCount : 1);
  return kMinRiskPause;
}

}  // namespace ridgecast
