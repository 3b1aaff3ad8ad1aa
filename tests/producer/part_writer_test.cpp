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
    part_stream = derive_part_stream(*feed, kPartCount);
    writer = std::make_unique<PartWriter>(*publication, mesh.get_node(camera).get_transport(),
                                          publisher, kPartCount);
  }

  /// Publishes segment `number` in parts, and returns them as the camera's node serves them.
  std::vector<Segment> publish_parts(SegmentNumber number, const std::vector<Bytes>& source) {
    std::vector<Segment> parts;
    const auto part_payloads = media::split_into_parts(source, kPartCount).value();
    for (const std::vector<Bytes>& part : part_payloads) {
      EXPECT_EQ(writer->append_part(part).value(), (SegmentKey{feed->id, number}));
      const SegmentNumber part_number = get_part_number(number, parts.size(), kPartCount);
      parts.push_back(mesh.fetch_segment(camera, {part_stream, part_number}).value());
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
  StreamPtr part_stream;
  std::unique_ptr<PartWriter> writer;
};

TEST_F(PartWriterTest, APartVerifiesOnlyAsAPartOfItsFeedAndPartCount) {
  const Segment part = publish_parts(0, payloads)[1];
  const ManifestPtr manifest = verify_manifest(*part_stream, part.manifest->packet).value();
  EXPECT_EQ(manifest->key, (SegmentKey{part_stream->id, 1}));
  EXPECT_TRUE(verify_layer(*manifest, 1, part.layers.at(1)));
  EXPECT_FALSE(verify_manifest(*feed, part.manifest->packet));
  EXPECT_FALSE(verify_manifest(*derive_part_stream(*feed, 2), part.manifest->packet));
  EXPECT_FALSE(verify_manifest(*part_stream, complete_segment(0).manifest->packet));

  const Segment forged =
      package_segment(*part_stream, 1, payloads, mesh.create_publisher()).value();
  EXPECT_EQ(verify_manifest(*part_stream, forged.manifest->packet).error().code,
            ErrorCode::unauthorized);
}

TEST_F(PartWriterTest, ThePartsAndTheManifestRebuildTheLayersThatAllPartsHave) {
  for (SegmentNumber number = 0; number < 2; ++number) {
    std::vector<Segment> parts = publish_parts(number, payloads);
    const Segment whole = complete_segment(number);
    EXPECT_EQ(assemble_layer(whole, 0), payloads[0]);
    const Segment rebuilt = media::rebuild_segment(*feed, whole.manifest, parts).value();
    ASSERT_EQ(rebuilt.layers.size(), 2);
    EXPECT_TRUE(verify_layer(*whole.manifest, 1, rebuilt.layers[1]));

    parts[2].layers.pop_back();
    EXPECT_EQ(media::rebuild_segment(*feed, whole.manifest, parts).value().layers.size(), 1);
    EXPECT_FALSE(media::rebuild_segment(*feed, whole.manifest, std::span(parts).first(3)));
    std::swap(parts[1], parts[3]);
    EXPECT_FALSE(media::rebuild_segment(*feed, whole.manifest, parts));
    parts.push_back(parts.front());
    EXPECT_FALSE(media::rebuild_segment(*feed, whole.manifest, parts));
  }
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
