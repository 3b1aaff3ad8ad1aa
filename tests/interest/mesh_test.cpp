#include "content/naming.hpp"
#include "directory/records.hpp"
#include "interest/test_application.hpp"

namespace ridgecast::interest {
namespace {

/// A publisher, two poles and a phone in a chain, with a consumer on the phone.
class InterestMeshTest : public testing::Test {
 protected:
  InterestMeshTest() {
    mesh.set_link(chain.back(), phone);
    mesh.run_for(8s);
  }

  /// Returns the Data that answers `interest` within a second, if any.
  std::optional<ndn::Data> fetch_data(const ndn::Interest& interest) {
    consumer.data.clear();
    consumer.send_interest(interest);
    if (!mesh.run_until([&] { return !consumer.data.empty(); }, 1s)) return std::nullopt;
    return consumer.data.front();
  }

  /// Returns true if an answer signed by `signer` crosses the mesh to the consumer.
  bool is_delivered(TestApplication& producer, std::string_view uri, const Identity& signer) {
    EXPECT_FALSE(fetch_data({parse_name(uri)}));
    EXPECT_EQ(producer.interests.at(producer.interests.size() - 1).name.to_uri(), uri);
    producer.send_bytes(sign_data({parse_name(uri)}, signer));
    producer.send_bytes(signer.certificate->packet);
    return mesh.run_until([&] { return !consumer.data.empty(); }, 1s);
  }

