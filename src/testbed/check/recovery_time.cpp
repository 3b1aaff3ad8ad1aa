// `recovery_s`: how long a site takes to play again after a fault, or after its audience arrives.

#include "testbed/check/metrics.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kStableTime = 10s;
constexpr Duration kStartupAllowance = 2s;
constexpr std::int64_t kMinPlayingPercent = 99;

/// A change in 100 x the playing sessions less kMinPlayingPercent x the open ones. The sum of the
/// changes up to a time is negative if too few sessions play then.
struct MarginChange {
  Duration time{};
  std::int64_t amount = 0;
};

/// Returns the periods of `session`, after its first 2 s, in which a pole was in range.
std::vector<Interval> list_open_periods(const RunIndex& run, const Session& session) {
  std::vector<Interval> periods;
  const auto [start, end] = session.period;
  for (Duration time = start + kStartupAllowance; time < end; time += kCoverageStep) {
    if (!run.site.has_pole_in_range(session.node, time)) continue;
    if (periods.empty() || periods.back().end != time) periods.push_back({time});
    periods.back().end = std::min(time + kCoverageStep, end);
  }
  return periods;
}

std::vector<MarginChange> list_margin_changes(const RunIndex& run, const SessionList& sessions) {
  std::vector<MarginChange> changes;
  const auto add_period = [&](Interval period, std::int64_t amount) {
    if (period.start >= period.end) return;
    changes.insert(changes.end(), {{period.start, amount}, {period.end, -amount}});
  };
  for (const Session* session : sessions) {
    std::vector<Interval> gaps = session->list_stalls();
    gaps.push_back({session->period.start, session->period.start + session->get_startup()});
    for (const Interval open : list_open_periods(run, *session)) {
      add_period(open, 100 - kMinPlayingPercent);
      for (const Interval gap : gaps)
        add_period({std::max(open.start, gap.start), std::min(open.end, gap.end)}, -100);
    }
  }
  std::ranges::sort(changes, {}, &MarginChange::time);
  return changes;
}

/// Returns the maximal periods of the run throughout which enough sessions play, in order.
std::vector<Interval> list_playing_periods(const RunIndex& run, const SessionList& sessions) {
  const std::vector<MarginChange> changes = list_margin_changes(run, sessions);
  std::vector<Interval> periods{{0s, run.settings.duration}};
  std::int64_t margin = 0;
  for (auto change = changes.begin(); change != changes.end();) {
    const Duration time = change->time;
    const bool was_playing = margin >= 0;
    for (; change != changes.end() && change->time == time; ++change) margin += change->amount;
    if (was_playing && margin < 0) periods.back().end = time;
    if (!was_playing && margin >= 0) periods.push_back({time, run.settings.duration});
  }
  return periods;
}

}  // namespace

Metric compute_recovery_seconds(const RunIndex& run, const SessionList& sessions) {
  if (sessions.empty()) return std::nullopt;
  const std::vector<Interval> periods = list_playing_periods(run, sessions);
  const auto measure_recovery = [&](Duration origin) {
    for (const Interval period : periods) {
      const Duration start = std::max(period.start, origin);
      if (start + kStableTime <= period.end) return start - origin;
    }
    return std::max(run.settings.duration - origin, Duration{});
  };
  std::optional<Duration> last_tap;
  for (const Session* session : sessions) {
    if (session->is_first) last_tap = std::max(last_tap.value_or(0s), session->period.start);
  }
  Duration longest = last_tap ? measure_recovery(*last_tap) : 0s;
  for (const PlannedFault& fault : run.site.get_faults())
    longest = std::max(longest, measure_recovery(fault.period.end));
  return to_seconds(longest);
}

}  // namespace ridgecast::testbed
