#include "gateway/playout/announcing_link.hpp"

#include <gmock/gmock.h>

#include "cell/response_queue.hpp"

namespace ridgecast::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AnnouncingLinkTest : public testing::Test, private PageLink {
 protected:
  void queue_announcements(const std::string& text) {
    link.queue_announcements(std::make_shared<const std::string>(text), 2s);
  }
  void run_for(Duration duration) { scheduler.run_until(scheduler.now() + duration); }
  /// Queues urgent segments that are never acknowledged, so that the window stays full.
  void saturate_radio() {
    for (int index = 0; index < 1000; ++index) {
      segments.push_back(queue.add_response(
          {scheduler.now(), [](AccessCategory) {}, [] { return 100'000; }, 100'000}));
    }
  }

  void send_text(const std::string& text) override { messages.push_back(text); }
  Result<> send_init_segment(const StreamPtr&, bool) override {
    send_text("init");
    return {};
  }
  Result<SegmentMessage> send_segment(SegmentMessage header, const PlayerResponse&, bool) override {
    send_text("segment");
    return header;
  }
  std::size_t get_outstanding_bytes() override { return 0; }
  bool is_progress_visible() const override { return true; }
  void abort_connection() override {}

  Scheduler scheduler;
  ChannelEstimator estimator;
  LinkProperties properties{.is_access = true, .unicast_mbps = 150, .aggregation_frames = 32};
  ResponseQueue queue{scheduler, estimator, properties};
  std::vector<std::string> messages;
  std::vector<OperationHandle> segments;
  AnnouncingLink link{*this, scheduler, &queue};
};

TEST_F(AnnouncingLinkTest, SendsAtOnceOnAnIdleRadioAndOnlyOnce) {
  queue_announcements("first");
  run_for(1ms);
  EXPECT_THAT(messages, ElementsAre("first"));
  run_for(5s);
  link.send_text("pong");
  EXPECT_THAT(messages, ElementsAre("first", "pong"));
}

TEST_F(AnnouncingLinkTest, PrecedesEveryOtherMessageOnASaturatedRadio) {
  saturate_radio();
  queue_announcements("first");
  ASSERT_TRUE(link.send_init_segment(nullptr, false));
  queue_announcements("second");
  ASSERT_TRUE(link.send_segment({}, {}, false));
  queue_announcements("third");
  link.send_text("pong");
  run_for(5s);
  EXPECT_THAT(messages, ElementsAre("first", "init", "second", "segment", "third", "pong"));
}

TEST_F(AnnouncingLinkTest, SendsTheNewestListAheadOfWaitingSegmentsAfterTheFirstMaxDelay) {
  saturate_radio();
  queue_announcements("first");
  run_for(1900ms);
  queue_announcements("second");
  EXPECT_THAT(messages, IsEmpty());
  run_for(600ms);
  EXPECT_THAT(messages, ElementsAre("second"));
}

}  // namespace
}  // namespace ridgecast::gateway
