#include <gtest/gtest.h>

#include "sharing/phone_copies.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

constexpr Duration kFirstOfferTime = 4 * sharing::kMinOfferInterval;

/// A publisher, its three custodians and five more poles in a chain.
class NearbyCopiesTest : public testing::Test {
 protected:
  NearbyCopiesTest() {
    mesh.run_for(5s);
    mesh.publish_clip(chain[0], "/site/clip", {payloads, payloads});
    mesh.run_for(10s);
  }

  /// Returns no payloads after an error.
  std::vector<Bytes> fetch_payloads(std::size_t node, SegmentNumber number = 0,
                                    unsigned layer_count = kMaxLayerCount) {
    const auto segment =
        mesh.resolve_name(node, "/site/clip").and_then([&](const StreamPtr& stream) {
          return mesh.fetch_segment(node, {stream, number, layer_count, Purpose::transfer});
        });
    std::vector<Bytes> fetched;
    while (segment && fetched.size() < segment->layers.size())
      fetched.push_back(assemble_layer(*segment, fetched.size()));
    return fetched;
  }

  std::size_t add_linked_node(NodeRole role, std::size_t neighbor, NodeConfig config = {}) {
    const std::size_t node = mesh.add_node(role, std::move(config));
    mesh.set_link(node, neighbor);
    mesh.run_for(5s);
    return node;
  }

  /// Adds a phone that fetches segment 0 on the chain and then moves to `isolated_pole`.
  std::size_t add_carrier(double loss_ratio = 0, NodeConfig config = {}) {
    const std::size_t phone = add_linked_node(NodeRole::phone, chain[1], std::move(config));
    EXPECT_EQ(fetch_payloads(phone), payloads);
    mesh.set_link(phone, chain[1], 1);
    mesh.set_link(phone, isolated_pole, loss_ratio);
    mesh.run_for(kFirstOfferTime);
    return phone;
  }

  std::size_t count_known_phones() {
    return mesh.get_node(isolated_pole).get_transport().get_phone_copies()->get_phone_count();
  }

  TestMesh mesh;
  std::vector<Bytes> payloads = make_payloads(1);
  std::vector<std::size_t> chain = mesh.add_chain(8);
  /// It has never had a link to the chain, so it lacks the clip's record too.
  std::size_t isolated_pole = mesh.add_node(NodeRole::relay);
};

TEST_F(NearbyCopiesTest, CachesAnswerNearAndFarWhenNoCustodianRuns) {
  ASSERT_EQ(fetch_payloads(chain[4]), payloads);
  for (const std::size_t node : std::span(chain).first(4)) mesh.kill_node(node);
  mesh.run_for(15s);
  EXPECT_EQ(fetch_payloads(chain[5]), payloads);
  EXPECT_EQ(fetch_payloads(chain[8]), payloads);
}

TEST_F(NearbyCopiesTest, OnlyTheLayersThatANeighborLacksCrossThePath) {
  const std::size_t neighbor = add_linked_node(NodeRole::relay, chain[8]);
  for (const SegmentNumber number : {0, 1})
    ASSERT_EQ(fetch_payloads(neighbor, number, 3).size(), 3);
  mesh.run_for(15s);
  for (const std::size_t node : chain) mesh.get_node(node).get_transport().clear_cache();
  ASSERT_EQ(fetch_payloads(chain[8], 0), payloads);

  std::size_t neighbor_bytes = 0;
  std::size_t path_bytes = 0;
  mesh.frame_filter = [&](std::size_t sender, std::size_t receiver, Bytes& wire) {
    if (receiver == chain[8]) (sender == neighbor ? neighbor_bytes : path_bytes) += wire.size();
    return true;
  };
  EXPECT_EQ(fetch_payloads(chain[8], 1), payloads);
  const std::size_t lower_layer_bytes =
      payloads[0].size() + payloads[1].size() + payloads[2].size();
  EXPECT_GT(neighbor_bytes, lower_layer_bytes);
  EXPECT_LT(path_bytes, payloads[3].size() + lower_layer_bytes);
}

TEST_F(NearbyCopiesTest, APhoneUploadsOnceForItsCellAndThoseBeyond) {
  std::vector<std::size_t> poles{isolated_pole};
  while (poles.size() < 3) poles.push_back(add_linked_node(NodeRole::relay, poles.back()));
  add_carrier(0.1);
  ASSERT_TRUE(mesh.run_until([&] { return count_known_phones() == 1; }));
  for (const std::size_t pole : {poles[1], poles[0], poles[2]}) {
    EXPECT_EQ(fetch_payloads(add_linked_node(NodeRole::phone, pole)), payloads);
  }
  EXPECT_EQ(mesh.get_counter(isolated_pole, "sharing.uploaded_segments"), 1);
}

TEST_F(NearbyCopiesTest, ASearchFindsAPhoneThreeHopsAway) {
  std::size_t pole = isolated_pole;
  for (unsigned hop = 0; hop < 3; ++hop) pole = add_linked_node(NodeRole::relay, pole);
  add_carrier();
  EXPECT_EQ(fetch_payloads(pole), payloads);
}

