#include <gmock/gmock.h>

#include "fleet/fleet_mesh.hpp"

namespace ridgecast::fleet {
namespace {

using telemetry::ReleaseState;

class DistributionTest : public FleetMesh {
 protected:
  void expect_staged_package() {
    ASSERT_TRUE(wait_for_state(ReleaseState::staged));
    for (Pole& pole : poles_)
      EXPECT_EQ(pole.host.staged_files[order_.newest.get_id()].package, compute_file_id(package_));
  }

  /// Flips one bit of the last chunk's content in the `block`th block of a pole's store.
  void damage_block(std::size_t index, std::size_t block) {
    MemoryStorage& storage = mesh_.get_storage(index);
    const std::string key = list_block_keys(index).at(block);
    Storage::Value packets = storage.read_value(key).value();
    Bytes packet(packets.back().begin(), packets.back().end());
    packet[packet.size() / 2] ^= 1;
    packets.back() = Buffer(packet);
    storage.write_value(key, packets);
    storage.sync_writes([](const Result<>&) {});
    mesh_.run_for(1s);
  }

  std::vector<std::string> list_block_keys(std::size_t index) {
    std::vector<std::string> keys;
    mesh_.get_storage(index).scan_prefix(
        "fleet-block/", [&](std::string_view key, const auto&) { keys.emplace_back(key); });
    return keys;
  }
};

TEST_F(DistributionTest, EachPoleFetchesEachChunkOnceAndRunsNothingNew) {
  send_release(package_, "first");
  expect_staged_package();
  mesh_.run_for(60s);
  EXPECT_EQ(mesh_.get_counter(5, "fleet.requested_chunks"), 142 + 1);
  EXPECT_THAT(list_running_releases(), testing::Each(0));
}

TEST_F(DistributionTest, AReleaseCrossesLinksThatLoseFortyPercent) {
  for (std::size_t index = 1; index < poles_.size(); ++index) mesh_.set_link(index - 1, index, 0.4);
  send_release(package_, "first");
  expect_staged_package();
}

TEST_F(DistributionTest, NoChunkIsSentWhileVideoWaitsOrLayersArePaused) {
  struct TopLayerSource final : TrafficSource {
    explicit TopLayerSource(Face& owner) : face(owner) {}
    std::optional<Priority> select_batch() override { return Priority::layer_3; }
    void send_batch(std::size_t /*max_frame_count*/) override {
      face.transmit_frame(LinkAddress{99}, {});
    }
    Face& face;
  } video(mesh_.get_node(0).get_link_layer().get_face(0));
  video.face.add_source(video);
  send_release(package_, "first");
  mesh_.run_for(2s);
  video.face.remove_source(video);
  video.face.get_pause().extend_pause(3s, mesh_.scheduler.now());
  mesh_.run_for(2s);
  EXPECT_GT(mesh_.get_counter(1, "fleet.requested_chunks"), 10);
  EXPECT_EQ(poles_[1].updater->get_report().download_percent, 0);
  expect_staged_package();
}

TEST_F(DistributionTest, AConfigurationDoesNotSendThePackageAgain) {
  send_release(package_, "first");
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::current));
  const std::uint64_t chunk_count = mesh_.get_counter(5, "fleet.requested_chunks");
  send_release({}, "second");
  expect_staged_package();
  EXPECT_EQ(mesh_.get_counter(5, "fleet.requested_chunks"), chunk_count + 1);
}

