#include "history_fixture.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Delivery : public HistoryFixture {
 protected:
  Delivery() {
    add_session({10s, 20s}, "/site/clip");
    play_segments(10s, {kClip, 0}, "44");
  }
};

TEST_F(Delivery, AcceptsACorrectHistory) { EXPECT_TRUE(check_history().has_passed()); }

TEST_F(Delivery, DetectsWrongBytes) {
  add_event(14s, kPhone, SegmentReceived{{kClip, 2}, {77}});
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::integrity));
  EXPECT_FALSE(check_history().has_passed());
  EXPECT_EQ(get_metric("/violations/integrity"), 1);
}

TEST_F(Delivery, DetectsASegmentThatMixesVersions) {
  add_event(14s, kPhone,
            SegmentReceived{{kClip, 2},
                            {get_digests({kClip, 2}, 1)[0], get_digests({kNewClip, 2}, 2)[1]}});
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::integrity));
}

TEST_F(Delivery, DetectsAClipSessionThatChangesVersion) {
  play_segments(14s, {kNewClip, 2}, "1");
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::integrity));
}

TEST_F(Delivery, DetectsASegmentOfAnotherName) {
  play_segments(14s, {kLive, 2}, "1");
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::integrity));
}

TEST_F(Delivery, DetectsPlaybackOfLayersThatDidNotArrive) {
  add_event(14s, kPhone, SegmentReceived{{kClip, 2}, get_digests({kClip, 2}, 1)});
  add_event(14s, kPhone, SegmentPlayed{{kClip, 2}, 4, 14s});
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::integrity));
}

TEST_F(Delivery, DetectsAlteredDataUnlessItsSenderHasACorruptFault) {
  add_event(14s, 1, AlteredDataSent{"/site/clip"});
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::integrity));
  add_fault(FaultAction::corrupt, {10s, 20s}, 1);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(Delivery, DetectsALayerWithoutTheOneBelow) {
  add_event(14s, kPhone, SegmentReceived{{kClip, 2}, {0, get_digests({kClip, 2}, 2)[1]}});
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::layer_order));
}

TEST_F(Delivery, DetectsSegmentsPlayedOutOfOrderOrTwice) {
  play_segments(14s, {kClip, 0}, "44");
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::layer_order, Promise::layer_order));
}

/// Pole 3 fails to fetch the second of two layers that poles 0, 1 and 2 acknowledged.
class Custody : public HistoryFixture {
 protected:
  Custody() {
    acknowledge_segment(9s, {kClip, 0}, 2);
    add_attempt(61s, 1);
  }
  void add_attempt(Duration time, unsigned received_layer_count) {
    add_event(time, 3, AuditFetchStarted{{kClip, 0}, 2});
    add_event(time + 1s, 3,
              AuditFetchEnded{{kClip, 0}, get_digests({kClip, 0}, received_layer_count)});
  }
};

TEST_F(Custody, DetectsAFailedFetchWhileOneCustodianSurvives) {
  add_fault(FaultAction::wipe, {20s, 21s}, 0);
  add_fault(FaultAction::kill, {20s, kNever}, 1);
  add_fault(FaultAction::kill, {20s, 50s}, 2);
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::custody));
}

TEST_F(Custody, AcceptsASuccessfulRetry) {
  add_attempt(63s, 2);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  EXPECT_EQ(get_metric("/custody_audit/retry_count"), 1);
}

TEST_F(Custody, DoesNotApplyAfterEveryDiskWasWiped) {
  for (const NodeIndex pole : {0, 1, 2}) add_fault(FaultAction::wipe, {20s, 21s}, pole);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(Custody, DoesNotApplyWithoutAUsablePathForTenSeconds) {
  for (const FaultAction action : {FaultAction::partition, FaultAction::pause, FaultAction::loss}) {
    history.plan.faults.clear();
    add_fault(action, {20s, 55s}, 2, 0.41);
    EXPECT_THAT(list_broken_promises(), IsEmpty());
  }
}

using Limits = HistoryFixture;

TEST_F(Limits, AllowsARequestToEnd100MillisecondsLate) {
  add_event(1s, kPhone, RequestStarted{1, 11s});
  add_event(11100ms, kPhone, RequestEnded{1});
  add_event(55s, kPhone, RequestStarted{2, 65s});
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  add_event(1s, kPhone, RequestStarted{3, 11s});
  add_event(11101ms, kPhone, RequestEnded{3});
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::deadline));
}

