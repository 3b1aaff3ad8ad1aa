#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

/// A camera's feed with a retention period, and a thief who signs records at pole 1.
class ForgedScheduleTest : public SiteFixture {
 protected:
  static constexpr std::chrono::seconds kRetention = 60s;

  ForgedScheduleTest() {
    build_site(3);
    PublishRequest request{SampleSite::describe_clip("/site/live"), key, kRetention};
    request.description.kind = StreamKind::live;
    feed = get_node(kPublisher).get_producer()->start_publication(request).value();
    append_segments(2);
  }

  void append_segments(SegmentNumber count) {
    for (; count > 0; --count) {
      run_for(kSegmentDuration);
      last_stream = feed->select_version();
      last_segment = feed->get_status().segment_count;
      ASSERT_TRUE(feed->append_segment(make_payloads(last_segment)));
    }
  }

  /// Signs a revision that claims that 1,000 segments are already published.
  void forge_revision(const Identity& signer, std::uint32_t revision, bool is_final = false) {
    StreamDescription forged = *last_stream;
    forged.revision = revision;
    forged.next_segment = 1000;
    if (is_final) forged.segment_count = 1000;
    ASSERT_TRUE(get_directory(1).publish_record(sign_stream(forged, signer).value()->packet,
                                                signer.certificate->packet));
  }

  /// Ends the feed, and fetches its last segment 20 s before the end of that one's retention
  /// period.
  void expect_last_segment_retained() {
    ASSERT_TRUE(feed->finish_stream(1h));
    run_for(kRetention - 20s);
    EXPECT_EQ(get_directory(3).get_custody_state({last_stream->id, last_segment}),
              CustodyState::required);
    expect_retrievable(3, last_stream, 0, last_segment, 1);
  }

  /// Returns the number of segments that `revoke --keep-before` keeps, for a cutoff `delay` ago.
  SegmentNumber count_kept_segments(Duration delay) {
    const Duration now = get_node(3).get_environment().read_wall_clock();
    const VersionHistory version = get_directory(3).list_history({}).at(0).versions.at(0);
    return select_kept_records(version, key.get_id(), now - delay, now).back().segment_limit;
  }

  Identity key = create_publisher();
  std::unique_ptr<Publication> feed;
  StreamPtr last_stream;
  SegmentNumber last_segment = 0;
};

TEST_F(ForgedScheduleTest, CameraContinuesAsANewVersionAfterEachForgedRevision) {
  for (const auto& [revision, is_final] :
       {std::pair(1U, false), std::pair(1U, true), std::pair(UINT32_MAX, false)}) {
    const std::uint64_t version = last_stream->version;
    forge_revision(key, revision, is_final);
    append_segments(20);
    EXPECT_GT(last_stream->version, version);
    EXPECT_EQ(resolve_name(3, "/site/live").value()->id, last_stream->id);
  }
  expect_last_segment_retained();
  EXPECT_TRUE(feed->get_status().is_safe_to_leave);
}

TEST_F(ForgedScheduleTest, CameraKeepsItsVersionAfterItsOwnRevisions) {
  const StreamId id = last_stream->id;
  for (int stall = 0; stall < 2; ++stall) {
    run_for(20s);
    append_segments(3);
  }
  EXPECT_EQ(feed->get_status().stream->revision, 2);
  EXPECT_EQ(last_stream->id, id);
}

TEST_F(ForgedScheduleTest, RevisionOfAnotherKeyDoesNotShortenTheRetention) {
  run_for(10s);
  append_segments(1);
  forge_revision(create_publisher(), 2);
  append_segments(15);
  run_for(20s);
  append_segments(1);
  expect_last_segment_retained();
}

// It is expected to fail: see tests/open_bugs.cmake.
TEST_F(ForgedScheduleTest, BacklogOfACameraThatWasOutOfRangeKeepsItsRetention) {
  run_for(1s);
  set_connected(kPublisher, false);
  forge_revision(key, 1000);
  append_segments(20);
  set_connected(kPublisher, true);
  expect_last_segment_retained();
}

// It is expected to fail: see tests/open_bugs.cmake. A thief can sign any segment that is kept.
TEST_F(ForgedScheduleTest, CutoffInAnUnreportedStallKeepsOnlyThePublishedSegments) {
  run_for(57s);
  EXPECT_LE(count_kept_segments(10s), 5);
}

}  // namespace
}  // namespace ridgecast::test
