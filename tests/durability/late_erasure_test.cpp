#include "base/storage_codec.hpp"
#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

class LateErasureTest : public SiteFixture {
 protected:
  /// Each pole has room for two clips, or 12 segments.
  LateErasureTest() { build_site(3, 0.1, std::vector<std::uint64_t>(3, 1'600'000)); }

  /// Withdraws `stream` with the site key, and returns the record that would undo it.
  Result<Buffer> withdraw_reversibly(const Stream& stream) {
    const Buffer packet =
        sign_withdrawal({stream.name, stream.version, std::vector<std::uint64_t>(), true}, site)
            .value();
    publish_record(1, packet);
    run_for(2s);
    return sign_restoration({stream.name, directory::get_fingerprint(packet)}, site);
  }

  SegmentNumber count_stored_segments(std::size_t pole, const Stream& stream) {
    SegmentNumber count = 0;
    get_storage(pole).scan_keys(make_storage_key("segment-index/1/", stream.id),
                                [&](std::string_view) { ++count; });
    return count;
  }

  std::unique_ptr<Publication> start_with_retention(StreamKind kind,
                                                    std::chrono::seconds retention) {
    PublishRequest request{SampleSite::describe_clip(), create_publisher(), retention};
    request.description.kind = kind;
    return get_node(kPublisher).get_producer()->start_publication(request).value();
  }
};

TEST_F(LateErasureTest, RestorationUndoesAWithdrawalAfterARestartAndForAPhoneThatMissedIt) {
  const std::size_t phone = add_phone(2);
  const StreamPtr clip = hand_over_clip("/site/goal");
  expect_retrievable(phone, clip);
  const Result<Buffer> restoration = withdraw_reversibly(*clip);
  EXPECT_EQ(get_error(resolve_name(phone, "/site/goal")), ErrorCode::withdrawn);
  EXPECT_THAT(list_custodians(), testing::IsEmpty());
  hand_over_clip("/site/other");
  stop_node(kPublisher);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  set_link(phone, 2, 1);
  run_for(90s);

  publish_record(3, restoration);
  run_for(2s);
  set_link(phone, 2);
  run_for(5s);
  expect_retrievable(phone, clip);
  const std::uint64_t expected_bytes = get_node(1).get_custody_used_bytes();
  wipe_node(1);
  run_for(60s);
  EXPECT_EQ(get_node(1).get_custody_used_bytes(), expected_bytes);
}

TEST_F(LateErasureTest, NewVideoEvictsTheVideoThatWasWithdrawnFirst) {
  const StreamPtr first = hand_over_clip("/site/first");
  const StreamPtr second = hand_over_clip("/site/second");
  const std::array restorations{withdraw_reversibly(*first), withdraw_reversibly(*second)};
  const StreamPtr third = hand_over_clip("/site/third");
  stop_node(kPublisher);
  for (const Result<Buffer>& restoration : restorations) publish_record(1, restoration);
  run_for(20s);
  expect_retrievable(1, second);
  expect_retrievable(1, third);
  EXPECT_FALSE(fetch_segment(1, {.stream = first, .segment = 0}));
}

TEST_F(LateErasureTest, RestartKeepsTheOrderOfEviction) {
  std::array clips{hand_over_clip("/site/a"), hand_over_clip("/site/b")};
  // A restarted pole reads its ledger in the opposite order.
  std::ranges::sort(clips, std::greater(), &Stream::id);
  withdraw_reversibly(*clips[0]);
  const Result<Buffer> restoration = withdraw_reversibly(*clips[1]);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  run_for(10s);
  hand_over_clip("/site/new");
  stop_node(kPublisher);
  publish_record(1, restoration);
  run_for(20s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole)
    EXPECT_EQ(count_stored_segments(pole, *clips[1]), kClipSegmentCount) << pole;
}

