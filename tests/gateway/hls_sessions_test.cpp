#include "gateway/hls_sessions.hpp"

#include <gtest/gtest.h>

#include "support/test_mesh.hpp"

namespace ridgecast::gateway {
namespace {

class HlsSessionsTest : public testing::Test {
 protected:
  /// The response leaves at once, and takes `transfer_time` to arrive.
  void fetch_segment(std::uint64_t client_key, Duration transfer_time) {
    const auto request = sessions.begin_request(client_key, stream, 0);
    const TimePoint delivered_at = mesh.scheduler.now() + transfer_time;
    request->record_response(300, [&] { return mesh.scheduler.now() >= delivered_at; });
    mesh.run_for(std::max<Duration>(transfer_time, kSegmentDuration));
  }
  audience::AudienceCounts count_all() { return sum_stages(ledger.count_sessions()); }

  test::TestMesh mesh;
  audience::AudienceLedger& ledger = mesh.get_node(mesh.add_chain(1).back()).get_audience();
  HlsSessions sessions{mesh.scheduler, ledger};
  Stream stream;
};

TEST_F(HlsSessionsTest, APlayerIsOneGoodSessionWhileItPlaysAndAfterItLeaves) {
  for (int index = 0; index < 20; ++index) fetch_segment(1, 100ms);
  audience::AudienceCounts expected{.session_count = 1,
                                    .good_count = 1,
                                    .startup_deciseconds = 2,
                                    .viewer_count = 1,
                                    .total_kbps = 300};
  EXPECT_EQ(count_all(), expected);
  mesh.run_for(1min);
  expected.viewer_count = expected.total_kbps = 0;
  EXPECT_EQ(count_all(), expected);
  mesh.run_for(audience::kAudienceWindow);
  EXPECT_EQ(count_all().session_count, 0);
}

TEST_F(HlsSessionsTest, OnlyAPlayersNextSegmentIsAContinuation) {
  EXPECT_FALSE(sessions.begin_request(1, stream, 0)->is_continuation());
  EXPECT_TRUE(sessions.begin_request(1, stream, 1)->is_continuation());
  EXPECT_FALSE(sessions.begin_request(2, stream, 2)->is_continuation());
  EXPECT_FALSE(sessions.begin_request(1, stream, 0)->is_continuation());
}

TEST_F(HlsSessionsTest, SlowTransfersAndRefusalsMakeBadSessions) {
  fetch_segment(1, 3s);
  fetch_segment(2, 100ms);
  fetch_segment(2, 3s);
  sessions.begin_request(3, stream, 0)->record_error(ErrorCode::over_capacity);
  const audience::AudienceCounts counts = count_all();
  EXPECT_EQ(counts.session_count, 3);
  EXPECT_EQ(counts.good_count, 0);
  EXPECT_EQ(counts.slow_start_count, 1);
  EXPECT_EQ(counts.frozen_count, 1);
  EXPECT_EQ(counts.refused_count, 1);
}

}  // namespace
}  // namespace ridgecast::gateway
