#include "player/player_policy.hpp"

#include <gmock/gmock.h>

namespace ridgecast::player {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using TimedAction = std::pair<Milliseconds, Action>;

class PlayerPolicyTest : public testing::Test {
 protected:
  /// Runs the policy at each of its timeouts up to `end`, and returns what it did.
  std::vector<TimedAction> run_until(Milliseconds end) {
    std::vector<TimedAction> actions;
    while (true) {
      const int segment = policy.get_status(now).next_segment;
      const Action action = policy.poll_action(now, segment >= 0 && segment < copy_count);
      if (action == Action::load_copy) policy.on_segment(now, segment, false, now);
      if (action != Action::none) {
        actions.emplace_back(now, action);
      } else if (policy.get_timeout() <= end) {
        now = policy.get_timeout();
      } else {
        now = end;
        return actions;
      }
    }
  }

  void open_connection() {
    run_until(now);
    policy.on_connection_opened(now);
    run_until(now);
    policy.on_message(now);
  }

  /// Leaves the page playing with `segment_count` segments buffered, and nothing unanswered.
  void start_playing(int segment_count) {
    open_connection();
    policy.start_watching(now, kDefaultSegment);
    for (int segment = 0; segment < segment_count; ++segment)
      policy.on_segment(now, segment, false, now);
    run_until(now);
    policy.on_message(now);
  }