  test::TestMesh mesh;
  std::vector<std::size_t> chain = mesh.add_chain(2);
  std::size_t phone = mesh.add_node(NodeRole::phone);
  const Identity& publisher = *mesh.get_node(0).get_config().identity;
  TestApplication consumer{mesh.get_node(phone)};
};

TEST_F(InterestMeshTest, ClientDiscoversAndVerifiesAClipFromTheSiteKeyAlone) {
  const auto payloads = test::make_payloads(1);
  mesh.publish_clip(0, "/site/goal", {payloads});
  const ndn::Data record = fetch_data({parse_name("/site/goal/32=metadata"), true, true}).value();
  TrustStore trust(mesh.site.certificate);
  const ndn::Name key_name = ndn::Name::decode_value(record.signature.key_name.value()).value();
  ASSERT_TRUE(trust.add_certificate(fetch_data({key_name, true}).value().packet));
  const StreamPtr stream = verify_stream(record.packet, trust).value();

  const ndn::Name name = make_manifest_name(stream->versioned_name, 0);
  Segment segment{verify_manifest(*stream, fetch_data({name}).value().packet).value(),
                  {{}, {}, {}, {}}};
  std::uint32_t block_number = 0;
  std::uint32_t chunk_number = 0;
  for (const Manifest::Block& block : segment.manifest->get_layer_blocks(3)) {
    segment.layers[3].push_back(
        fetch_data({make_index_name(name, 3, block_number++)}).value().packet);
    for (unsigned packet = 1; packet < block.packet_count; ++packet) {
      segment.layers[3].push_back(
          fetch_data({make_chunk_name(name, 3, chunk_number++)}).value().packet);
    }
  }
  EXPECT_TRUE(verify_layer(*segment.manifest, 3, segment.layers[3]));
  EXPECT_EQ(assemble_layer(segment, 3), payloads[3]);

  EXPECT_FALSE(fetch_data({make_chunk_name(name, 3, chunk_number)}));
  EXPECT_FALSE(fetch_data({make_manifest_name(stream->versioned_name, 1)}));
  EXPECT_FALSE(fetch_data({parse_name("/site/missing/32=metadata"), true, true}));
  EXPECT_EQ(consumer.nacks, std::vector(3, NackReason::no_route));
}

TEST_F(InterestMeshTest, InterestForAFutureLiveSegmentWaitsWithoutANack) {
  const auto camera = mesh.start_publication(0, "/site/live", StreamKind::live);
  ASSERT_TRUE(camera->append_segment(test::make_payloads(1)));
  mesh.run_for(2s);
  const ndn::Name versioned_name = camera->get_status().stream->versioned_name;
  EXPECT_EQ(fetch_data({versioned_name, true, true}).value().name,
            make_manifest_name(versioned_name, 0));

  EXPECT_FALSE(fetch_data({make_manifest_name(versioned_name, 1)}));
  ASSERT_TRUE(camera->append_segment(test::make_payloads(2)));
  mesh.run_for(500ms);
  EXPECT_THAT(consumer.data, SizeIs(1));
  EXPECT_THAT(consumer.nacks, IsEmpty());
}

TEST_F(InterestMeshTest, CachedPacketIsServedWithNoFetchUntilItsSegmentExpires) {
  const PublishRequest request{
      {.name = parse_name("/site/live"), .kind = StreamKind::live, .layer_kbps = {1, 1, 1, 1}},
      publisher,
      20s};
  const auto camera = mesh.get_node(0).get_producer()->start_publication(request).value();
  ASSERT_TRUE(camera->append_segment(test::make_payloads(1)));
  mesh.run_for(2s);
  const ndn::Name name =
      make_chunk_name(make_manifest_name(camera->get_status().stream->versioned_name, 0), 2, 5);
  ASSERT_TRUE(fetch_data({name}));
  mesh.run_for(10s);
  consumer.data.clear();
  consumer.send_interest({name});
  ASSERT_THAT(consumer.data, SizeIs(1));
  EXPECT_EQ(consumer.data.front().name, name);
  mesh.run_for(20s);
  EXPECT_EQ(
      mesh.get_node(phone).get_transport().get_cached_layer_count(parse_packet_name(name)->key), 3);
  consumer.data.clear();
  consumer.send_interest({name});
  EXPECT_THAT(consumer.data, IsEmpty());
}

TEST_F(InterestMeshTest, EachInterestOfOneLayerGetsItsOwnAnswer) {
  const StreamPtr stream = mesh.publish_clip(0, "/site/goal", {test::make_payloads(1)});
  const ndn::Name name = make_manifest_name(stream->versioned_name, 0);
  TestApplication departing(mesh.get_node(phone));
  departing.send_interest({make_chunk_name(name, 0, 2)});
  for (const std::uint32_t chunk : {1, 9999, 0})
    consumer.send_interest({make_chunk_name(name, 0, chunk)});
  departing.close_face();
  mesh.run_for(1s);
  ASSERT_THAT(consumer.data, SizeIs(2));
  EXPECT_EQ(consumer.data[0].name, make_chunk_name(name, 0, 0));
  EXPECT_EQ(consumer.data[1].name, make_chunk_name(name, 0, 1));
  EXPECT_THAT(consumer.nacks, ElementsAre(NackReason::no_route));
}

TEST_F(InterestMeshTest, ConsecutiveReadsFetchTheSameLayersOfTheNextSegment) {
  const StreamPtr stream =
      mesh.publish_clip(0, "/site/goal", std::vector(4, test::make_payloads(1)));
  const auto read_segment = [&](SegmentNumber number) {
    const ndn::Name name = make_manifest_name(stream->versioned_name, number);
    for (const std::uint32_t chunk : {0, 1})
      EXPECT_TRUE(fetch_data({make_chunk_name(name, 1, chunk)}));
    mesh.run_for(1s);
  };
  const SegmentTransport& transport = mesh.get_node(phone).get_transport();
  read_segment(0);
  EXPECT_EQ(transport.get_cached_layer_count({stream->id, 1}), 0);
  read_segment(1);
  EXPECT_EQ(transport.get_cached_layer_count({stream->id, 2}), 2);
  EXPECT_EQ(transport.get_cached_layer_count({stream->id, 3}), 0);
}

TEST_F(InterestMeshTest, WithdrawnClipIsNoLongerServed) {
  const StreamPtr stream = mesh.publish_clip(0, "/site/goal", {test::make_payloads(1)});
  TestApplication client(mesh.get_node(1));
  const ndn::Interest interest{make_manifest_name(stream->versioned_name, 0)};
  client.send_interest(interest);
  mesh.run_for(100ms);
  const Buffer withdrawal = sign_withdrawal({stream->name, stream->version}, mesh.site).value();
  ASSERT_TRUE(mesh.get_node(1).get_directory().publish_record(withdrawal, {}));
  client.send_interest(interest);
  mesh.run_for(100ms);
  EXPECT_THAT(client.data, SizeIs(1));
  EXPECT_THAT(client.nacks, ElementsAre(NackReason::no_route));
}

TEST_F(InterestMeshTest, CutLeadsToTheRecordOfItsSource) {
  const StreamPtr source = mesh.publish_clip(0, "/site/goal", {test::make_payloads(1)});
  StreamDescription description = *source;
  description.name = parse_name("/site/cut");
  description.cut = {source->id, 0};
  const StreamPtr cut = sign_stream(description, publisher).value();
  ASSERT_TRUE(mesh.get_node(0).get_directory().publish_record(cut->packet, cut->publisher->packet));
  mesh.run_for(2s);
  EXPECT_TRUE(std::ranges::equal(
      fetch_data({make_source_name(cut->versioned_name)}).value().content, source->packet));
}

TEST_F(InterestMeshTest, OnlyCertifiedDataOfAStockProducerCrossesTheMesh) {
  TestApplication producer(mesh.get_node(0));
  EXPECT_EQ(producer.send_command("register", "/site/app", &publisher), "200 OK");
  mesh.run_for(2s);
  const Identity certified = mesh.create_publisher("/site/app");
  const Identity other_site =
      create_site_identity(parse_name("/site"), 1'700'000'000s, mesh.random);
  EXPECT_TRUE(is_delivered(producer, "/site/app/1", certified));
  EXPECT_TRUE(is_delivered(producer, "/site/app/v=1/seq=0", certified));
  EXPECT_FALSE(is_delivered(producer, "/site/app/2", mesh.create_publisher("/site/other")));
  EXPECT_FALSE(is_delivered(producer, "/site/app/3", {publisher.key, certified.certificate}));
  EXPECT_FALSE(is_delivered(producer, "/site/app/4", other_site));
}

TEST_F(InterestMeshTest, RegistrationCannotReplaceAVideoStream) {
  const StreamPtr stream = mesh.publish_clip(0, "/site/goal", {test::make_payloads(1)});
  TestApplication producer(mesh.get_node(0));
  EXPECT_THAT(producer.send_command("register", "/site/goal", &publisher),
              HasSubstr("video stream"));
  mesh.run_for(2s);
  EXPECT_EQ(mesh.resolve_name(phone, "/site/goal").value()->id, stream->id);
}

}  // namespace
}  // namespace ridgecast::interest
