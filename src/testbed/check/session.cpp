#include "testbed/check/session.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kMaxGoodStartup = 2s;
constexpr double kMaxGoodStallRatio = 0.01;
constexpr Duration kMaxGoodLiveDelay = 8s;
constexpr Duration kMinSwitchSessionLength = 30s;

}  // namespace

Duration Session::get_startup() const {
  return (playbacks.empty() ? period.end : playbacks.front().period.start) - period.start;
}

std::vector<Interval> Session::list_stalls() const {
  std::vector<Interval> stalls;
  for (std::size_t index = 0; index < playbacks.size(); ++index) {
    const Interval gap{playbacks[index].period.end, index + 1 < playbacks.size()
                                                        ? playbacks[index + 1].period.start
                                                        : period.end};
    if (gap.start < gap.end) stalls.push_back(gap);
  }
  return stalls;
}

Duration Session::compute_frozen_time() const {
  Duration frozen{};
  for (const Interval& stall : list_stalls()) frozen += stall.get_length();
  for (const Playback& playback : playbacks) frozen += playback.skipped;
  return frozen;
}

double Session::compute_stall_ratio() const {
  if (playbacks.empty()) return 1;
  return std::min(
      1.0, to_seconds(compute_frozen_time()) / to_seconds(period.get_length() - get_startup()));
}

Duration Session::compute_max_live_delay() const {
  return playbacks.empty() ? 0s : std::ranges::max(playbacks, {}, &Playback::live_delay).live_delay;
}

double Session::compute_played_kbps(const SiteSettings& settings) const {
  double kilobits = 0;
  for (const Playback& playback : playbacks) {
    for (unsigned layer = 0; layer < playback.layer_count; ++layer) {
      const std::uint32_t kbps =
          playback.is_thinned ? settings.thinned_kbps : settings.layer_kbps.at(layer);
      kilobits += kbps * playback.rate * to_seconds(playback.period.get_length());
    }
  }
  return compute_ratio(kilobits, to_seconds(period.get_length())).value_or(0);
}

Metric Session::compute_switches_per_minute() const {
  if (period.get_length() < kMinSwitchSessionLength) return std::nullopt;
  double switch_count = 0;
  for (std::size_t index = 1; index < playbacks.size(); ++index) {
    if (playbacks[index].period.start >= period.start + kSessionWarmUp &&
        playbacks[index].layer_count != playbacks[index - 1].layer_count) {
      ++switch_count;
    }
  }
  return switch_count * 60 / to_seconds(period.get_length() - kSessionWarmUp);
}

unsigned Session::get_layer_count(Duration time) const {
  const auto playback = std::ranges::partition_point(
      playbacks, [&](const Playback& candidate) { return candidate.period.end <= time; });
  return playback != playbacks.end() && playback->period.contains(time) ? playback->layer_count : 0;
}

bool Session::was_admitted() const {
  if (!playbacks.empty() && get_startup() <= kMaxGoodStartup) return true;
  return !was_refused && association_refused_at >= period.start + get_startup();
}

std::vector<std::string_view> Session::list_defects() const {
  std::vector<std::string_view> defects;
  if (was_refused || !was_admitted()) defects.emplace_back("refused");
  if (playbacks.empty()) {
    defects.emplace_back("never_started");
    return defects;
  }
  if (get_startup() > kMaxGoodStartup) defects.emplace_back("startup");
  if (compute_stall_ratio() > kMaxGoodStallRatio) defects.emplace_back("stall");
  if (compute_max_live_delay() > kMaxGoodLiveDelay) defects.emplace_back("delay");
  return defects;
}

}  // namespace ridgecast::testbed
