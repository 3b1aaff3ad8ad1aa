#include "content/sample_site.hpp"
#include "directory/records.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

using testing::IsEmpty;

class LifecycleTest : public SiteFixture {
 protected:
  LifecycleTest() { build_site(8); }

  void withdraw_stream(const Stream& stream) {
    publish_record(pole_count, sign_withdrawal({stream.name, stream.version}, site));
  }

  Result<std::unique_ptr<Publication>> start_cut(const Stream& source, SegmentNumber first,
                                                 SegmentNumber count) {
    const StreamDescription description{.name = parse_name("/site/cut"),
                                        .layer_kbps = source.layer_kbps,
                                        .segment_count = count,
                                        .cut = {{source.id, first}}};
    return get_node(pole_count)
        .get_producer()
        ->start_publication({description, create_publisher()});
  }

  StreamPtr hand_over_cut(const Stream& source, SegmentNumber first, SegmentNumber count) {
    EXPECT_TRUE(start_cut(source, first, count).value()->finish_stream(count * kSegmentDuration));
    return wait_until_safe(pole_count);
  }

  /// Checks that `pole` does not serve `stream` at any moment, and learns that it has ended.
  void expect_never_served(std::size_t pole, const Stream& stream) {
    const auto find_stream = [&] { return get_directory(pole).find_stream(stream.id); };
    EXPECT_FALSE(run_until([&] { return find_stream().has_value(); }, 10s));
    EXPECT_EQ(get_error(find_stream()), ErrorCode::withdrawn);
  }

  std::size_t count_stored_parts() {
    std::size_t count = 0;
    for (std::size_t index = 0; index <= pole_count; ++index) {
      get_storage(index).scan_prefix("segment/", [&](auto, const auto&) { ++count; });
    }
    return count;
  }
};

TEST_F(LifecycleTest, RepublishedClipReplacesTheOldVersionWhichStaysIntact) {
  const std::size_t phone = add_phone(pole_count, 0.4);
  const StreamPtr first = hand_over_clip("/site/goal");
  run_for(1s);
  EXPECT_EQ(resolve_name(phone, "/site/goal").value()->id, first->id);

  write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip), 100);
  run_for(1s);
  const StreamPtr second = resolve_name(phone, "/site/goal").value();
  EXPECT_GT(second->version, first->version);
  expect_retrievable(pole_count, second, 100);
  expect_retrievable(pole_count, first);
}

TEST_F(LifecycleTest, SpareCameraWithAnEmptyDiskAndAWrongClockTakesOver) {
  const std::size_t phone = add_phone(4);
  get_node(kPublisher).get_environment().read_wall_clock = [] { return 4'000'000'000s; };
  start_publication(kPublisher, "/site/main", StreamKind::live);
  run_for(3s);
  const StreamPtr first = resolve_name(phone, "/site/main").value();
  stop_node(kPublisher);
  StreamPtr notified_stream;
  get_directory(phone).add_stream_listener(
      [&](const StreamPtr& stream) { notified_stream = stream; });

  const std::size_t spare = add_node(NodeRole::publisher);
  set_link(spare, pole_count);
  const auto feed = start_publication(spare, "/site/main", StreamKind::live);
  ASSERT_TRUE(feed->append_segment(make_payloads(0)));
  ASSERT_TRUE(run_until([&] { return notified_stream != nullptr; }, 2s));
  EXPECT_GT(notified_stream->version, first->version);
  expect_retrievable(phone, notified_stream, 0, 0, 1);
}

TEST_F(LifecycleTest, CameraThatStartsOutOfRangeStillTakesOver) {
  const StreamPtr first = hand_over_clip("/site/goal");
  set_connected(kPublisher, false);
  wipe_node(kPublisher);
  write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip), 100);
  run_for(20s);
  set_connected(kPublisher, true);
  EXPECT_GT(wait_until_safe()->version, first->version);
}