  PlayerPolicy policy;
  Milliseconds now = 0;
  int copy_count = 0;
};

TEST_F(PlayerPolicyTest, ASliceAdvancesTheQuarterAndNoCopyFollowsIt) {
  start_playing(1);
  policy.on_segment(now, 1, false, now, 500, 1);
  EXPECT_EQ(policy.get_status(now).next_segment, 1);
  EXPECT_EQ(policy.get_status(now).next_quarter, 1);
  EXPECT_EQ(policy.get_status(now).buffered_time, 2500);
  copy_count = 2;
  EXPECT_THAT(run_until(2400),
              testing::Not(testing::Contains(testing::Pair(testing::_, Action::load_copy))));
  policy.on_segment(now, 1, false, now, 1500);
  EXPECT_EQ(policy.get_status(now).next_segment, 2);
  EXPECT_EQ(policy.get_status(now).next_quarter, 0);
}

TEST_F(PlayerPolicyTest, AnIdlePagePingsEveryFourSecondsAndSeldomNeedsAnAnswer) {
  open_connection();
  EXPECT_THAT(run_until(17'000), ElementsAre(TimedAction(4000, Action::send_status),
                                             TimedAction(8000, Action::send_status),
                                             TimedAction(12'000, Action::send_status),
                                             TimedAction(16'000, Action::send_status),
                                             TimedAction(17'000, Action::open_connection)));
}

TEST_F(PlayerPolicyTest, ARefusedPagePingsAsOftenAsAnIdleOne) {
  open_connection();
  policy.start_watching(now, kDefaultSegment);
  run_until(now);
  policy.on_message(now);
  policy.on_refusal();
  EXPECT_THAT(run_until(9000), ElementsAre(TimedAction(4000, Action::send_status),
                                           TimedAction(8000, Action::send_status)));
}

TEST_F(PlayerPolicyTest, ReportsTheSilenceBeforeAReconnectionUntilThePoleAnswers) {
  now = 1000;
  start_playing(1);
  EXPECT_EQ(policy.get_status(now).silence_time, 0);
  run_until(4000);
  policy.on_connection_opened(now);
  EXPECT_EQ(policy.get_status(now).silence_time, 3000);
  policy.on_message(now);
  EXPECT_EQ(policy.get_status(now).silence_time, 0);
}

TEST_F(PlayerPolicyTest, PlaysAFallbackJustBeforeItsBufferRunsOut) {
  start_playing(1);
  policy.on_fallback(1);
  const int request_id = policy.get_status(now).request_id;
  EXPECT_THAT(run_until(1900), testing::Contains(TimedAction(1800, Action::load_copy)));
  EXPECT_EQ(policy.get_status(now).state, ViewerState::playing);
  EXPECT_EQ(policy.get_status(now).next_segment, 2);
  EXPECT_EQ(policy.get_status(now).request_id, request_id + 1);
}

TEST_F(PlayerPolicyTest, ASegmentReplacesItsFallback) {
  start_playing(1);
  policy.on_fallback(1);
  policy.on_segment(now, 1, false, now);
  EXPECT_THAT(run_until(5000),
              testing::Not(testing::Contains(testing::Pair(testing::_, Action::load_copy))));
}

TEST_F(PlayerPolicyTest, PingsEarlyOnAnIdleRadio) {
  start_playing(1);
  policy.set_radio_idle(true);
  EXPECT_THAT(run_until(1100), ElementsAre(TimedAction(700, Action::send_status),
                                           TimedAction(1025, Action::open_connection)));
}

TEST_F(PlayerPolicyTest, PingsEarlyWhenATransferStops) {
  start_playing(1);
  policy.on_part(now);
  EXPECT_THAT(run_until(1000), ElementsAre(TimedAction(700, Action::send_status)));
}

TEST_F(PlayerPolicyTest, ASegmentAddsItsPlayTimeToTheBuffer) {
  start_playing(1);
  policy.on_segment(now, 1, false, now, 2105);
  EXPECT_EQ(policy.get_status(now).buffered_time, 4105);
}

TEST_F(PlayerPolicyTest, SendsNothingWhileSegmentsArriveOnTime) {
  start_playing(3);
  for (int segment = 3; segment < 30; ++segment) {
    EXPECT_THAT(run_until(now + 2000), IsEmpty());
    policy.on_message(now);
    policy.on_segment(now, segment, false, now);
  }
}

TEST_F(PlayerPolicyTest, SendsNothingWhileSegmentsArriveRegularlyWithAShortBuffer) {
  start_playing(1);
  now += 1600;
  for (int segment = 1; segment < 10; ++segment) {
    policy.on_message(now);
    policy.on_segment(now, segment, false, now);
    EXPECT_THAT(run_until(now + 2000), IsEmpty());
  }
}

TEST_F(PlayerPolicyTest, ReplacesASilentConnectionBeforeItsBufferEnds) {
  start_playing(2);
  EXPECT_THAT(run_until(3500), ElementsAre(TimedAction(2700, Action::send_status),
                                           TimedAction(3100, Action::open_connection),
                                           TimedAction(3500, Action::open_connection)));
  policy.on_connection_opened(now);
  EXPECT_THAT(run_until(now), ElementsAre(TimedAction(3500, Action::send_subscription)));
  const PlayerStatus status = policy.get_status(now);
  EXPECT_EQ(status.state, ViewerState::playing);
  EXPECT_EQ(status.next_segment, 2);
  EXPECT_EQ(status.buffered_time, 500);
}

TEST_F(PlayerPolicyTest, KeepsAConnectionThatAnswersLate) {
  start_playing(2);
  run_until(3200);
  policy.on_message(now);
  EXPECT_THAT(run_until(now), ElementsAre(TimedAction(3200, Action::cancel_connection)));
}

TEST_F(PlayerPolicyTest, AStalledPageClosesAConnectionAfterFiveSecondsOfSilence) {
  start_playing(2);
  EXPECT_THAT(run_until(6000), testing::Contains(TimedAction(5000, Action::close_connection)));
}

TEST_F(PlayerPolicyTest, ReconnectsAtOnceAfterAReset) {
  start_playing(3);
  run_until(1500);
  policy.on_connection_closed();
  EXPECT_THAT(run_until(now), ElementsAre(TimedAction(1500, Action::open_connection)));
}

TEST_F(PlayerPolicyTest, AttemptsThinOutInALongOutage) {
  start_playing(1);
  run_until(60'000);
  EXPECT_EQ(run_until(120'000).size(), 20);
}

TEST_F(PlayerPolicyTest, AfterTenConnectionsAFailureLeadsToAProbeAndSilenceToAConnection) {
  start_playing(1);
  std::size_t connection_count = 0;
  while (now < 120'000) {
    policy.on_attempt_failed();
    connection_count +=
        std::ranges::count(run_until(now + 100), Action::open_connection, &TimedAction::second);
  }
  EXPECT_EQ(connection_count, 10);
  policy.on_probe_answered();
  EXPECT_THAT(run_until(now), ElementsAre(TimedAction(120'000, Action::open_connection)));
  policy.on_attempt_failed();
  EXPECT_THAT(run_until(126'000), ElementsAre(TimedAction(123'000, Action::send_probe),
                                              TimedAction(126'000, Action::open_connection)));
  open_connection();
  // A late answer must not replace the open connection.
  policy.on_probe_answered();
  EXPECT_THAT(run_until(now), IsEmpty());
}

TEST_F(PlayerPolicyTest, HoldsTheFirstSegmentOnlyUntilTheStartLimit) {
  for (const auto& [start_time, expected_time] : {std::pair(900.0, 900.0), {5000.0, 1500.0}}) {
    policy = {};
    now = 0;
    open_connection();
    policy.start_watching(now, kDefaultSegment);
    policy.on_segment(now, 7, false, start_time);
    EXPECT_THAT(run_until(1600),
                testing::Contains(TimedAction(expected_time, Action::start_playback)));
    EXPECT_EQ(policy.get_status(now).buffered_time, expected_time + 400);
  }
}

TEST_F(PlayerPolicyTest, SecondSegmentCanOnlyShortenTheHold) {
  for (const auto& [start_time, expected_time] : {std::pair(300.0, 300.0), {1400.0, 900.0}}) {
    policy = {};
    now = 0;
    open_connection();
    policy.start_watching(now, kDefaultSegment);
    policy.on_segment(now, 0, false, 900);
    policy.on_segment(now, 1, false, start_time);
    EXPECT_THAT(run_until(1600),
                testing::Contains(TimedAction(expected_time, Action::start_playback)));
    EXPECT_EQ(policy.get_status(now).buffered_time, expected_time + 2400);
  }
}

TEST_F(PlayerPolicyTest, ReportsAStallAndItsEnd) {
  start_playing(1);
  run_until(2300);
  EXPECT_EQ(policy.get_status(now).state, ViewerState::stalled);
  EXPECT_EQ(policy.get_status(now).waited_time, 300);
  policy.on_message(now);
  policy.on_segment(now, 1, false, now);
  EXPECT_THAT(run_until(now), testing::Contains(TimedAction(2300, Action::send_status)));
  EXPECT_EQ(policy.get_status(now).state, ViewerState::playing);
}

TEST_F(PlayerPolicyTest, AFrozenSinkIsStalledWhateverItHasBuffered) {
  start_playing(1);
  policy.update_playback(now, 40, /*is_paused=*/false, /*is_frozen=*/true);
  EXPECT_EQ(policy.get_status(now).state, ViewerState::stalled);
}

TEST_F(PlayerPolicyTest, APausedBufferDoesNotDrain) {
  start_playing(2);
  policy.update_playback(now, 4000, /*is_paused=*/true, /*is_frozen=*/false);
  run_until(20'000);
  EXPECT_EQ(policy.get_status(now).state, ViewerState::paused);
  EXPECT_EQ(policy.get_status(now).buffered_time, 4000);
}

TEST_F(PlayerPolicyTest, PlaysStoredCopiesWithNoPole) {
  copy_count = 5;
  policy.start_watching(now, 0);
  run_until(10'000);
  EXPECT_EQ(policy.get_status(now).state, ViewerState::playing);
  EXPECT_EQ(policy.get_status(now).next_segment, 5);
}

TEST_F(PlayerPolicyTest, AnOutcomeHasStallsAndSkipsButNoPausesOrQuickSeeks) {
  start_playing(1);
  run_until(3000);
  policy.on_segment(now, 3, /*is_jump=*/true, now);
  run_until(4000);
  policy.update_playback(now, 1000, /*is_paused=*/true, false);
  run_until(60'000);
  policy.start_watching(now, 50);
  run_until(61'000);
  policy.on_segment(now, 50, false, now);
  run_until(62'000);
  const SessionOutcome outcome = policy.get_meter().get_outcome(0, now);
  EXPECT_EQ(outcome.watched_time, 5000);
  EXPECT_EQ(outcome.frozen_time, 1000 + 4000);
  EXPECT_EQ(policy.get_meter().take_ended_number(), -1);
}

class LateSegmentTest : public PlayerPolicyTest {
 protected:
  /// The live position at time 0.
  static constexpr Milliseconds kInitialPosition = 6000;

  LateSegmentTest() {
    open_connection();
    policy.start_watching(now, kDefaultSegment);
    deliver_segment(0, 0);
  }

  /// Delivers the header and the body at `time`. Returns false if the policy discards the segment.
  bool deliver_segment(Milliseconds time, int number, Milliseconds transit_time = 0,
                       Milliseconds max_delay = 8000) {
    run_until(time);
    policy.on_message(now);
    const Milliseconds position = kInitialPosition + now - transit_time;
    if (!policy.try_accept_segment(now, {number, now, position, max_delay})) return false;
    policy.on_segment(now, number, false, now);
    return true;
  }
};

TEST_F(LateSegmentTest, AStalledPageResumesAtTheDelayLimit) {
  EXPECT_TRUE(deliver_segment(4000, 1));
}

TEST_F(LateSegmentTest, AStalledPageDiscardsADelayedSegmentAndSubscribesAgain) {
  const int request_id = policy.get_status(now).request_id;
  EXPECT_FALSE(deliver_segment(4001, 1, /*transit_time=*/3000));
  EXPECT_THAT(run_until(now), testing::Contains(TimedAction(now, Action::send_subscription)));
  const PlayerStatus status = policy.get_status(now);
  EXPECT_EQ(status.state, ViewerState::stalled);
  EXPECT_EQ(status.request_id, request_id + 1);
  EXPECT_EQ(status.next_segment, 1);
  EXPECT_TRUE(deliver_segment(4200, 2));
}

TEST_F(LateSegmentTest, ThePoleCanRaiseOrDisableTheLimit) {
  EXPECT_TRUE(deliver_segment(4500, 1, 0, /*max_delay=*/10'000));
  EXPECT_TRUE(deliver_segment(9000, 2, 0, /*max_delay=*/0));
}

TEST_F(LateSegmentTest, DiscardsAtMostTwoSegmentsUntilOneArrivesBeforeAStall) {
  EXPECT_FALSE(deliver_segment(4500, 1));
  EXPECT_FALSE(deliver_segment(7000, 2));
  EXPECT_TRUE(deliver_segment(9500, 3));
  EXPECT_TRUE(deliver_segment(12'000, 4));
  EXPECT_TRUE(deliver_segment(13'000, 5));
  EXPECT_FALSE(deliver_segment(17'000, 6));
}

TEST_F(LateSegmentTest, AStalledPageNeverResumesBeyondTheDelayLimit) {
  EXPECT_FALSE(deliver_segment(4500, 1));
  EXPECT_FALSE(deliver_segment(7000, 2));
  EXPECT_FALSE(deliver_segment(9500, 3));
}

TEST_F(LateSegmentTest, AStartingPageDiscardsAtMostTwoSegmentsThatTheirTransferMadeLate) {
  for (int tap = 0; tap < 2; ++tap) {
    policy.start_watching(now, kDefaultSegment);
    for (const bool is_accepted : {false, false, true}) {
      const SegmentTiming timing{0, now, kInitialPosition, 8000};
      const int request_id = policy.get_status(now).request_id;
      run_until(now + 2001);
      // The page reports a new version until it has accepted a segment.
      policy.on_version_changed();
      EXPECT_EQ(policy.try_accept_segment(now, timing), is_accepted);
      EXPECT_EQ(policy.get_status(now).request_id, request_id + (is_accepted ? 0 : 1));
    }
  }
}

TEST_F(LateSegmentTest, AStartingPageAcceptsATimelySegmentOrOneThatThePoleChoseLate) {
  for (const auto& [position, transfer_time] : {std::pair(6000.0, 2000), std::pair(9000.0, 100)}) {
    policy.start_watching(now, kDefaultSegment);
    const SegmentTiming timing{0, now, position, 8000};
    run_until(now + transfer_time);
    EXPECT_TRUE(policy.try_accept_segment(now, timing));
  }
}

TEST_F(LateSegmentTest, ANewVersionResetsTheOrigin) {
  policy.on_version_changed();
  for (const int number : {0, 1}) {
    run_until(4500 + number * 2500);
    EXPECT_TRUE(policy.try_accept_segment(now, {number, now, now + 1000, 8000}));
    policy.on_segment(now, number, number == 0, now);
  }
}

TEST_F(PlayerPolicyTest, AnEndedSessionIsSentOnEachConnectionUntilAPoleAnswers) {
  open_connection();
  SessionMeter& meter = policy.get_meter();
  policy.start_watching(0, kDefaultSegment);
  policy.on_refusal();
  policy.stop_watching(5000);
  EXPECT_EQ(meter.take_ended_number(), 0);
  EXPECT_EQ(meter.take_ended_number(), -1);
  policy.on_connection_opened(6000);
  EXPECT_EQ(meter.take_ended_number(), 0);
  EXPECT_EQ(meter.get_outcome(0, 6000).startup_time, 5000);
  EXPECT_TRUE(meter.get_outcome(0, 6000).was_refused);
  policy.on_message(6100);
  policy.on_connection_opened(7000);
  EXPECT_EQ(meter.take_ended_number(), -1);
}

}  // namespace
}  // namespace ridgecast::player
