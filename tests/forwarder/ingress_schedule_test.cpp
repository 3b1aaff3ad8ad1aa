#include "forwarder/segment_rate.hpp"
#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class IngressScheduleTest : public StageTest {
 protected:
  /// Segment 3 is the live edge.
  PendingEntry& add_entry(SegmentNumber segment, std::uint8_t playback_layer_count = 1) {
    PendingEntry& entry = add_delivery(queue, 1, create_request(segment)).get_entry();
    entry.upstream.playback_layer_count = playback_layer_count;
    entry.state.path.has_long_bursts = true;
    entry.state.advance_edge(3, start);
    return entry;
  }

  /// Forwards segment 0 until `start`, on a link where the feed takes `airtime` of the time.
  void forward_first_segment(double airtime, unsigned failure_count = 0) {
    schedule.record_statistics(
        {.stations = {{.attempt_count = 100, .failure_count = failure_count}}});
    PendingEntry& entry = add_entry(0);
    ASSERT_TRUE(schedule.try_acquire_slot(entry, start));
    table.set_segment(entry, store.insert_manifest(*stream, layout));
    schedule.record_transmission(entry, airtime / compute_frame_rate(*stream, 0), start);
  }

  UnicastQueue queue{environment, table, face, HUGE_VAL};
  IngressSchedule schedule;
  TimePoint start = scheduler.now();
};

TEST_F(IngressScheduleTest, GrantsOneSlotAfterTheNextHopWithPlaybackFirstThenByAge) {
  forward_first_segment(0.3);
  const std::array entries{&add_entry(1, 0), &add_entry(3), &add_entry(2)};
  for (PendingEntry* entry : entries)
    EXPECT_FALSE(schedule.try_acquire_slot(*entry, start + 500ms));
  for (PendingEntry* entry : entries)
    EXPECT_EQ(schedule.try_acquire_slot(*entry, start + 900ms), entry->segment_number == 2);
  EXPECT_FALSE(schedule.try_acquire_slot(*entries[1], start + 950ms));
  // A camera that sends nothing loses its slot.
  EXPECT_TRUE(schedule.try_acquire_slot(*entries[1], start + 1200ms));
}

TEST_F(IngressScheduleTest, LossyLinkIsNotScheduled) {
  forward_first_segment(0.3, /*failure_count=*/25);
  EXPECT_TRUE(schedule.try_acquire_slot(add_entry(3), start));
}

TEST_F(IngressScheduleTest, LightLoadIsNotScheduled) {
  forward_first_segment(0.1);
  EXPECT_TRUE(schedule.try_acquire_slot(add_entry(3), start));
  EXPECT_TRUE(schedule.try_acquire_slot(add_entry(4), start));
}

}  // namespace
}  // namespace ridgecast