TEST_F(LifecycleTest, WithdrawalErasesAClipAndItsCutEvenOnAPoleThatWasOff) {
  const std::size_t phone = add_phone(5);
  const StreamPtr clip = hand_over_clip("/site/goal");
  hand_over_cut(*clip, 1, 2);
  expect_retrievable(phone, clip);
  stop_node(1);
  withdraw_stream(*clip);
  run_for(2s);
  EXPECT_EQ(get_node(phone).get_transport().get_cached_layer_count({clip->id, 0}), 0);
  EXPECT_EQ(get_error(resolve_name(phone, "/site/cut")), ErrorCode::withdrawn);

  restart_node(1);
  expect_never_served(1, *clip);
  EXPECT_THAT(list_custodians(), IsEmpty());
  EXPECT_EQ(count_stored_parts(), 0);
  EXPECT_GT(hand_over_clip("/site/goal")->version, clip->version);
}

TEST_F(LifecycleTest, SlowHandshakeDoesNotLetARestartedPoleServeAWithdrawnClip) {
  const StreamPtr clip = hand_over_clip("/site/goal");
  stop_node(1);
  withdraw_stream(*clip);
  run_for(20s);
  const TimePoint blocked_until = scheduler.now() + 5s;
  frame_filter = [&](std::size_t, std::size_t receiver, Bytes& wire) {
    return receiver != 1 || scheduler.now() > blocked_until ||
           !has_message(wire, MessageType::handshake);
  };
  restart_node(1);
  expect_never_served(1, *clip);
}

TEST_F(LifecycleTest, SyncedWithdrawalSurvivesAnImmediatePowerLoss) {
  const StreamPtr clip = hand_over_clip("/site/clip");
  ASSERT_TRUE(
      run_until([&] { return get_directory(pole_count).find_stream(clip->id).has_value(); }));
  set_connected(pole_count, false);
  const auto sync_records = [&] {
    return await_result<void>(
        [&](auto on_synced) { return get_directory(pole_count).sync_records(on_synced); });
  };
  get_storage(pole_count).set_failing(true);
  withdraw_stream(*clip);
  run_for(1ms);
  get_storage(pole_count).set_failing(false);
  EXPECT_EQ(get_error(sync_records()), ErrorCode::storage_failure);
  EXPECT_TRUE(sync_records());
  stop_node(pole_count);
  restart_node(pole_count);
  EXPECT_EQ(get_error(resolve_name(pole_count, "/site/clip")), ErrorCode::withdrawn);
}

TEST_F(LifecycleTest, PausedPoleLearnsAWithdrawalBeforeItServes) {
  const StreamPtr clip = hand_over_clip("/site/goal");
  set_connected(1, false);
  withdraw_stream(*clip);
  run_for(400ms);
  ASSERT_TRUE(get_directory(1).find_stream(clip->id));
  scheduler.advance_to(scheduler.now() + 8s);
  set_connected(1, true);
  expect_never_served(1, *clip);
}

TEST_F(LifecycleTest, WithdrawalDuringHandoverEndsThePublication) {
  run_for(2s);
  const auto clip = start_publication(kPublisher, "/site/goal", StreamKind::clip);
  write_clip(*clip);
  ASSERT_TRUE(run_until([&] { return !list_custodians().empty(); }));
  withdraw_stream(*clip->get_status().stream);
  run_for(15s);
  EXPECT_EQ(clip->get_status().error.value().code, ErrorCode::withdrawn);
  EXPECT_FALSE(clip->get_status().is_safe_to_leave);
  EXPECT_EQ(count_stored_parts(), 0);
}

