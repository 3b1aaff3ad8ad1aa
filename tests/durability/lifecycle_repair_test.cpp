#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

class LifecycleRepairTest : public SiteFixture {
 protected:
  Producer& get_producer() { return *get_node(kPublisher).get_producer(); }

  std::unique_ptr<Publication> record_feed(const Identity& key, SegmentNumber segment_count) {
    PublishRequest request{SampleSite::describe_clip(), key};
    request.description.kind = StreamKind::live;
    auto feed = get_producer().start_publication(request).value();
    for (SegmentNumber segment = 0; segment < segment_count; ++segment) {
      EXPECT_TRUE(feed->append_segment(make_payloads(segment)));
      run_for(kSegmentDuration);
    }
    run_for(5s);
    return feed;
  }

  /// Publishes a cut of segments 3 and 4 with a new key.
  StreamPtr hand_over_cut(const Stream& source) {
    const StreamDescription description{.name = parse_name("/site/cut"),
                                        .layer_kbps = source.layer_kbps,
                                        .segment_count = 2,
                                        .cut = {{source.id, 3}}};
    const auto cut = get_producer().start_publication({description, create_publisher()}).value();
    EXPECT_TRUE(cut->finish_stream(2 * kSegmentDuration));
    EXPECT_TRUE(run_until([&] { return cut->get_status().is_safe_to_leave; }, 20s));
    return cut->get_status().stream;
  }

  /// A phone learns `record` from pole 1, and then moves to pole 3, which is cut off.
  void carry_record_to_cut_off_pole(const Stream& clip, const Result<Buffer>& record) {
    const std::size_t phone = add_phone(1);
    ASSERT_TRUE(resolve_name(phone, "/site/clip"));
    set_connected(3, false);
    publish_record(1, record);
    run_for(20s);
    ASSERT_TRUE(get_directory(3).find_stream(clip.id));
    set_link(phone, 1, 1);
    set_link(phone, 3);
    run_for(10s);
    resolve_name(phone, "/site/other");
    run_for(10s);
  }
};

TEST_F(LifecycleRepairTest, UnlistedCutOfAnErasedSourceIsRepairedWhileUntrusted) {
  build_site(3);
  const StreamPtr source = hand_over_clip("/site/source");
  hand_over_cut(*source);
  stop_node(kPublisher);
  const NodeId key_id = source->publisher->public_key.get_id();
  publish_record(1, sign_revocation({key_id, 1}, site));
  publish_record(1, sign_erasure_order({{source->id}}, site));
  run_for(10s);
  wipe_node(1);
  run_for(120s);
  stop_node(2);
  stop_node(3);
  publish_record(
      1, sign_revocation({key_id, 2, {{directory::get_fingerprint(source->packet)}}}, site));
  run_for(20s);
  expect_retrievable(1, source, 0, 3, 2);
}

TEST_F(LifecycleRepairTest, UnlistedCutOfAnErasedTailIsRepairedAndServedToAPhone) {
  build_site(3);
  const Identity key = create_publisher();
  const StreamPtr feed = record_feed(key, 5)->get_status().stream;
  const StreamPtr cut = hand_over_cut(*feed);
  stop_node(kPublisher);
  const directory::Fingerprint revision = directory::get_fingerprint(feed->packet);
  publish_record(1, sign_revocation({key.get_id(), 1, {{revision, 1}}, true}, site));
  run_for(10s);
  wipe_node(1);
  run_for(120s);
  stop_node(2);
  stop_node(3);
  publish_record(1, sign_revocation({key.get_id(), 2, {{revision, 5}}}, site));
  run_for(20s);
  const std::size_t phone = add_phone(1);
  ASSERT_TRUE(resolve_name(phone, "/site/cut"));
  const StreamPtr source = get_directory(phone).find_stream(feed->id).value();
  EXPECT_EQ(source->segment_count, 1);
  expect_retrievable(phone, cut, 3, 0, 2);
  EXPECT_FALSE(fetch_segment(phone, {.stream = source, .segment = 2}));
}

TEST_F(LifecycleRepairTest, PolesRaiseAFinalRevisionThatIsTooShort) {
  build_site(3);
  const Identity key = create_publisher();
  const StreamPtr feed = record_feed(key, kClipSegmentCount)->get_status().stream;
  stop_node(kPublisher);
  StreamDescription final_revision = *feed;
  ++final_revision.revision;
  final_revision.segment_count = 2;
  ASSERT_TRUE(get_directory(1).publish_record(sign_stream(final_revision, key).value()->packet,
                                              key.certificate->packet));
  run_for(2s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  run_for(20s);
  const std::size_t phone = add_phone(2);
  const StreamPtr raised = resolve_name(phone, "/site/live/main").value();
  EXPECT_EQ(raised->segment_count, kClipSegmentCount);
  expect_retrievable(phone, raised);
}

TEST_F(LifecycleRepairTest, ClipThatExpiresBeforeItsHandOverIsNeverListed) {
  build_site(3);
  set_connected(kPublisher, false);
  run_for(20s);
  write_clip(*get_producer()
                  .start_publication({SampleSite::describe_clip(), create_publisher(), 60s})
                  .value());
  run_for(70s);
  set_connected(kPublisher, true);
  run_for(20s);
  EXPECT_EQ(get_error(resolve_name(2, "/site/live/main")), ErrorCode::withdrawn);
}

TEST_F(LifecycleRepairTest, PublisherThatRanThroughAnOutageServesWhatThePolesRetain) {
  build_site(3, 0);
  write_clip(*get_producer()
                  .start_publication({SampleSite::describe_clip(), create_publisher(), 200s})
                  .value());
  const StreamPtr clip = wait_until_safe();
  run_for(40s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) stop_node(pole);
  run_for(180s);
  ASSERT_FALSE(get_directory(kPublisher).find_stream(clip->id));
  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  run_for(20s);
  ASSERT_TRUE(get_directory(3).find_stream(clip->id));
  EXPECT_TRUE(get_directory(kPublisher).find_stream(clip->id));
}

TEST_F(LifecycleRepairTest, RoamingPhoneCarriesAWithdrawalToACutOffPole) {
  build_site(3, 0);
  const StreamPtr clip = hand_over_clip("/site/clip");
  carry_record_to_cut_off_pole(*clip, sign_withdrawal({clip->name, clip->version}, site));
  EXPECT_EQ(get_error(get_directory(3).find_stream(clip->id)), ErrorCode::withdrawn);
}

TEST_F(LifecycleRepairTest, RoamingPhoneCarriesARevocationToACutOffPole) {
  build_site(3, 0);
  const StreamPtr clip = hand_over_clip("/site/clip");
  carry_record_to_cut_off_pole(*clip,
                               sign_revocation({clip->publisher->public_key.get_id(), 1}, site));
  EXPECT_EQ(get_error(get_directory(3).find_stream(clip->id)), ErrorCode::withdrawn);
}

TEST_F(LifecycleRepairTest, RoamingPhoneCarriesNoRevocationWhoseListsItLacks) {
  build_site(3, 0);
  const StreamPtr clip = hand_over_clip("/site/clip");
  carry_record_to_cut_off_pole(*clip,
                               sign_revocation({.key_id = clip->publisher->public_key.get_id(),
                                                .generation = 1,
                                                .prerequisite_count = 2},
                                               site));
  run_for(60s);
  EXPECT_TRUE(get_directory(3).find_stream(clip->id));
}

}  // namespace
}  // namespace ridgecast::test
