#include "durability/disk_image_fixture.hpp"
#include "link/messages.hpp"

namespace ridgecast::test {
namespace {

class CopyRateTest : public DiskImageFixture {
 protected:
  /// Records the latest block request for each segment, and counts all of them.
  void record_requests() {
    frame_filter = [this](std::size_t, std::size_t, Bytes& wire) {
      visit_messages(decode_frame(wire).value(), [&](MessageType type, ByteSpan body) {
        if (type != MessageType::block_request) return;
        const BlockRequest request = decode_block_request(body).value();
        if (request.lifetime == 0s) return;
        requests[request.key] = request;
        ++request_count;
      });
      return true;
    };
  }

  std::size_t count_handover_segments() const {
    return std::ranges::count_if(requests,
                                 [](const auto& item) { return item.second.is_handover; });
  }

  std::unique_ptr<Publication> publish_feed(SegmentNumber segment_count) {
    auto feed = start_publication(kPublisher, "/site/main", StreamKind::live);
    for (SegmentNumber segment = 0; segment < segment_count; ++segment) {
      EXPECT_TRUE(feed->append_segment(make_small_payloads()));
      run_for(kSegmentDuration);
    }
    return feed;
  }

  std::map<SegmentKey, BlockRequest> requests;
  std::size_t request_count = 0;
};

TEST_F(CopyRateTest, FeedTakesOneRequestForEachCopyAndGoesFirst) {
  constexpr SegmentNumber kSegmentCount = 20;
  build_site(3, 0);
  set_link(kPublisher, 3);
  run_for(10s);
  record_requests();
  const auto feed = publish_feed(kSegmentCount);
  EXPECT_EQ(feed->get_status().fully_acknowledged_count, kSegmentCount);
  EXPECT_EQ(count_handover_segments(), kSegmentCount);
  EXPECT_EQ(request_count, kCustodyCopyCount * kSegmentCount);
}

TEST_F(CopyRateTest, ShortClipGoesFirstButAnImportDoesNot) {
  build_site(3, 0);
  record_requests();
  hand_over_clip("/site/goal");
  EXPECT_EQ(count_handover_segments(), kClipSegmentCount);
  requests.clear();
  publish_clip(kPublisher, "/site/yesterday", {200, make_small_payloads()});
  ASSERT_TRUE(run_until([&] { return get_newest_status().is_safe_to_leave; }, 60s));
  EXPECT_EQ(requests.size(), 200);
  EXPECT_EQ(count_handover_segments(), 0);
}

TEST_F(CopyRateTest, RunningFeedIsRepairedAtTwentySegmentsASecondBehindHandovers) {
  constexpr SegmentNumber kSegmentCount = 600;
  build_site(4, 0);
  stop_node(4);
  const auto feed = publish_feed(kSegmentCount);
  const StreamId id = feed->get_status().stream->id;
  restart_node(4);
  run_for(40s);
  stop_node(1);
  record_requests();
  ASSERT_TRUE(run_until([&] { return get_node(4).get_custody_used_bytes() > 0; }, 120s));
  run_for(kSegmentCount * 1s / 20);
  EXPECT_EQ(count_stored_segments(4, id), kSegmentCount);
  EXPECT_EQ(count_handover_segments(), 0);
}

}  // namespace
}  // namespace ridgecast::test
