#include "producer/part_writer.hpp"

#include <gtest/gtest.h>

#include "content/part_stream.hpp"
#include "media/format/sample_frames.hpp"
#include "media/format/segment_parts.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast {
namespace {

class PartWriterTest : public testing::Test {
 protected:
  static constexpr unsigned kPartCount = 4;

  PartWriterTest() {
    mesh.run_for(3s);
    publication =
        mesh.get_node(camera)
            .get_producer()
            ->start_publication({.description = {.name = ndn::Name::parse_uri("/site/live").value(),
                                                 .kind = StreamKind::live,
                                                 .layer_kbps = {300, 450}},
                                 .publisher = publisher})
            .value();
    mesh.run_until([&] { return publication->get_status().stream != nullptr; });
    feed = publication->get_status().stream;
    writer = std::make_unique<PartWriter>(*publication, mesh.get_node(camera).get_transport(),
                                          publisher, kPartCount);
  }

  /// Publishes segment `number` in parts, and returns them as the camera's node serves them.
  std::vector<Segment> publish_parts(SegmentNumber number, const std::vector<Bytes>& source) {
    std::vector<Segment> parts;
    const OperationHandle fetch = mesh.get_node(camera).get_transport().fetch_segment(
        {.stream = feed,
         .segment = number,
         .on_parts =
             [&](std::vector<ReceivedPart> received) {
               parts.clear();
               for (ReceivedPart& part : received) parts.push_back(std::move(part.segment));
             }},
        [](const Result<Segment>&) {});
    const auto part_payloads = media::split_into_parts(source, kPartCount).value();
    for (const std::vector<Bytes>& part : part_payloads) {
      EXPECT_EQ(writer->append_part(part).value(), (SegmentKey{feed->id, number}));
      mesh.run_for(10ms);
    }
    return parts;
  }

  Segment complete_segment(SegmentNumber number) {
    EXPECT_TRUE(publication->append_segment(writer->take_segment_payloads().value()));
    return mesh.fetch_segment(camera, {feed, number}).value();
  }

  test::TestMesh mesh;
  std::size_t camera = mesh.add_chain(1).front();
  Identity publisher = mesh.create_publisher();
  std::vector<Bytes> payloads = media::build_thinnable_payloads();
  std::unique_ptr<Publication> publication;
  StreamPtr feed;
  std::unique_ptr<PartWriter> writer;
};

TEST_F(PartWriterTest, APartVerifiesOnlyAsThatPartOfItsFeedAndPartCount) {
  const Segment part = publish_parts(0, payloads)[1];
  const PartId id{0, 1, kPartCount};
  const ManifestPtr manifest = verify_part_manifest(*feed, id, part.manifest->packet).value();
  EXPECT_EQ(manifest->key, (SegmentKey{feed->id, id.encode_number()}));
  EXPECT_TRUE(verify_layer(*manifest, 1, part.layers.at(1)));
  EXPECT_FALSE(verify_manifest(*feed, part.manifest->packet));
  EXPECT_FALSE(verify_part_manifest(*feed, {0, 1, 2}, part.manifest->packet));
  EXPECT_FALSE(verify_part_manifest(*feed, {0, 2, kPartCount}, part.manifest->packet));
  EXPECT_FALSE(
      verify_part_manifest(*feed, {0, 0, kPartCount}, complete_segment(0).manifest->packet));

  const Segment forged = package_part(*feed, id, payloads, mesh.create_publisher()).value();
  EXPECT_EQ(verify_part_manifest(*feed, id, forged.manifest->packet).error().code,
            ErrorCode::unauthorized);
}

TEST_F(PartWriterTest, ThePartsAndTheManifestRebuildTheLayersThatAllPartsHave) {
  for (SegmentNumber number = 0; number < 2; ++number) {
    std::vector<Segment> parts = publish_parts(number, payloads);
    const Segment whole = complete_segment(number);
    EXPECT_EQ(assemble_layer(whole, 0), payloads[0]);
    const auto rebuild = [&](unsigned layer, std::span<const Segment> source) {
      return media::rebuild_layer_from_parts(*feed, *whole.manifest, layer, source);
    };
    EXPECT_TRUE(verify_layer(*whole.manifest, 1, rebuild(1, parts).value()));

    parts[2].layers.pop_back();
    EXPECT_TRUE(rebuild(0, parts));
    EXPECT_FALSE(rebuild(1, parts));
    EXPECT_FALSE(rebuild(0, std::span(parts).first(3)));
    std::swap(parts[1], parts[3]);
    EXPECT_FALSE(rebuild(0, parts));
    parts.push_back(parts.front());
    EXPECT_FALSE(rebuild(0, parts));
  }
}

TEST_F(PartWriterTest, DoesNotSignTheShortPartAtTheEndOfAFeed) {
  const Bytes layer = media::encode_layer_payload({{media::build_key_frame()}});
  EXPECT_FALSE(writer->append_part({layer, layer}).value());
  EXPECT_EQ(assemble_layer(complete_segment(0), 0), layer);
}

TEST_F(PartWriterTest, SignsNoPartOfASegmentNumberWhoseEarlierPartsWereAbandoned) {
  const auto parts = media::split_into_parts(payloads, kPartCount).value();
  ASSERT_TRUE(writer->append_part(parts[1]).value());
  ASSERT_TRUE(writer->take_segment_payloads());
  for (const std::vector<Bytes>& part : parts) EXPECT_FALSE(writer->append_part(part).value());
  EXPECT_EQ(assemble_layer(complete_segment(0), 0), payloads[0]);
  publish_parts(1, payloads);
}

TEST_F(PartWriterTest, RefusesAWrongLayerCountAndASurplusPart) {
  EXPECT_FALSE(writer->append_part({payloads[0]}));
  publish_parts(0, payloads);
  EXPECT_FALSE(writer->append_part(payloads));
}

}  // namespace
}  // namespace ridgecast