TEST_F(NearbyCopiesTest, AlteredUploadsAreNeitherServedNorRequestedAgain) {
  const std::size_t forger = add_carrier();
  mesh.frame_filter = [&](std::size_t sender, std::size_t, Bytes& wire) {
    if (sender == forger && wire.size() > 1000) wire.back() ^= 1;
    return true;
  };
  EXPECT_TRUE(fetch_payloads(isolated_pole).empty());
  add_carrier();
  EXPECT_EQ(fetch_payloads(isolated_pole), payloads);
  EXPECT_EQ(mesh.get_counter(isolated_pole, "drop.upload_verification_failed"), 1);
}

TEST_F(NearbyCopiesTest, AnotherPhoneReplacesOneThatLeavesDuringAnUpload) {
  add_carrier();
  add_carrier();
  unsigned chunk_count = 0;
  mesh.frame_filter = [&](std::size_t sender, std::size_t receiver, Bytes& wire) {
    if (receiver == isolated_pole && wire.size() > 1000 && ++chunk_count == 20)
      mesh.set_link(sender, receiver, 1);
    return true;
  };
  EXPECT_EQ(fetch_payloads(isolated_pole), payloads);
  EXPECT_EQ(mesh.get_counter(isolated_pole, "sharing.failed_uploads"), 1);
  mesh.run_for(kFirstOfferTime);
  EXPECT_EQ(count_known_phones(), 1);
}

TEST_F(NearbyCopiesTest, OffersOfAbsentPhonesDoNotPreventASearchForACustodian) {
  const StreamPtr stream = mesh.resolve_name(chain[8], "/site/clip").value();
  mesh.kill_node(chain[0]);
  mesh.run_for(15s);
  sharing::CopyOffer offer;
  sharing::append_copy(offer.ranges, {stream->id, 0}, kMaxLayerCount);
  sharing::PhoneCopies& copies = *mesh.get_node(chain[8]).get_transport().get_phone_copies();
  const sharing::PhoneChannel channel{[](const sharing::Message&) {}, 1000};
  for (std::uint64_t address = 0; address < 100; ++address) {
    copies.on_message(Neighbor{0, LinkAddress{address}}, channel, encode_message(offer));
    mesh.run_for(20ms);
  }
  EXPECT_EQ(fetch_payloads(chain[8]), payloads);
  EXPECT_GT(mesh.get_counter(chain[8], "sharing.failed_uploads"), 1);
}

TEST_F(NearbyCopiesTest, AnotherPhoneIsAskedBeforeAnUnansweredReadTimesOut) {
  constexpr Duration kStep = sharing::CopyReader::kSilenceTimeout / 5;
  sharing::PhoneCopies& copies = *mesh.get_node(isolated_pole).get_transport().get_phone_copies();
  const SegmentKey key{StreamId{1}, 0};
  sharing::CopyOffer offer;
  sharing::append_copy(offer.ranges, key, 1);
  std::vector<std::pair<Neighbor, std::uint16_t>> reads;
  for (const std::uint64_t address : {1, 2}) {
    const Neighbor phone{0, LinkAddress{address}};
    const auto record_read = [&reads, phone](const sharing::Message& message) {
      if (const auto* read = std::get_if<sharing::ReadRequest>(&message))
        reads.emplace_back(phone, read->upload_id);
    };
    copies.on_message(phone, {.send_message = record_read, .chunk_size = 1, .is_reliable = true},
                      encode_message(offer));
  }
  for (const std::size_t expected_read_count : {1, 1, 2}) {
    copies.start_upload(key, 0, 1);
    ASSERT_EQ(reads.size(), expected_read_count);
    mesh.run_for(kStep);
  }
  EXPECT_NE(reads[0].first, reads[1].first);

  // The first phone answers after all. Its upload is cancelled, and does not count as failed.
  const Bytes chunk{0};
  for (const auto& [phone, upload_id] : reads)
    copies.on_message(phone, {}, encode_message(sharing::CopyChunk{upload_id, 2, 0, chunk}));
  mesh.run_for(1s);
  EXPECT_EQ(mesh.get_counter(isolated_pole, "sharing.failed_uploads"), 1);
}

TEST_F(NearbyCopiesTest, PhonesWithSharingOffOrALowBatteryOfferNothing) {
  add_carrier(0, {.sharing_kbps = 0});
  EXPECT_EQ(count_known_phones(), 0);
  mesh.get_node(add_carrier()).set_battery_level(0.1);
  EXPECT_TRUE(fetch_payloads(isolated_pole).empty());
  mesh.run_for(kFirstOfferTime);
  EXPECT_EQ(count_known_phones(), 0);
}

TEST_F(NearbyCopiesTest, ACrowdIsScheduledAtTwoOffersASecondInABoundedTable) {
  sharing::PhoneCopies& copies = *mesh.get_node(isolated_pole).get_transport().get_phone_copies();
  unsigned last_delay_s = 0;
  const sharing::PhoneChannel channel{[&](const sharing::Message& reply) {
    last_delay_s = std::get<sharing::OfferReply>(reply).next_offer_delay_s;
  }};
  for (std::uint64_t address = 0; address < 1100; ++address) {
    copies.on_message(Neighbor{0, LinkAddress{address}}, channel,
                      encode_message(sharing::CopyOffer{}));
    mesh.run_for(20ms);
  }
  EXPECT_EQ(last_delay_s, 10 + 1099 * (500 - 20) / 1000);
  EXPECT_EQ(count_known_phones(), sharing::PhoneCopies::kMaxPhoneCount);
}

}  // namespace
}  // namespace ridgecast::test
