#include "cell/response_queue.hpp"

#include <gmock/gmock.h>

#include "cell/tuning.hpp"

namespace ridgecast::cell {
namespace {

using testing::ElementsAre;

class ResponseQueueTest : public testing::Test {
 protected:
  /// `deadline` also identifies the response.
  void add_response(int deadline, std::size_t size = 1'000'000) {
    outstanding_bytes[deadline] = size;
    handles[deadline] = queue.add_response({TimePoint(deadline * time_unit),
                                            [=, this](AccessCategory category) {
                                              written.push_back(deadline);
                                              categories.insert(category);
                                            },
                                            [=, this] { return outstanding_bytes[deadline]; }, size,
                                            0, is_first_segment});
  }
  void add_file(int id) {
    handles[id] =
        queue.add_response({.deadline = scheduler.now() + kPageFileDelay,
                            .write_response = [=, this](AccessCategory) { written.push_back(id); },
                            .get_outstanding_bytes = [] { return 0; },
                            .file_bytes = 30'000});
  }
  void run_for(Duration duration) { scheduler.run_until(scheduler.now() + duration); }

  /// Acknowledges `byte_rate` of the written responses from index `first_reader` on, oldest first.
  void deliver_for(Duration duration, double byte_rate, std::size_t first_reader = 0) {
    for (Duration time{}; time < duration; time += 1ms) {
      run_for(1ms);
      auto budget = static_cast<std::size_t>(byte_rate / 1000);
      for (std::size_t index = first_reader; index < written.size(); ++index) {
        const std::size_t count = std::min(budget, outstanding_bytes[written[index]]);
        outstanding_bytes[written[index]] -= count;
        budget -= count;
      }
    }
  }

  /// A test whose responses are all urgent shortens it.
  Duration time_unit = 1s;
  bool is_first_segment = false;
  std::set<AccessCategory> categories;
  Scheduler scheduler;
  ChannelEstimator estimator;
  LinkProperties link{.is_access = true, .unicast_mbps = 150, .aggregation_frames = 32};
  ResponseQueue queue{scheduler, estimator, link};
  std::map<int, std::size_t> outstanding_bytes;
  std::vector<int> written;
  /// Declared last, because a handle's destructor reads `outstanding_bytes`.
  std::map<int, OperationHandle> handles;
};

TEST_F(ResponseQueueTest, UrgentMessagesAndSegmentsDoNotWaitForEachOther) {
  int message_count = 0;
  for (int id = 100; id < 200; ++id) {
    handles[id] = queue.add_response({.deadline = scheduler.now(),
                                      .write_response = [&](AccessCategory) { ++message_count; },
                                      .get_outstanding_bytes = [] { return 1; },
                                      .is_urgent_message = true});
  }
  for (int id = 1; id < 50; ++id) add_response(id);
  run_for(1ms);
  EXPECT_EQ(message_count, 8);
  EXPECT_GT(written.size(), 1);
  // Phones that acknowledge nothing do not block the other pages' messages.
  run_for(2s);
  EXPECT_EQ(message_count, 100);
}

TEST_F(ResponseQueueTest, NoSegmentPrecedesAWaitingUrgentMessage) {
  int message_count = 0;
  add_response(1);
  for (int id = 100; id < 200; ++id) {
    handles[id] = queue.add_response({.deadline = scheduler.now(),
                                      .write_response = [&](AccessCategory) { ++message_count; },
                                      .get_outstanding_bytes = [] { return 1; },
                                      .is_urgent_message = true});
  }
  run_for(1ms);
  EXPECT_TRUE(written.empty() || message_count == 100);
}

TEST_F(ResponseQueueTest, UrgentMessagesDisplaceSegmentsOnASharedChannel) {
  estimator.set_cochannel_neighbor(true);
  add_response(1);
  for (int id = 100; id < 200; ++id) {
    handles[id] = queue.add_response({.deadline = scheduler.now() + kThumbnailDelay,
                                      .write_response = [](AccessCategory) {},
                                      .get_outstanding_bytes = [] { return 1; },
                                      .is_urgent_message = true});
  }
  run_for(1ms);
  EXPECT_TRUE(written.empty());
}

TEST_F(ResponseQueueTest, UrgentMessagesDisplaceNoBacklogOfSegments) {
  estimator.record_starved_station(/*was_paused=*/false);
  for (int id = 1; id < 400; ++id) add_response(id, 75'000);
  deliver_for(2500ms, 7.5e6);
  ASSERT_TRUE(estimator.is_channel_shared());
  ASSERT_TRUE(queue.is_backlogged());
  for (int id = 1000; id < 1300; ++id) {
    handles[id] = queue.add_response({.deadline = scheduler.now() + kThumbnailDelay,
                                      .write_response = [](AccessCategory) {},
                                      .get_outstanding_bytes = [] { return 1; },
                                      .is_urgent_message = true});
  }
  const std::size_t written_count = written.size();
  deliver_for(500ms, 7.5e6);
  EXPECT_GE(written.size(), written_count + 40);
}

TEST_F(ResponseQueueTest, SlowReadersDoNotLowerTheCapacity) {
  const double capacity = queue.get_byte_capacity();
  // One client that acknowledges slowly, and then many whose receive windows are closed.
  for (int id = 0; id < 400; ++id) {
    const bool is_stalled = id >= 200;
    handles[id % 6] = queue.add_response(
        {.deadline = scheduler.now(),
         .write_response = [](AccessCategory) {},
         .get_outstanding_bytes = [size = 1'000'000]() mutable { return --size; },
         .file_bytes = 1'000'000,
         .client = ViewerId{static_cast<std::uint64_t>(is_stalled ? id : 0)},
         .is_receiver_stalled = [=] { return is_stalled; }});
    run_for(200ms);
    ASSERT_GT(queue.get_byte_capacity(), 0.9 * capacity) << id;
  }
}

TEST_F(ResponseQueueTest, StartsTheEarliestDeadlineWhenAnEarlierResponseDrains) {
  time_unit = 1ms;
  for (const int deadline : {8, 7, 5, 2, 4, 1, 3, 6}) add_response(deadline);
  handles.erase(3);
  run_for(100ms);
  EXPECT_THAT(written, ElementsAre(1, 2, 4, 5));
  outstanding_bytes[2] = 0;
  run_for(20ms);
  EXPECT_THAT(written, ElementsAre(1, 2, 4, 5, 6));
}

TEST_F(ResponseQueueTest, MeasuresTheRateAtWhichASaturatedRadioDelivers) {
  for (int deadline = 1; deadline < 1000; ++deadline) add_response(deadline, 75'000);
  deliver_for(10s, 5e6);
  EXPECT_NEAR(queue.get_byte_capacity(), 5e6, 0.05e6);
}

TEST_F(ResponseQueueTest, KeepsMeasuringASlowLinkWithHalfOfTheWindow) {
  time_unit = 1ms;
  for (int deadline = 1; deadline <= 400; ++deadline) add_response(deadline, 75'000);
  for (int deadline = 100'000; deadline < 102'000; ++deadline) add_response(deadline, 75'000);
  deliver_for(40s, 3e6);
  EXPECT_NEAR(queue.get_byte_capacity(), 3e6, 0.05e6);
}

TEST_F(ResponseQueueTest, MeasuresASlowLinkWhileNoResponseWaits) {
  time_unit = 1ms;
  for (int burst = 0; burst < 10; ++burst) {
    for (int index = 0; index < 15; ++index) add_response(15 * burst + index, 75'000);
    deliver_for(2s, 1.2e6);
  }
  EXPECT_NEAR(queue.compute_spare_bytes(scheduler.now() + 1s), 1.2e6, 0.1e6);
}

TEST_F(ResponseQueueTest, TwoSlowReadersDoNotLowerTheCapacityEstimate) {
  const double capacity = queue.get_byte_capacity();
  for (const int deadline : {1, 2}) add_response(deadline);
  deliver_for(3s, 1e5);
  EXPECT_DOUBLE_EQ(queue.get_byte_capacity(), capacity);
}

TEST_F(ResponseQueueTest, EstimatesStayFiniteIfNothingIsAcknowledged) {
  estimator.record_tcp_delivery(0, 3s);
  const ChannelState& channel = estimator.get_state(link, scheduler.now());
  EXPECT_TRUE(std::isfinite(channel.tcp_frame_seconds + channel.recent_tcp_frame_seconds));
}

TEST_F(ResponseQueueTest, SpareBytesExcludeTheBytesInFlight) {
  add_response(1, 700'000);
  run_for(10ms);
  EXPECT_NEAR(queue.compute_spare_bytes(scheduler.now() + 1s), queue.get_byte_capacity() - 700'000,
              1);
}

TEST_F(ResponseQueueTest, SpareBytesFollowAFallOfTheRateWithinOneSegment) {
  for (int deadline = 1000; deadline < 2500; ++deadline) add_response(deadline, 75'000);
  deliver_for(10s, 9e6);
  deliver_for(kSegmentDuration, 1.3e6);
  EXPECT_LT(queue.compute_spare_bytes(scheduler.now() + 1s), 1.3e6);
}

TEST_F(ResponseQueueTest, CapacityExcludesTheAirtimeOfSessionStarts) {
  is_first_segment = true;
  for (int deadline = 1; deadline < 1000; ++deadline) add_response(deadline, 75'000);
  for (Duration elapsed{}; elapsed < 10s; elapsed += 100ms) {
    estimator.add_statistics({.sampled_at = scheduler.now(), .busy_time = elapsed});
    deliver_for(100ms, 5e6);
  }
  EXPECT_NEAR(queue.get_byte_capacity(), 75'000 / to_seconds(15ms - kTuning.start_airtime), 0.2e6);
}

TEST_F(ResponseQueueTest, UsesAllThreeAccessCategories) {
  for (int deadline = 1; deadline < 100; ++deadline) add_response(deadline, 75'000);
  run_for(100ms);
  EXPECT_EQ(categories.size(), kAccessCategoryCount);
}

TEST_F(ResponseQueueTest, MeasuresTheRateOfFilesBeforeTheyAreWritten) {
  for (int index = 0; index < 100; ++index) {
    add_file(index);
    handles.erase(index);
    // A thumbnail has no file_bytes.
    queue.add_response({scheduler.now() + 10s, [](AccessCategory) {}, [] { return 30'000; }})
        .reset();
    run_for(100ms);
  }
  EXPECT_THAT(written, testing::IsEmpty());
  EXPECT_NEAR(queue.get_file_byte_rate(), 300'000, 10'000);
  run_for(10s);
  EXPECT_LT(queue.get_file_byte_rate(), 3000);
}

TEST_F(ResponseQueueTest, AFilePrecedesSegmentsThatHaveTime) {
  add_response(5);
  add_file(0);
  run_for(100ms);
  EXPECT_THAT(written, ElementsAre(0, 5));
}

TEST_F(ResponseQueueTest, AFileYieldsToLateSegmentsForALimitedTime) {
  time_unit = 1ms;
  for (int deadline = 3000; deadline < 5000; ++deadline) add_response(deadline, 75'000);
  add_file(0);
  deliver_for(kPageFileDelay + kTuning.max_file_lateness - 100ms, 5e6);
  EXPECT_THAT(written, testing::Not(testing::Contains(0)));
  deliver_for(300ms, 5e6);
  EXPECT_THAT(written, testing::Contains(0));
}

TEST_F(ResponseQueueTest, IsBackloggedOnlyIfSegmentsWaitForLongerThanOneBurst) {
  time_unit = 1ms;
  for (int deadline = 1; deadline <= 200; ++deadline) add_response(deadline, 75'000);
  EXPECT_NEAR(to_seconds(queue.compute_backlog_time()), 15e6 / queue.get_byte_capacity(), 1e-3);
  deliver_for(1900ms, 5e6);
  EXPECT_FALSE(queue.is_backlogged());
  deliver_for(200ms, 5e6);
  EXPECT_TRUE(queue.is_backlogged());
  deliver_for(1s, 5e6);
  EXPECT_FALSE(queue.is_backlogged());
  EXPECT_EQ(queue.compute_backlog_time(), 0s);
}

TEST_F(ResponseQueueTest, PhonesThatHaveLeftHoldTheWindowOnlyBriefly) {
  time_unit = 1ms;
  for (const int deadline : {1, 2, 3, 4, 5}) add_response(deadline);
  run_for(385ms);
  EXPECT_EQ(written.size(), 4);
  run_for(20ms);
  EXPECT_EQ(written.size(), 5);
}

TEST_F(ResponseQueueTest, WakesOnlyAFewDozenPhonesAtOnce) {
  time_unit = 1ms;
  for (int deadline = 1; deadline <= 500; ++deadline) add_response(deadline, 100);
  run_for(100ms);
  EXPECT_THAT(written.size(), testing::AllOf(testing::Ge(38), testing::Le(48)));
}

TEST_F(ResponseQueueTest, ResponsesWithTimeLeaveHalfOfTheWindowToUrgentOnes) {
  for (int deadline = 4; deadline <= 20; ++deadline) add_response(deadline);
  run_for(100ms);
  EXPECT_THAT(written, ElementsAre(4, 5, 6));
  add_response(1);
  run_for(20ms);
  EXPECT_THAT(written, ElementsAre(4, 5, 6, 1));
}

TEST_F(ResponseQueueTest, ASlowReaderCostsOthersNothing) {
  add_response(1);
  for (int deadline = 2; deadline <= 101; ++deadline) add_response(deadline, 75'000);
  for (int step = 0; step < 11; ++step) {
    outstanding_bytes[1] -= 1000;
    deliver_for(100ms, 7.5e6, /*first_reader=*/1);
  }
  EXPECT_EQ(outstanding_bytes[101], 0);
}

TEST_F(ResponseQueueTest, SlackIsThatOfTheResponseClosestToItsDeadline) {
  const auto one_second_size = static_cast<std::size_t>(queue.get_byte_capacity());
  for (const int deadline : {3, 4, 9}) add_response(deadline, 2 * one_second_size);
  EXPECT_NEAR(to_seconds(queue.compute_slack()), 0, 1e-3);
}

TEST_F(ResponseQueueTest, ADeadlineThatHadPassedOnArrivalIsNotOverload) {
  run_for(5s);
  add_response(1, 100'000);
  EXPECT_GT(queue.compute_slack(), 800ms);
}

}  // namespace
}  // namespace ridgecast::cell
