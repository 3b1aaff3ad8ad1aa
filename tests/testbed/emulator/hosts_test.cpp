#include <gmock/gmock.h>

#include "testbed/emulator/frame_store.hpp"
#include "testbed/emulator/host_protocol.hpp"

namespace ridgecast::testbed {
namespace {

ByteSpan get_record_body(const Bytes& record) { return ByteReader(record).read_element().value; }

/// Returns frames with 1,400 equal bytes each, which count up from 0.
Submission create_submission(Duration time, std::size_t frame_count) {
  Submission submission{time};
  for (std::size_t index = 0; index < frame_count; ++index) {
    const Bytes payload(1400, static_cast<std::uint8_t>(index));
    submission.frames.push_back(create_model_frame(1, {.fragment = Buffer(payload)}));
  }
  return submission;
}

TEST(HostProtocol, OverhearerGetsPayloadsThatNeverReachedTheModel) {
  const SitePlan plan;
  FrameStore store(plan);
  Submission submission = create_submission(1s, 3);
  const std::uint32_t wire_size = submission.frames.front().wire_size;
  store.store_payloads({}, submission);
  Bytes record;
  write_submission(submission, record);
  EXPECT_LT(record.size(), 100);

  const auto frames = std::make_shared<FrameBatch>(read_submission(get_record_body(record)).frames);
  EXPECT_EQ(frames->front().wire_size, wire_size);
  record.clear();
  write_host_notification({.node = 2,
                           .type = Notification::Type::frames_captured,
                           .frames = frames,
                           .captured_mask = 0b101},
                          record);
  const Notification notification = read_host_notification(
      get_record_body(record), std::bind_front(&FrameStore::find_frame, &store));
  std::vector<Bytes> payloads;
  notification.visit_frames([&](const ModelFrame& frame) {
    payloads.emplace_back(frame.contents->fragment.begin(), frame.contents->fragment.end());
  });
  EXPECT_EQ(notification.node, 2);
  EXPECT_THAT(payloads, testing::ElementsAre(Bytes(1400, 0), Bytes(1400, 2)));
}

TEST(FrameStore, DropsAFrameOnlyOnceItIsOldAndMoreThanAQueueHasFollowed) {
  const SitePlan plan;
  FrameStore store(plan);
  const Port port;
  const auto store_frames = [&](Duration time, std::size_t count) {
    Submission submission = create_submission(time, count);
    store.store_payloads(port, submission);
    return submission.frames.front().contents->fragment;
  };
  const std::size_t queue_size = port.device.properties.queue_frames;
  const Buffer first_reference = store_frames(0s, 1);
  const Buffer second_reference = store_frames(60s, queue_size);
  EXPECT_NE(store.find_frame(first_reference), nullptr);
  store_frames(65s, 10 * queue_size);
  EXPECT_EQ(store.find_frame(first_reference), nullptr);
  EXPECT_NE(store.find_frame(second_reference), nullptr);
}

TEST(AssignHosts, GivesEachHostButTheFirstAnEqualArea) {
  SitePlan plan{.pole_count = 6};
  for (const double x : {250, 0, 200, 50, 150, 100})
    plan.nodes.push_back({.trajectory = {{0s, {x, 0}}}});
  EXPECT_THAT(assign_hosts(plan, 4), testing::ElementsAre(3, 1, 3, 1, 2, 2));
  EXPECT_THAT(assign_hosts(plan, 20),
              testing::Each(testing::AllOf(testing::Ge(1), testing::Lt(20))));
}

}  // namespace
}  // namespace ridgecast::testbed
