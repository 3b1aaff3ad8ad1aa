// Records and ages that reach the poles later than the segments or the queries that depend on them.
#include "content/sample_site.hpp"
#include "custody/inventory.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

class LateRecordTest : public SiteFixture {
 protected:
  static constexpr std::string_view kName = "/site/live/main";

  std::unique_ptr<Publication> start_stream(StreamKind kind,
                                            std::optional<std::chrono::seconds> retention = {}) {
    PublishRequest request{SampleSite::describe_clip(kName), key, retention};
    request.description.kind = kind;
    return get_node(kPublisher).get_producer()->start_publication(request).value();
  }

  StreamPtr append_segments(Publication& feed, SegmentNumber count) {
    for (SegmentNumber segment = 0; segment < count; ++segment) {
      EXPECT_TRUE(feed.append_segment(make_payloads(segment)));
      run_for(kSegmentDuration);
    }
    run_for(6s);
    return feed.get_status().stream;
  }

  StreamPtr hand_over_retained_clip(std::chrono::seconds retention) {
    write_clip(*start_stream(StreamKind::clip, retention));
    return wait_until_safe();
  }

  /// Drops the messages that carry records from `sender`.
  void block_records(std::size_t sender) {
    frame_filter = [sender](std::size_t source, std::size_t, Bytes& wire) {
      return source != sender || (!has_message(wire, MessageType::directory_push) &&
                                  !has_message(wire, MessageType::directory_records));
    };
  }

  StreamPtr find_record(std::size_t index, const Stream& stream) {
    return get_directory(index).find_stream(stream.id).value();
  }

  Identity key = create_publisher();
};

TEST_F(LateRecordTest, FeedIsNotSafeUntilPolesHaveItsFinalRevision) {
  build_site(3, 0);
  auto feed = start_stream(StreamKind::live);
  const StreamPtr stream = append_segments(*feed, 3);
  block_records(kPublisher);
  ASSERT_TRUE(feed->finish_stream(6s));
  run_for(5s);
  ASSERT_EQ(feed->get_status().fully_acknowledged_count, 3);
  EXPECT_FALSE(feed->get_status().is_safe_to_leave);
  feed.reset();
  restart_node(kPublisher);
  run_for(10s);
  EXPECT_FALSE(get_newest_status().is_safe_to_leave);
  frame_filter = {};
  wait_until_safe();
  for (std::size_t pole = 1; pole <= pole_count; ++pole) {
    restart_node(pole);
    EXPECT_EQ(
        get_directory(pole).list_history({}).at(0).versions.at(0).revisions.back().segment_count,
        3);
  }
  run_for(10s);
  EXPECT_EQ(find_record(3, *stream)->segment_count, 3);
}

TEST_F(LateRecordTest, RenewalIsNotSafeUntilPolesHaveIt) {
  build_site(3, 0);
  const StreamPtr clip = hand_over_retained_clip(1h);
  block_records(kPublisher);
  ASSERT_TRUE(get_node(kPublisher).get_producer()->renew_retention(clip->id, key));
  run_for(5s);
  EXPECT_FALSE(get_newest_status().is_safe_to_leave);
  frame_filter = {};
  wait_until_safe();
  EXPECT_EQ(find_record(3, *clip)->revision, 1);
}

TEST_F(LateRecordTest, ExpiryAtACutOffPublisherDoesNotEndALaterRenewal) {
  build_site(3, 0);
  const StreamPtr clip = hand_over_retained_clip(120s);
  run_for(35s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) stop_node(pole);
  run_for(120s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) start_node(pole);
  ASSERT_TRUE(
      run_until([&] { return get_directory(kPublisher).find_stream(clip->id).has_value(); }));
  run_for(10s);
  EXPECT_THAT(get_directory(3).list_history({}).at(0).versions.at(0).origin_ends,
              testing::IsEmpty());
  // An origin that has lost its receipts still signs this.
  const Identity& origin = *get_node(kPublisher).get_config().identity;
  ASSERT_TRUE(
      get_directory(kPublisher)
          .publish_record(
              sign_feed_end({.name = clip->name, .version = clip->version, .is_from_origin = true},
                            origin)
                  .value(),
              origin.certificate->packet));
  ASSERT_TRUE(get_node(kPublisher).get_producer()->renew_retention(clip->id, key));
  run_for(100s);
  EXPECT_TRUE(get_directory(3).find_stream(clip->id));
}

TEST_F(LateRecordTest, PoleThatKnowsAnEarlierArrivalIsUnsynchronized) {
  build_site(3, 0);
  run_for(10s);
  set_connected(3, false);
  const StreamPtr clip = sign_stream(SampleSite::describe_clip(kName), key).value();
  const auto add_record = [&](std::size_t pole) {
    ASSERT_TRUE(get_directory(pole).publish_record(clip->packet, key.certificate->packet));
  };
  add_record(3);
  run_for(60s);
  add_record(1);
  run_for(1s);
  block_records(3);
  set_connected(3, true);
  run_for(20s);
  const auto check_arrivals = [&] {
    return await_result<Inventory>([&](const Callback<Inventory>& on_done) {
             return get_node(1).get_inventory_service().start_arrival_check({key.get_id(), 60s},
                                                                            10s, on_done);
           })
        .value();
  };
  const Inventory blocked = check_arrivals();
  EXPECT_EQ(blocked.unreachable_pole_count, 0);
  EXPECT_EQ(blocked.unsynchronized_pole_count, 1);
  frame_filter = {};
  run_for(30s);
  EXPECT_EQ(check_arrivals().unsynchronized_pole_count, 0);
}

TEST_F(LateRecordTest, RefusalTellsANewPhoneThatAnExpiredVersionIsRevoked) {
  build_site(3, 0);
  const StreamPtr clip = hand_over_retained_clip(30s);
  publish_record(
      1, sign_revocation({.key_id = key.get_id(), .generation = 1, .cutoff_delay = 20s}, site));
  run_for(40s);
  const std::size_t phone = add_phone(2);
  EXPECT_EQ(get_error(resolve_name(phone, clip->versioned_name.to_uri())), ErrorCode::withdrawn);
  const std::vector<NameHistory> history = get_directory(phone).list_history({});
  ASSERT_EQ(history.size(), 1);
  EXPECT_TRUE(history[0].versions.at(0).is_after_revocation_cutoff);
}

TEST_F(LateRecordTest, PhoneLearnsFromItsPoleThatACameraIsOffline) {
  build_site(3, 0);
  const std::size_t phone = add_phone(3);
  auto feed = start_stream(StreamKind::live);
  const StreamPtr stream = append_segments(*feed, 2);
  for (const std::size_t node : {kPublisher, std::size_t{3}, phone})
    EXPECT_THAT(list_catalog(node, {}).value().offline_feeds, testing::IsEmpty()) << node;
  feed.reset();
  stop_node(kPublisher);
  run_for(60s);
  for (const std::size_t node : {std::size_t{3}, phone})
    EXPECT_THAT(list_catalog(node, {}).value().offline_feeds, testing::ElementsAre(stream->id))
        << node;
}

}  // namespace
}  // namespace ridgecast::test