TEST_F(DistributionTest, AReplacedReleaseLeavesNothingOnDisk) {
  send_release(test::make_payloads(2, {400'000})[0], "first");
  ASSERT_TRUE(wait_for_state(ReleaseState::staged));
  send_release(package_, "second");
  expect_staged_package();
  EXPECT_EQ(list_block_keys(3).size(), 3 + 1);
  EXPECT_EQ(poles_[3].host.staged_files.size(), 1);
}

TEST_F(DistributionTest, OldAndUnsignedOrdersAreRefused) {
  send_release(package_, "first");
  const Buffer old_packet = sign_order(order_, mesh_.site);
  send_release(package_, "second");
  ASSERT_TRUE(wait_for_state(ReleaseState::staged));

  const Order forged{9, order_.newest, order_.newest};
  const Buffer signed_packet = sign_order(forged, mesh_.site);
  const std::vector<Buffer> packets{
      old_packet, ndn::encode_digest_data(*ndn::decode_data(signed_packet)),
      sign_order(forged, {mesh_.create_publisher().key, mesh_.site.certificate}),
      sign_order(forged, mesh_.create_publisher())};
  for (const Buffer& packet : packets) {
    mesh_.get_node(3).on_bytes_received({0, LinkAddress{2}}, packet);
    EXPECT_FALSE(poles_[3].distributor->submit_order(packet));
  }
  EXPECT_EQ(mesh_.get_counter(3, "drop.fleet_order_refused"), packets.size());
  EXPECT_EQ(poles_[3].distributor->get_store().get_order(), order_);
}

TEST_F(DistributionTest, ANeighbourThatAltersChunksIsReplacedByAnother) {
  mesh_.set_link(3, 5, 0.2);
  extra_filter_ = [](std::size_t sender, std::size_t /*receiver*/, Bytes& wire) {
    if (sender == 3 && wire.size() > kChunkSize) wire[wire.size() / 2] ^= 1;
    return true;
  };
  send_release(package_, "first");
  mesh_.run_for(30s);
  EXPECT_GT(mesh_.get_counter(4, "drop.fleet_bad_signature"), 0);
  EXPECT_EQ(poles_[4].distributor->get_store().get_block_count(order_.newest.package), 0);
  mesh_.set_link(2, 5);
  expect_staged_package();
}

TEST_F(DistributionTest, AFailingDiskIsReportedAndTheDownloadResumes) {
  mesh_.get_storage(5).set_failing(true);
  send_release(package_, "first");
  ASSERT_TRUE(wait_for_state(ReleaseState::refused, {5}));
  mesh_.run_for(60s);
  EXPECT_TRUE(poles_[5].host.staged_files.empty());
  mesh_.get_storage(5).set_failing(false);
  expect_staged_package();
}

TEST_F(DistributionTest, ALostBlockIsFetchedAgainForTheNextPole) {
  cut_power(5);
  send_release(package_, "first");
  ASSERT_TRUE(wait_for_state(ReleaseState::staged));
  mesh_.get_storage(4).erase_value(list_block_keys(4)[2]);
  poles_[5].has_power = true;
  expect_staged_package();
}

TEST_F(DistributionTest, ADamagedBlockIsNotStagedAndOnlyItIsFetchedAgain) {
  send_release(package_, "");
  order_switch();
  ASSERT_TRUE(wait_for_state(ReleaseState::current));
  damage_block(5, 0);
  const std::uint64_t chunk_count = mesh_.get_counter(5, "fleet.requested_chunks");
  send_release({}, "second");
  expect_staged_package();
  EXPECT_EQ(mesh_.get_counter(5, "drop.fleet_block_damaged"), 1);
  EXPECT_EQ(mesh_.get_counter(5, "fleet.requested_chunks"), chunk_count + kChunksPerBlock + 1);
}

TEST_F(DistributionTest, NeighboursWithDifferentDamagedBlocksServeNeitherAndRepairEachOther) {
  cut_power(5);
  send_release(package_, "");
  ASSERT_TRUE(wait_for_state(ReleaseState::staged));
  mesh_.set_link(2, 3, 1);
  damage_block(4, 0);
  damage_block(3, 1);
  poles_[5].has_power = true;
  expect_staged_package();
  EXPECT_EQ(mesh_.get_counter(5, "drop.fleet_bad_signature"), 0);
  EXPECT_EQ(mesh_.get_counter(4, "drop.fleet_block_damaged"), 1);
}

TEST_F(DistributionTest, AnOrderWithASequenceBeyond32BitsIsMalformed) {
  const Buffer packet = sign_order({.sequence = 1}, mesh_.site);
  ndn::Name name = make_fleet_name(*mesh_.site.certificate, kOrderKeyword);
  name.append_number(ndn::component_type::kVersion, (std::uint64_t{1} << 32) + 1);
  EXPECT_TRUE(decode_order(packet));
  EXPECT_FALSE(decode_order(
      ndn::encode_digest_data({.name = name, .content = ndn::get_data_content(packet)})));
}

}  // namespace
}  // namespace ridgecast::fleet