TEST_F(LateErasureTest, PoleThatWasOffEvictsWhatExpiredMeanwhileBeforeALaterWithdrawal) {
  write_clip(*start_with_retention(StreamKind::clip, 60s));
  const StreamPtr expired_clip = wait_until_safe();
  const StreamPtr withdrawn_clip = hand_over_clip("/site/withdrawn");
  stop_node(3);
  run_for(100s);
  withdraw_reversibly(*withdrawn_clip);
  restart_node(3);
  EXPECT_FALSE(
      run_until([&] { return get_directory(3).find_stream(expired_clip->id).has_value(); }, 10s));
  hand_over_clip("/site/new");
  EXPECT_EQ(count_stored_segments(3, *withdrawn_clip), kClipSegmentCount);
  EXPECT_LT(count_stored_segments(3, *expired_clip), kClipSegmentCount);
}

TEST_F(LateErasureTest, CameraWhoseClockStoodStillSignsARevision) {
  const auto feed = start_with_retention(StreamKind::live, 1h);
  ASSERT_TRUE(feed->append_segment(make_payloads(0)));
  run_for(kSegmentDuration);
  const std::uint32_t revision = feed->get_status().stream->revision;
  Environment& environment = get_node(kPublisher).get_environment();
  environment.read_wall_clock = [time = environment.read_wall_clock()] { return time + 45s; };
  ASSERT_TRUE(feed->append_segment(make_payloads(1)));
  EXPECT_EQ(feed->get_status().stream->revision, revision + 1);
  EXPECT_EQ(feed->get_status().stream->next_segment, 1);
}

TEST_F(LateErasureTest, FeedOutrunsTheStoresAndKeepsItsRetentionPeriod) {
  constexpr SegmentNumber kSegmentCount = 60;
  const auto feed = start_with_retention(StreamKind::live, 12s);
  for (SegmentNumber segment = 0; segment < kSegmentCount; ++segment) {
    ASSERT_TRUE(feed->append_segment(make_payloads(segment)));
    run_for(segment == 56 ? 60s : kSegmentDuration);
  }
  run_for(2s);
  const PublicationStatus status = feed->get_status();
  EXPECT_EQ(status.error, std::nullopt);
  EXPECT_EQ(get_counter(1, "drop.segment_store_full"), 0);
  expect_retrievable(3, status.stream, 0, 57, 3);
  EXPECT_EQ(get_error(fetch_segment(3, {.stream = status.stream, .segment = 56})),
            ErrorCode::withdrawn);
}

TEST_F(LateErasureTest, ARevocationErasesTheTailOfAFeedOnlyIfItOrdersThat) {
  const auto feed = start_with_retention(StreamKind::live, 1h);
  const auto append_segments = [&](SegmentNumber first, SegmentNumber end) {
    for (SegmentNumber segment = first; segment < end; ++segment)
      EXPECT_TRUE(feed->append_segment(make_payloads(segment)));
    run_for(30s);
    return get_node(2).get_custody_used_bytes();
  };
  const std::uint64_t kept_bytes = append_segments(0, 2);
  const StreamPtr stream = feed->get_status().stream;
  const std::uint64_t total_bytes = append_segments(2, 5);
  ASSERT_GT(total_bytes, kept_bytes);
  stop_node(kPublisher);
  stop_node(3);
  for (const bool is_erasure : {false, true}) {
    const KeptRecord kept{directory::get_fingerprint(stream->packet), 2};
    publish_record(
        1, sign_revocation({stream->publisher->public_key.get_id(), 1, {kept}, is_erasure}, site));
    run_for(5s);
    EXPECT_EQ(get_node(2).get_custody_used_bytes(), is_erasure ? kept_bytes : total_bytes);
  }
  restart_node(3);
  run_for(90s);
  EXPECT_EQ(get_node(3).get_custody_used_bytes(), kept_bytes);
  expect_retrievable(3, stream, 0, 0, 2);
}

TEST_F(LateErasureTest, PolesThatWereOffOrWipedLearnTheAgeOfAClip) {
  write_clip(*start_with_retention(StreamKind::clip, 300s));
  const StreamPtr clip = wait_until_safe();
  stop_node(1);
  run_for(250s);
  restart_node(1);
  wipe_node(2);
  run_for(40s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole)
    EXPECT_TRUE(get_directory(pole).find_stream(clip->id));
  run_for(12s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) {
    EXPECT_EQ(get_error(get_directory(pole).find_stream(clip->id)), ErrorCode::withdrawn);
  }
}

}  // namespace
}  // namespace ridgecast::test
