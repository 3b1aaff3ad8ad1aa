#include "content/sample_site.hpp"
#include "directory/messages.hpp"
#include "directory/records.hpp"
#include "durability/site_fixture.hpp"
#include "link/link_layer.hpp"
#include "link/messages.hpp"

namespace ridgecast::test {
namespace {

class ResolutionTest : public SiteFixture {
 protected:
  /// Publishes the record of `/site/<number>`, with no video.
  StreamPtr publish_clip_record(std::size_t index, int number, std::uint64_t version = 1) {
    StreamDescription description = SampleSite::describe_clip("/site/" + std::to_string(number));
    description.version = version;
    description.published_at = std::chrono::seconds(number);
    StreamPtr stream = sign_stream(description, crew).value();
    EXPECT_TRUE(get_directory(index).publish_record(stream->packet, crew.certificate->packet));
    return stream;
  }

  void publish_clip_records(std::size_t index, int count) {
    for (int number = 0; number < count; ++number) publish_clip_record(index, number);
  }

  std::size_t count_names(std::size_t index) {
    return list_catalog(index, {.limit = 1}).value().total_count;
  }

  Identity crew = create_publisher();
  std::size_t message_count = 0;
};

TEST_F(ResolutionTest, SiteThatStartsAtOnceIsReadyInTwoSecondsAndALonePoleInFour) {
  const TimePoint start = scheduler.now();
  build_site(10, 0);
  EXPECT_LE(scheduler.now() - start, 2s);
  set_connected(1, false);
  restart_node(1);
  EXPECT_TRUE(wait_until_ready(4s));
}

TEST_F(ResolutionTest, RecordCrossesTwentyLossyHopsInOneSecond) {
  build_site(40, 0.2);
  run_for(10s);
  const StreamId id = publish_clip_record(kPublisher, 0)->id;
  EXPECT_TRUE(run_until([&] { return get_directory(pole_count).find_stream(id).has_value(); }, 1s));
}

TEST_F(ResolutionTest, RecordCrossesHopsOnWhichNoBroadcastArrives) {
  build_site(4, 0);
  run_for(10s);
  drops_broadcasts = true;
  const StreamId id = publish_clip_record(kPublisher, 0)->id;
  EXPECT_TRUE(run_until([&] { return get_directory(pole_count).find_stream(id).has_value(); }, 1s));
}

TEST_F(ResolutionTest, NamesInQuickSuccessionShareFramesButANewVersionDoesNotWait) {
  constexpr int kNameCount = 400;
  build_site(1, 0);
  run_for(10s);
  count_messages(MessageType::directory_push, message_count);
  for (int number = 0; number < kNameCount; ++number) {
    publish_clip_record(kPublisher, number);
    run_for(25ms);
  }
  const StreamId replacement = publish_clip_record(kPublisher, 0, 2)->id;
  run_for(300ms);
  EXPECT_TRUE(get_directory(1).find_stream(replacement));
  run_for(2s);
  EXPECT_EQ(count_names(1), kNameCount);
  // Both nodes repeat their frames, because neither has another neighbour.
  EXPECT_LT(message_count, kNameCount);
}

TEST_F(ResolutionTest, MissedPushIsRepairedWithoutDescendingTheHashTree) {
  build_site(1, 0);
  publish_clip_records(kPublisher, 1000);
  run_for(30s);
  frame_filter = [&](std::size_t, std::size_t, Bytes& wire) {
    if (has_message(wire, MessageType::directory_request)) ++message_count;
    return !has_message(wire, MessageType::directory_push);
  };
  for (int number = 1000; number < 1010; ++number) publish_clip_record(kPublisher, number);
  run_for(1s);
  EXPECT_EQ(count_names(1), 1010);
  EXPECT_THAT(message_count, testing::AllOf(testing::Ge(2), testing::Le(4)));
}

TEST_F(ResolutionTest, MissedWithdrawalArrivesDuringAnImport) {
  build_site(3, 0);
  for (const std::uint64_t version : {1, 2}) publish_clip_record(kPublisher, 0, version);
  const StreamPtr clip = publish_clip_record(kPublisher, 0, 3);
  run_for(10s);
  ASSERT_TRUE(get_directory(pole_count).find_stream(clip->id));
  for (int number = 1; number <= 30; ++number) {
    publish_clip_record(kPublisher, number);
    run_for(1s);
    if (number == 3) {
      frame_filter = [&](std::size_t, std::size_t receiver, Bytes&) {
        return receiver != pole_count;
      };
      publish_record(1, sign_withdrawal({clip->name, clip->version}, site));
      run_for(600ms);
      frame_filter = nullptr;
      ASSERT_TRUE(get_directory(pole_count).find_stream(clip->id));
    }
  }
  EXPECT_EQ(get_error(get_directory(pole_count).find_stream(clip->id)), ErrorCode::withdrawn);
}

TEST_F(ResolutionTest, BothSidesOfAPartitionMergeAndThenStopReconciling) {
  build_site(6);
  set_connected(pole_count, false);
  publish_clip_records(1, 300);
  publish_clip_record(pole_count, 1000);
  publish_clip_record(pole_count, 7, 2);
  run_for(30s);
  set_connected(pole_count, true);
  run_for(20s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) {
    EXPECT_EQ(count_names(pole), 301);
    EXPECT_EQ(resolve_name(pole, "/site/7").value()->version, 2);
  }
  count_messages(MessageType::directory_request, message_count);
  run_for(60s);
  EXPECT_EQ(message_count, 0);
}

TEST_F(ResolutionTest, EmptyPoleServesSingleNamesWhileItCatchesUp) {
  build_site(2, 0);
  stop_node(kPublisher);
  stop_node(2);
  publish_clip_records(1, 3000);
  wipe_node(2);
  const StreamPtr stream = resolve_name(add_phone(2), "/site/1234").value();
  EXPECT_FALSE(get_directory(2).is_ready());
  EXPECT_TRUE(get_directory(2).find_stream(stream->id));
  EXPECT_TRUE(wait_until_ready(6s));
  EXPECT_EQ(count_names(2), 3000);
}

TEST_F(ResolutionTest, EmptyPoleBehindOtherEmptyPolesIsNotReadyEarly) {
  build_site(5, 0);
  stop_node(kPublisher);
  publish_clip_records(1, 2500);
  for (std::size_t pole = 2; pole <= pole_count; ++pole) wipe_node(pole);
  ASSERT_TRUE(run_until([&] { return get_directory(pole_count).is_ready(); }));
  EXPECT_EQ(count_names(pole_count), 2500);
}

TEST_F(ResolutionTest, PoleWipedDuringAPartitionAnswersNotReady) {
  build_site(2, 0);
  publish_clip_records(1, 1);
  run_for(40s);
  stop_node(kPublisher);
  stop_node(1);
  wipe_node(2);
  run_for(20s);
  const std::size_t phone = add_phone(2);
  EXPECT_EQ(get_error(resolve_name(2, "/site/0")), ErrorCode::not_ready);
  EXPECT_EQ(get_error(resolve_name(phone, "/site/0")), ErrorCode::not_ready);

  const Identity crew = create_publisher();
  const StreamPtr offered = sign_stream({.name = ndn::Name::parse_uri("/site/offered").value(),
                                         .version = 1,
                                         .kind = StreamKind::live,
                                         .layer_kbps = {1, 1, 1, 1}},
                                        crew)
                                .value();
  ASSERT_TRUE(get_directory(2).publish_offered_record(offered->packet, crew.certificate->packet));
  EXPECT_EQ(get_error(resolve_name(2, "/site/0")), ErrorCode::not_ready);
  run_for(1s);
  restart_node(2);
  run_for(20s);
  EXPECT_TRUE(resolve_name(2, "/site/offered"));
  EXPECT_EQ(get_error(resolve_name(2, "/site/0")), ErrorCode::not_ready);

  restart_node(1);
  run_for(10s);
  EXPECT_TRUE(resolve_name(phone, "/site/0"));
  EXPECT_EQ(get_error(resolve_name(phone, "/site/missing")), ErrorCode::not_found);
}

TEST_F(ResolutionTest, SinglePoleAnswersNotFoundAfterItsFirstPublication) {
  build_site(1, 0);
  stop_node(kPublisher);
  wipe_node(1);
  run_for(5s);
  ASSERT_TRUE(get_directory(1).is_ready());
  publish_clip_records(1, 1);
  const std::size_t phone = add_phone(1);
  EXPECT_TRUE(resolve_name(phone, "/site/0"));
  EXPECT_EQ(get_error(resolve_name(phone, "/site/missing")), ErrorCode::not_found);
}

TEST_F(ResolutionTest, PhoneListsACatalogLargerThanItsOwnIndex) {
  build_site(2, 0);
  publish_clip_records(1, 1000);
  const CatalogPage page = list_catalog(add_phone(1), {.offset = 10, .limit = 900}).value();
  EXPECT_EQ(page.total_count, 1000);
  ASSERT_EQ(page.streams.size(), 900);
  for (std::size_t index = 0; index < page.streams.size(); ++index) {
    EXPECT_EQ(page.streams[index]->published_at.count(), 989 - index);
  }
}

TEST_F(ResolutionTest, MissingNameIsRefusedQuickly) {
  build_site(2, 0);
  const std::size_t phone = add_phone(1);
  const TimePoint start = scheduler.now();
  EXPECT_EQ(get_error(resolve_name(phone, "/site/missing")), ErrorCode::not_found);
  EXPECT_EQ(get_error(resolve_name(phone, "/" + std::string(5000, 'a'))), ErrorCode::not_found);
  EXPECT_LT(scheduler.now() - start, 200ms);

  set_connected(1, false);
  run_for(30s);
  EXPECT_EQ(get_error(resolve_name(phone, "/site/missing")), ErrorCode::not_found);
}

TEST_F(ResolutionTest, PhoneWithNoPoleResolvesThroughFewOfItsManyNeighbors) {
  build_site(2, 0);
  publish_clip_record(1, 0);
  std::vector<std::size_t> crowd{add_node(NodeRole::phone)};
  while (crowd.size() <= 50) {
    const std::size_t phone = add_phone(1);
    for (const std::size_t other : crowd) set_link(phone, other);
    crowd.push_back(phone);
    ASSERT_TRUE(resolve_name(phone, "/site/0"));
  }
  publish_clip_record(1, 1);
  count_messages(MessageType::name_reply, message_count);
  EXPECT_TRUE(resolve_name(crowd[0], "/site/1"));
  run_for(1s);
  EXPECT_LE(message_count / crowd.size(), 8);
}

TEST_F(ResolutionTest, PhonesAnswerFromTheirRecordsWhenThePoleIsGoneOrEmpty) {
  build_site(1, 0);
  stop_node(kPublisher);
  publish_clip_record(1, 0);
  const std::size_t holder = add_phone(1);
  ASSERT_TRUE(resolve_name(holder, "/site/0"));
  stop_node(1);
  run_for(10s);
  EXPECT_TRUE(resolve_name(add_phone(holder), "/site/0"));

  wipe_node(1);
  run_for(5s);
  const std::size_t requester = add_phone(holder);
  set_link(requester, 1);
  EXPECT_TRUE(resolve_name(requester, "/site/0"));
}

TEST_F(ResolutionTest, PhoneWithSharingOffAnswersNobody) {
  build_site(1, 0);
  publish_clip_record(1, 0);
  const std::size_t holder = add_node(NodeRole::phone, {.sharing_kbps = 0});
  set_link(holder, 1);
  ASSERT_TRUE(resolve_name(holder, "/site/0"));
  EXPECT_EQ(get_error(resolve_name(add_phone(holder), "/site/0")), ErrorCode::timeout);
}

TEST_F(ResolutionTest, FloodFromAPoleDrawsFewReplies) {
  constexpr std::uint32_t kRequestCount = 1000;
  build_site(2, 0);
  stop_node(kPublisher);
  run_for(10s);
  frame_filter = [&](std::size_t sender, std::size_t, Bytes& wire) {
    if (sender == 2 && has_message(wire, MessageType::credential)) ++message_count;
    return true;
  };
  const Neighbor target = get_node(1).get_router().list_neighbors().at(0).neighbor;
  LinkLayer& link = get_node(1).get_link_layer();
  for (std::uint32_t index = 1; index <= kRequestCount; ++index) {
    const directory::QueryRequest query{.nonce = index, .query = StreamId{index}};
    link.send_message(target, MessageType::name_query, directory::encode_message(query));
    link.send_message(target, MessageType::block_request,
                      encode_block_request(
                          {.key = {StreamId{index}}, .playback_layer_count = 1, .lifetime = 1s}));
    run_for(20ms);
  }
  EXPECT_THAT(message_count, testing::AllOf(testing::Gt(0), testing::Lt(kRequestCount / 3)));
}

TEST_F(ResolutionTest, FloodOfMissingNamesIsThrottledAndHarmsNoOtherPhone) {
  build_site(2, 0);
  publish_clip_record(1, 0);
  const std::size_t flooder = add_phone(1);
  count_messages(MessageType::name_query, message_count);
  for (int index = 0; index < 1000; ++index) {
    EXPECT_FALSE(resolve_name(flooder, "/site/missing/" + std::to_string(index)));
    run_for(10ms);
  }
  EXPECT_LT(message_count, 150);
  EXPECT_TRUE(resolve_name(add_phone(1), "/site/0"));
}

}  // namespace
}  // namespace ridgecast::test
