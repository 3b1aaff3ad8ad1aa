#include "base/storage_codec.hpp"
#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

/// A clip has been erased, and the poles have restarted since. The order did not name the cut of
/// segments 1 and 2.
class UnlistedCutTest : public SiteFixture {
 protected:
  void SetUp() override {
    build_site(3);
    source = hand_over_clip("/site/source");
    const StreamDescription description{.name = parse_name("/site/cut"),
                                        .layer_kbps = source->layer_kbps,
                                        .segment_count = 2,
                                        .cut = {{source->id, 1}}};
    Producer& producer = *get_node(kPublisher).get_producer();
    ASSERT_TRUE(producer.start_publication({description, create_publisher()})
                    .value()
                    ->finish_stream(2 * kSegmentDuration));
    cut = wait_until_safe();
    stop_node(kPublisher);
    withdrawal =
        sign_withdrawal({source->name, source->version, std::vector<std::uint64_t>(), true}, site)
            .value();
    publish_record(1, withdrawal);
    publish_record(1, sign_erasure_order({{source->id}}, site));
    run_for(10s);
    for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
    run_for(120s);
    expect_stored_segment_count(2);
  }

  void expect_stored_segment_count(SegmentNumber expected_count) {
    for (std::size_t pole = 1; pole <= pole_count; ++pole) {
      SegmentNumber count = 0;
      get_storage(pole).scan_keys(make_storage_key("segment-index/1/", source->id),
                                  [&](std::string_view) { ++count; });
      EXPECT_EQ(count, expected_count) << "pole " << pole;
    }
  }

  StreamPtr source;
  StreamPtr cut;
  Buffer withdrawal;
};

TEST_F(UnlistedCutTest, RestorationServesItAndRepairsItsCopies) {
  const std::size_t phone = add_phone(2);
  run_for(5s);
  EXPECT_EQ(get_error(resolve_name(phone, "/site/cut")), ErrorCode::withdrawn);
  publish_record(1, sign_restoration({source->name, directory::get_fingerprint(withdrawal)}, site));
  run_for(10s);
  EXPECT_TRUE(resolve_name(phone, "/site/cut"));
  EXPECT_EQ(get_error(resolve_name(phone, "/site/source")), ErrorCode::withdrawn);
  expect_retrievable(phone, source, 0, 1, 2);
  EXPECT_EQ(get_error(fetch_segment(1, {.stream = source, .segment = 0})), ErrorCode::withdrawn);
  wipe_node(1);
  run_for(90s);
  expect_stored_segment_count(2);
}

TEST_F(UnlistedCutTest, SecondOrderErasesItsSegments) {
  publish_record(1, sign_erasure_order({{cut->id}}, site));
  run_for(10s);
  expect_stored_segment_count(0);
}

}  // namespace
}  // namespace ridgecast::test