TEST_F(Limits, DetectsARequestThatNeverEndsUnlessItsNodeStopped) {
  add_event(1s, kPhone, RequestStarted{1, 5s});
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::deadline));
  add_fault(FaultAction::kill, {4s, 8s}, kPhone);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(Limits, DetectsADeadlineAboveTenSeconds) {
  add_event(1s, kPhone, RequestStarted{1, 11001ms});
  add_event(2s, kPhone, RequestEnded{1});
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::deadline));
}

TEST_F(Limits, DetectsPendingEntriesOrBytesAboveTheCap) {
  add_event(1s, 0, UsageSample{10, 5120});
  add_event(1s, 1, UsageSample{11, 100});
  add_event(1s, kPhone, UsageSample{1, 5121});
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::pending_cap, Promise::pending_cap));
}

/// The viewer stalls on segment 7.
class BasePriority : public HistoryFixture {
 protected:
  static constexpr NodeIndex kReceiver = 1;

  BasePriority() {
    add_session({10s, 17s});
    play_segments(10s, {kLive, 5}, "11");
    play_segments(15s, {kLive, 7}, "1");
    add_event(10s, 0, AirtimeSample{.data = 1ms});
  }
  void add_drop(std::uint32_t segment, NodeIndex competitor, Duration lowest_enhancement_airtime) {
    add_event(14200ms, 0, BaseLayerDropped{{kLive, segment}, 0, kReceiver, 1s});
    for (const Duration time : {11s, 12s, 13s, 14s}) {
      add_event(time, competitor,
                AirtimeSample{.enhancement = time == 11s ? lowest_enhancement_airtime : 500ms});
    }
  }
  /// Requests and control frames take 120 ms of each second from `start` until the drop.
  void add_drop_beside_overhead(Duration start, Duration base_airtime) {
    add_event(14200ms, 0, BaseLayerDropped{{kLive, 7}, 0, kReceiver, 1s});
    for (Duration time = start; time <= 14s; time += 1s)
      add_event(time, kReceiver,
                AirtimeSample{.data = base_airtime, .request = 70ms, .control = 50ms});
  }
};

TEST_F(BasePriority, DetectsAMissedBaseLayerBesideEnhancementTraffic) {
  add_drop(7, 1, 101ms);
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::base_priority));
}

TEST_F(BasePriority, NeedsEnhancementTrafficThroughoutFourSeconds) {
  add_drop(7, 1, 100ms);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(BasePriority, DetectsTrafficThatOnlyTheReceiverSenses) {
  add_drop(7, 2, 500ms);
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::base_priority));
}

TEST_F(BasePriority, IgnoresTrafficBeyondInterferenceRange) {
  add_drop(7, 3, 500ms);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(BasePriority, IgnoresADropWhoseReceiverWasDownThroughoutTheWait) {
  add_drop(7, 1, 500ms);
  add_fault(FaultAction::kill, {13s, 20s}, kReceiver);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(BasePriority, DetectsADropWhoseReceiverRanDuringPartOfTheWait) {
  add_drop(7, 1, 500ms);
  add_fault(FaultAction::pause, {13s, 13500ms}, kReceiver);
  add_fault(FaultAction::kill, {14s, 20s}, kReceiver);
  add_fault(FaultAction::jam, {10s, 20s}, kReceiver, 0.5);
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::base_priority));
}

TEST_F(BasePriority, DetectsAMissedBaseLayerInACongestionCollapse) {
  add_drop_beside_overhead(5s, 110ms);
  EXPECT_THAT(list_broken_promises(), ElementsAre(Promise::base_priority));
}

TEST_F(BasePriority, NeedsOverheadThroughoutTenSeconds) {
  add_drop_beside_overhead(6s, 10ms);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(BasePriority, IgnoresOverheadBelowTheAirtimeOfBaseLayers) {
  add_drop_beside_overhead(5s, 130ms);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(BasePriority, IgnoresADropThatNoViewerMissed) {
  add_drop(6, 1, 500ms);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

}  // namespace
}  // namespace ridgecast::testbed
