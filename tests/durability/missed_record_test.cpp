// Nodes whose reconciliations do not finish, as when a busy backbone has no control budget left.
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

class MissedRecordTest : public SiteFixture {
 protected:
  /// Drops the pushes and the reconciliation replies for the node `index`.
  void block_records_to(std::size_t index) {
    frame_filter = [index](std::size_t, std::size_t receiver, Bytes& wire) {
      return receiver != index || (!has_message(wire, MessageType::directory_push) &&
                                   !has_message(wire, MessageType::directory_records));
    };
  }

  StreamPtr publish_clip_record(std::string_view uri) {
    const auto name = ndn::Name::parse_uri(uri).value();
    StreamPtr clip =
        sign_stream({.name = name, .version = 1, .layer_kbps = {1}, .segment_count = 1}, key)
            .value();
    EXPECT_TRUE(get_directory(1).publish_record(clip->packet, key.certificate->packet));
    run_for(5s);
    return clip;
  }

  Result<StreamPtr> resolve_name_at(std::size_t index, const ndn::Name& name) {
    std::optional<Result<StreamPtr>> outcome;
    const OperationHandle lookup = get_directory(index).resolve_name(
        name, 2s, [&](const Result<StreamPtr>& result) { outcome = result; });
    while (!outcome) run_for(10ms);
    return *outcome;
  }

  Identity key = create_publisher();
};

TEST_F(MissedRecordTest, PoleResolvesAMissedNameThroughANeighbor) {
  build_site(5, 0);
  block_records_to(4);
  const StreamPtr clip = publish_clip_record("/site/clip");
  ASSERT_FALSE(get_directory(4).is_stream_known(clip->id));
  const Result<StreamPtr> resolved = resolve_name_at(4, clip->name);
  ASSERT_TRUE(resolved);
  EXPECT_EQ((*resolved)->id, clip->id);
}

TEST_F(MissedRecordTest, SearchForACutDoesNotReviveItsReplacedSource) {
  build_site(5, 0);
  block_records_to(4);
  const StreamPtr source = publish_clip_record("/site/source");
  StreamDescription cut = *source;
  cut.name = ndn::Name::parse_uri("/site/cut").value();
  cut.cut = {.source = source->id};
  StreamDescription replacement = *source;
  ++replacement.version;
  for (const StreamDescription& description : {cut, replacement}) {
    const StreamPtr stream = sign_stream(description, key).value();
    ASSERT_TRUE(get_directory(1).publish_record(stream->packet, key.certificate->packet));
  }
  run_for(5s);
  ASSERT_TRUE(resolve_name_at(3, cut.name));
  std::ignore = resolve_name_at(4, cut.name);
  const Result<StreamPtr> resolved = resolve_name_at(4, source->name);
  EXPECT_FALSE(resolved && (*resolved)->id == source->id);
}

TEST_F(MissedRecordTest, SearchesForAnUnknownNameAreLimitedAndNotForwarded) {
  build_site(5, 0);
  publish_clip_record("/site/clip");
  std::size_t query_count = 0;
  // Routing messages carry the inventories, so no coverage check succeeds.
  frame_filter = [&](std::size_t, std::size_t, Bytes& wire) {
    query_count += has_message(wire, MessageType::name_query);
    return !has_message(wire, MessageType::routing);
  };
  const auto name = ndn::Name::parse_uri("/site/unknown").value();
  for (const TimePoint end = scheduler.now() + 10s; scheduler.now() < end;)
    EXPECT_EQ(get_error(resolve_name_at(4, name)), ErrorCode::not_ready);
  run_for(10s);
  EXPECT_GE(query_count, 1);
  EXPECT_LE(query_count, 9);
}

TEST_F(MissedRecordTest, OnlyAPublisherWithRecordsWaits30SecondsForItsReconciliation) {
  build_site(3, 0);
  publish_clip_record("/site/first");
  block_records_to(kPublisher);
  publish_clip_record("/site/second");
  restart_node(kPublisher);
  run_for(25s);
  EXPECT_FALSE(get_directory(kPublisher).is_ready());
  wipe_node(kPublisher);
  run_for(12s);
  EXPECT_TRUE(get_directory(kPublisher).is_ready());
}

}  // namespace
}  // namespace ridgecast::test
