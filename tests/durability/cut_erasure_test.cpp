#include "base/storage_codec.hpp"
#include "content/sample_site.hpp"
#include "custody/segment_keys.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

/// A clip with a retention period of 100 s is in custody.
class CutErasureTest : public SiteFixture {
 protected:
  void SetUp() override {
    build_site(3);
    const StreamDescription description{.name = parse_name("/site/source"),
                                        .layer_kbps = hand_over_clip("/site/other")->layer_kbps};
    write_clip(*get_producer(kPublisher).start_publication({description, crew, 100s}).value());
    source = wait_until_safe();
  }

  Producer& get_producer(std::size_t index) { return *get_node(index).get_producer(); }

  StreamDescription describe_cut(std::string_view uri, SegmentNumber first, SegmentNumber count) {
    return {.name = parse_name(uri),
            .version = 1,
            .layer_kbps = source->layer_kbps,
            .segment_count = count,
            .cut = {{source->id, first}}};
  }

  StreamPtr hand_over_cut(std::string_view uri, SegmentNumber first, SegmentNumber count,
                          std::optional<std::chrono::seconds> retention = {}) {
    EXPECT_TRUE(get_producer(kPublisher)
                    .start_publication({describe_cut(uri, first, count), crew, retention})
                    .value()
                    ->finish_stream(count * kSegmentDuration));
    return wait_until_safe();
  }

  void erase_stream(const StreamPtr& stream) {
    publish_record(1, sign_erasure_order({{stream->id}}, site));
    run_for(10s);
  }

  void expect_stored_segments(const std::vector<SegmentNumber>& expected_segments,
                              std::size_t first_node = kPublisher) {
    constexpr std::string_view kPrefix = "segment-index/1/";
    for (std::size_t index = first_node; index <= pole_count; ++index) {
      std::vector<SegmentNumber> segments;
      get_storage(index).scan_keys(make_storage_key(kPrefix, source->id), [&](auto key) {
        ByteReader reader(to_bytes(key.substr(kPrefix.size())));
        segments.push_back(custody::read_segment_key(reader).segment);
      });
      EXPECT_EQ(segments, expected_segments) << "node " << index;
    }
  }

  Identity crew = create_publisher();
  StreamPtr source;
};

TEST_F(CutErasureTest, DestroysTheExpiredSegmentsThatNoOtherCutCanServe) {
  const StreamPtr cut = hand_over_cut("/site/erased", 1, 3);
  hand_over_cut("/site/expired", 0, 2, 100s);
  const StreamPtr other_cut = hand_over_cut("/site/kept", 3, 2);
  run_for(120s);
  erase_stream(cut);
  expect_stored_segments({0, 3, 4});
  expect_retrievable(2, source, 0, 3, 2);
  stop_node(kPublisher);
  erase_stream(other_cut);
  restart_node(kPublisher);
  run_for(20s);
  expect_stored_segments({0});
}

TEST_F(CutErasureTest, ManyNewCutsShareTheReviewsOfTheirSource) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(
        get_producer(kPublisher)
            .start_publication({describe_cut("/site/cut" + std::to_string(index), 0, 1), crew})
            .value()
            ->finish_stream(kSegmentDuration));
    run_for(50ms);
  }
  run_for(5s);
  EXPECT_GT(get_counter(kPublisher, "custody.cut_source_reviews"), 0U);
  EXPECT_LE(get_counter(kPublisher, "custody.cut_source_reviews"), 10U);
}

TEST_F(CutErasureTest, LeavesTheSegmentsOfItsSourceUntilThoseExpire) {
  erase_stream(hand_over_cut("/site/erased", 1, 2));
  expect_stored_segments({0, 1, 2, 3, 4}, 1);
  run_for(120s);
  expect_stored_segments({0, 3, 4});
}

TEST_F(CutErasureTest, ErasingASourceSparesACutOfWhichPolesHaveOnlyTheRecord) {
  stop_node(kPublisher);
  const StreamPtr cut = sign_stream(describe_cut("/site/unlisted", 1, 2), crew).value();
  ASSERT_TRUE(get_directory(3).publish_record(cut->packet, crew.certificate->packet));
  run_for(2s);
  erase_stream(source);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  run_for(120s);
  expect_stored_segments({1, 2}, 1);
  expect_retrievable(2, source, 0, 1, 2);
  erase_stream(cut);
  expect_stored_segments({}, 1);
}

TEST_F(CutErasureTest, NodeWithNoPoleCutsOnlyWhatItStores) {
  const std::size_t editor = add_node(NodeRole::publisher);
  set_link(editor, 3, 0);
  run_for(10s);
  set_link(editor, 3, 1);
  set_connected(kPublisher, false);
  run_for(40s);
  const PublishRequest request{describe_cut("/site/cut", 1, 2), crew};
  EXPECT_EQ(get_error(get_producer(editor).start_publication(request)), ErrorCode::not_ready);
  EXPECT_TRUE(get_producer(kPublisher).start_publication(request));
}

TEST_F(CutErasureTest, RenewedSourceKeepsItsVersionForAWholePeriod) {
  run_for(70s);
  ASSERT_TRUE(get_producer(kPublisher).renew_retention(source->id, crew));
  run_for(5s);
  stop_node(kPublisher);
  run_for(85s);
  expect_retrievable(2, source);
  run_for(15s);
  EXPECT_EQ(get_error(resolve_name(2, "/site/source")), ErrorCode::withdrawn);
}

}  // namespace
}  // namespace ridgecast::test
