#include "gateway/playout/viewer_table.hpp"

#include <gtest/gtest.h>

#include "base/memory_storage.hpp"

namespace ridgecast::gateway {
namespace {

/// Each viewer takes about 1% of the radio.
class ViewerTableTest : public testing::Test {
 protected:
  Admission send_request(std::uint64_t viewer, ViewerRequest request = {}) {
    request.viewer = ViewerId{viewer};
    request.byte_rate = request.is_sound_only ? 25 : 100;
    scheduler.run_until(scheduler.now() + 1ms);
    return table.admit_request(request, capacity, slack);
  }
  std::size_t count_admitted(std::uint64_t first_viewer, std::uint64_t end,
                             const ViewerRequest& request = {}) {
    std::size_t count = 0;
    for (auto viewer = first_viewer; viewer < end; ++viewer)
      count += send_request(viewer, request).is_admitted ? 1 : 0;
    return count;
  }

  Scheduler scheduler;
  SeededRandom random{1};
  MemoryStorage storage{scheduler};
  NodeObserver observer;
  Environment environment{scheduler, random, storage, observer};
  ViewerTable table{environment};
  double capacity = 10'001;
  Duration slack = 1s;
};

TEST_F(ViewerTableTest, RefusesNewViewersUntilOthersLeave) {
  EXPECT_EQ(count_admitted(0, 200), 95);
  EXPECT_EQ(count_admitted(0, 95), 95);
  const Admission refusal = send_request(200);
  EXPECT_TRUE(refusal.should_move);
  EXPECT_GE(refusal.retry_after, 3s);
  scheduler.run_until(scheduler.now() + 4s);
  EXPECT_EQ(table.count_viewers(), 0);
  EXPECT_TRUE(send_request(200).is_admitted);
}

TEST_F(ViewerTableTest, AFullPoleHasRoomForSoundAndForViewersWhoArrivePlaying) {
  count_admitted(0, 200);
  EXPECT_EQ(count_admitted(100, 200, {.is_sound_only = true}), 32);
  EXPECT_TRUE(send_request(300, {.buffered_time = 2s}).is_admitted);
}

TEST_F(ViewerTableTest, ABusyPoleMovesANewViewerOnlyOnce) {
  count_admitted(0, 80);
  const Admission first = send_request(80, {.buffered_time = 0s});
  EXPECT_TRUE(first.should_move);
  EXPECT_FALSE(first.is_admitted);
  EXPECT_EQ(first.retry_after, 0s);
  EXPECT_TRUE(send_request(80, {.buffered_time = 0s}).is_admitted);
  EXPECT_TRUE(send_request(81, {.buffered_time = 0s, .stalled_time = 600ms}).is_admitted);
}

TEST_F(ViewerTableTest, PlayingViewersMoveFasterFromAFullerPole) {
  const auto count_moves = [&](std::uint64_t viewer_count) {
    std::size_t count = 0;
    scheduler.run_until(scheduler.now() + 60s);
    count_admitted(0, viewer_count);
    for (std::uint64_t viewer = 0; viewer < viewer_count; ++viewer) {
      scheduler.run_until(scheduler.now() + 20ms);
      count += send_request(viewer, {.buffered_time = 5s}).should_move ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(count_moves(65), 0);
  const std::size_t busy_count = count_moves(78);
  EXPECT_GT(busy_count, 1);
  EXPECT_GT(count_moves(94), 2 * busy_count);
}

TEST_F(ViewerTableTest, ARefusedViewerLeavesRoomForViewersWhoArrivePlaying) {
  count_admitted(0, 85);
  EXPECT_TRUE(send_request(85, {.stalled_time = 5s}).is_admitted);
  EXPECT_TRUE(send_request(86, {.buffered_time = 2s}).is_admitted);
  EXPECT_FALSE(send_request(87, {.stalled_time = 5s}).is_admitted);
  EXPECT_TRUE(send_request(88).is_admitted);
}

TEST_F(ViewerTableTest, ALossOfCapacityCostsTheNewestViewersOnceResponsesAreLate) {
  count_admitted(0, 90);
  capacity /= 2;
  EXPECT_EQ(count_admitted(0, 90), 90);
  slack = -1s;
  EXPECT_EQ(count_admitted(0, 50), 50);
  EXPECT_EQ(count_admitted(50, 90), 0);
}

TEST_F(ViewerTableTest, TheFirstViewerIsAdmittedOnAnyRadio) {
  capacity = 1;
  EXPECT_EQ(count_admitted(0, 5), 1);
}

}  // namespace
}  // namespace ridgecast::gateway
