#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numeric>

#include "fleet/retuning_mesh.hpp"

namespace ridgecast::fleet {
namespace {

using telemetry::ReleaseState;

struct RetuningSite {
  const char* name;
  std::size_t pole_count = 2;
  std::size_t reach = 1;
  double loss_ratio = 0;
  std::vector<std::size_t> trial_poles{0, 1};
  std::chrono::seconds rejoin_timeout = 30s;
  /// The link between pole `jammed_index` and the next is down for this long after the order to
  /// switch.
  Duration outage_duration{};
  std::size_t jammed_index = 0;
};

void PrintTo(const RetuningSite& site, std::ostream* stream) { *stream << site.name; }

/// Runs `ridgecast fleet switch` to channel 40 on pole 0.
class ChannelChange final : public RetuningMesh {
 public:
  /// `phase` selects the seed, and the retune delays of the first and the last trial pole.
  ChannelChange(const RetuningSite& site, unsigned phase)
      : RetuningMesh(site.pole_count, site.reach, site.loss_ratio, get_test_seed(phase)),
        site_(site) {
    radios_[site.trial_poles.front()].retune_delay = 2000ms * (phase % 8) / 7;
    radios_[site.trial_poles.back()].retune_delay = 2000ms * (phase / 8 % 8) / 7;
    send_release({}, "channel 40");
    EXPECT_TRUE(wait_for_state(ReleaseState::staged));
  }

  void TestBody() override {
    order_.rejoin_timeout = site_.rejoin_timeout;
    order_trial(site_.trial_poles);
    ASSERT_THAT(collect_outcomes(site_.trial_poles), testing::Each(ReleaseState::trial_passed));

    const TimePoint order_time = mesh_.scheduler.now();
    is_jammed_ = [=, this](std::size_t first, std::size_t second) {
      return first + second == 2 * site_.jammed_index + 1 &&
             mesh_.scheduler.now() < order_time + site_.outage_duration;
    };
    order_switch();
    std::vector<std::size_t> indices(poles_.size());
    std::iota(indices.begin(), indices.end(), 0);
    const std::vector<ReleaseState> outcomes = collect_outcomes(indices);
    SCOPED_TRACE(fmt::format("after {:.1f} s", to_seconds(mesh_.scheduler.now() - order_time)));
    ASSERT_THAT(outcomes, testing::Each(ReleaseState::current));
    EXPECT_THAT(list_channels(), testing::Each(kNewChannel));
  }

  /// The last pole is alone on the new channel, and times out as pole 0 starts to scan.
  void run_failing_trial(std::chrono::seconds rejoin_timeout) {
    order_.rejoin_timeout = rejoin_timeout;
    order_trial({poles_.size() - 1});
    collect_outcomes({poles_.size() - 1});
    EXPECT_THAT(list_channels(), testing::Each(kOldChannel));
  }

 private:
  /// Polls as the command does, and returns the states once all are final. A report takes one poll
  /// interval to arrive, and stands until the next one does.
  std::vector<ReleaseState> collect_outcomes(const std::vector<std::size_t>& indices) {
    std::vector<ReleaseState> states(indices.size(), ReleaseState::switching);
    const TimePoint deadline = mesh_.scheduler.now() + 7 * order_.rejoin_timeout + 30s;
    const auto is_final = [](ReleaseState state) {
      return state != ReleaseState::switching && state != ReleaseState::staged;
    };
    while (!std::ranges::all_of(states, is_final) && mesh_.scheduler.now() < deadline) {
      for (std::size_t position = 0; position < indices.size(); ++position) {
        if (!is_reachable(indices[position])) continue;
        const telemetry::ReleaseReport report = poles_[indices[position]].updater->get_report();
        if (report.order_sequence == order_.sequence) states[position] = report.state;
      }
      mesh_.run_for(500ms);
    }
    mesh_.run_until([&] { return poles_[0].updater.has_value(); });
    return states;
  }

  RetuningSite site_;
};

constexpr unsigned kPhaseCount = 64;

class RetuningTest : public testing::TestWithParam<RetuningSite> {};

TEST_P(RetuningTest, AllPolesChangeChannelAtEveryPhaseOfTheirRadios) {
  enable_signature_memoisation();
  // The larger sites take longer, and their other radios have random phases.
  const unsigned step = GetParam().pole_count == 2 ? 1 : 3;
  for (unsigned phase = step - 1; phase < kPhaseCount; phase += step) {
    SCOPED_TRACE(fmt::format("phase {}", phase));
    ChannelChange(GetParam(), phase).TestBody();
  }
}

INSTANTIATE_TEST_SUITE_P(
    Sites, RetuningTest,
    testing::Values(RetuningSite{"TwoPoles"},
                    RetuningSite{"TwoPolesWithTheDefaultTimeout", 2, 1, 0, {0, 1}, 240s},
                    RetuningSite{"TwoPolesWithAShortOutage", 2, 1, 0, {0, 1}, 30s, 5s},
                    RetuningSite{"TrialAtTheOperator", 6, 1, 0, {0, 1, 2}, 240s},
                    RetuningSite{"TrialInTheMiddle", 7, 1, 0, {3, 4, 5}, 240s},
                    RetuningSite{"LossyChain", 6, 1, 0.3, {2, 3, 4}, 240s},
                    RetuningSite{"LossyMesh", 8, 2, 0.4, {0, 1, 2}, 240s},
                    RetuningSite{"JammedLink", 6, 1, 0.1, {3, 4, 5}, 240s, 20s},
                    RetuningSite{"JammedLinkBehindALeaf", 6, 1, 0.1, {3, 4, 5}, 240s, 45s, 1}),
    [](const auto& info) { return info.param.name; });

TEST(FailedRetuningTest, BothPolesReturnToTheirPlannedChannel) {
  enable_signature_memoisation();
  for (unsigned phase = 0; phase < kPhaseCount; ++phase) {
    for (const std::chrono::seconds rejoin_timeout : {16s, 20s, 24s, 28s}) {
      SCOPED_TRACE(fmt::format("phase {}, timeout {} s", phase, rejoin_timeout.count()));
      ChannelChange({}, phase).run_failing_trial(rejoin_timeout);
    }
  }
}

}  // namespace
}  // namespace ridgecast::fleet