TEST_F(LifecycleTest, RevocationStopsServiceEverywhereButKeepsTheBytes) {
  const StreamPtr clip = hand_over_clip("/site/goal");
  const std::vector<std::size_t> custodians = list_custodians();
  stop_node(1);
  publish_record(pole_count, sign_revocation({clip->publisher->public_key.get_id()}, site));
  run_for(2s);
  restart_node(1);
  expect_never_served(1, *clip);
  EXPECT_EQ(get_error(resolve_name(add_phone(1), "/site/goal")), ErrorCode::withdrawn);
  EXPECT_EQ(list_custodians(), custodians);

  withdraw_stream(*clip);
  run_for(2s);
  EXPECT_EQ(count_stored_parts(), 0);
}

TEST_F(LifecycleTest, RevokedCustodianIsReplaced) {
  hand_over_clip("/site/goal");
  run_for(30s);
  publish_record(pole_count, sign_revocation({get_node(1).get_config().identity->get_id()}, site));
  run_for(100s);
  stop_node(1);
  EXPECT_GE(list_custodians().size(), kCustodyCopyCount);
}

TEST_F(LifecycleTest, RetentionEndsByElapsedTimeOnlyAndSparesWhatACutPins) {
  const PublishRequest request{SampleSite::describe_clip(), create_publisher(), 60s};
  write_clip(*get_node(kPublisher).get_producer()->start_publication(request).value());
  const StreamPtr source = wait_until_safe();
  hand_over_cut(*source, 1, 2);
  const std::size_t part_count = count_stored_parts();
  for (std::size_t pole = 1; pole <= pole_count; ++pole) {
    get_node(pole).get_environment().read_wall_clock = [] { return 4'000'000'000s; };
    restart_node(pole);
  }
  run_for(10s);
  publish_record(1, sign_site_time({.time = site.certificate->not_before + 48h}, site));
  run_for(2s);
  expect_retrievable(1, source);

  run_for(60s);
  EXPECT_GE(count_stored_parts(), part_count);
  EXPECT_EQ(get_error(fetch_segment(1, {.stream = source, .segment = 0})), ErrorCode::withdrawn);
  EXPECT_EQ(get_error(resolve_name(1, "/site/live/main")), ErrorCode::withdrawn);
  EXPECT_TRUE(resolve_name(1, "/site/cut"));
  expect_retrievable(1, source, 0, 1, 2);
}

TEST_F(LifecycleTest, CorrectionOfAWrongSiteTimeReconnectsThePoleThatItExpired) {
  const SiteTime now = site.certificate->not_before;
  const std::size_t pole = add_node(
      NodeRole::relay, {.identity = issue_identity(site, {.not_after = now + 48h}, random)});
  set_link(pole, pole_count);
  const StreamPtr clip = hand_over_clip("/site/goal");
  const Result<Buffer> wrong_time = sign_site_time({0, now + 100h}, site);
  EXPECT_EQ(get_error(get_directory(pole).publish_record(*wrong_time, {})),
            ErrorCode::invalid_input);
  publish_record(1, wrong_time);
  run_for(30s);
  const NodeId id = get_node(pole).get_config().identity->get_id();
  EXPECT_FALSE(get_node(pole_count).get_router().find_route(id));

  publish_record(1, sign_site_time({1, now + 1h}, site));
  run_for(30s);
  EXPECT_EQ(get_node(pole).get_trust_store().get_site_time(), now + 1h);
  expect_retrievable(pole, clip);
}

TEST_F(LifecycleTest, CutOfACutRefersToTheSourceAndMustLieWithinIt) {
  const StreamPtr clip = hand_over_clip("/site/goal");
  const StreamPtr cut = hand_over_cut(*clip, 1, 3);
  EXPECT_EQ(get_error(start_cut(*cut, 2, 2)), ErrorCode::invalid_input);
  const StreamPtr inner = hand_over_cut(*cut, 2, 1);
  EXPECT_EQ(inner->cut->source, clip->id);
  EXPECT_EQ(inner->cut->first_segment, 3);
  EXPECT_THAT(inner->cut->parents, testing::ElementsAre(cut->id));
}

}  // namespace
}  // namespace ridgecast::test
