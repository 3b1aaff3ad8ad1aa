#include <gtest/gtest.h>

#include "routing/beacon.hpp"
#include "routing/router_mesh.hpp"

namespace ridgecast::routing::test {
namespace {

class PhoneAttachmentTest : public testing::Test {
 protected:
  PhoneAttachmentTest() {
    mesh.filter_message = [this](SentMessage& message) {
      if (message.type == MessageType::beacon) beacons.push_back(message);
      return true;
    };
    phone.get_router().add_neighbor_listener(
        [this](const NeighborInfo& info) { attachments.push_back(info.id); });
    mesh.run_for(2s);
  }

  std::optional<Neighbor> find_pole() { return phone.get_router().find_pole(); }
  std::uint64_t get_replay_count() { return phone.get_counter("drop.beacon_replayed"); }
  /// Calls find_pole() as a phone that plays video does.
  void watch_for(Duration duration) {
    for (const TimePoint end = mesh.now() + duration; mesh.now() < end; mesh.run_for(100ms)) {
      find_pole();
    }
  }
  std::size_t count_attached_phones() {
    return std::ranges::count_if(
        mesh.nodes, [](RouterNode& node) { return node.get_router().find_pole().has_value(); });
  }

  RouterMesh mesh;
  RouterNode& pole = mesh.add_pole({});
  RouterNode& phone = mesh.add_phone({});
  std::vector<SentMessage> beacons;
  std::vector<NodeId> attachments;
};

TEST_F(PhoneAttachmentTest, IdlePhoneIsSilentAndAttachesAtOnce) {
  EXPECT_FALSE(phone.has_running_timer());
  EXPECT_EQ(phone.get_trust_store().find_certificate(pole.get_id()), nullptr);
  EXPECT_EQ(find_pole(), pole.to_neighbor());
  EXPECT_EQ(phone.get_router().get_neighbor_role(pole.to_neighbor()), KeyRole::pole);
  mesh.run_for(1ms);
  EXPECT_EQ(attachments, std::vector{pole.get_id()});
  EXPECT_EQ(phone.get_counter("routing.solicitations"), 0);
}

TEST_F(PhoneAttachmentTest, RetuneDoesNotWaitForDtimBeacon) {
  mesh.options.dtim_period = 205ms;
  for (int index = 0; index < 20; ++index) {
    watch_for(300ms);
    phone.get_router().on_retune(0);
    EXPECT_EQ(find_pole(), std::nullopt);
    mesh.run_for(25ms);
    EXPECT_EQ(find_pole(), pole.to_neighbor());
  }
}

TEST_F(PhoneAttachmentTest, CrowdAttachesWithFewSolicitations) {
  mesh.options.broadcast_loss = 0.4;
  for (int index = 1; index < 800; ++index) mesh.add_phone({});
  EXPECT_EQ(count_attached_phones(), 1);
  mesh.run_for(100ms);
  EXPECT_GT(count_attached_phones(), 740);
  mesh.run_for(300ms);
  EXPECT_EQ(count_attached_phones(), 800);
  EXPECT_LT(mesh.sum_counter("routing.solicitations"), 120);
}

TEST_F(PhoneAttachmentTest, PhonesConcentrateOnOnePole) {
  mesh.add_pole({10, 0});
  mesh.add_pole({20, 0});
  for (int index = 0; index < 10; ++index) {
    RouterNode& other_phone = mesh.add_phone({});
    mesh.run_for(770ms);
    EXPECT_EQ(other_phone.get_router().find_pole(), find_pole());
  }
  EXPECT_EQ(attachments.size(), 1);
}

TEST_F(PhoneAttachmentTest, SilenceReportSwitchesToAnotherPoleAtOnce) {
  watch_for(1s);
  RouterNode& other_pole = mesh.add_pole({10, 0});
  watch_for(5s);
  EXPECT_EQ(find_pole(), pole.to_neighbor());
  phone.get_router().report_silence(pole.to_neighbor());
  EXPECT_EQ(find_pole(), other_pole.to_neighbor());
  watch_for(5s);
  EXPECT_EQ(attachments, (std::vector{pole.get_id(), other_pole.get_id()}));
}

TEST_F(PhoneAttachmentTest, MovesToPoleWithClearlyMoreViewersUnlessItIsSilent) {
  pole.get_router().set_viewer_count(20);
  watch_for(1s);
  RouterNode& other_pole = mesh.add_pole({10, 0});
  other_pole.get_router().set_viewer_count(24);
  watch_for(10s);
  EXPECT_EQ(find_pole(), pole.to_neighbor());
  other_pole.get_router().set_viewer_count(40);
  watch_for(5s);
  EXPECT_EQ(find_pole(), other_pole.to_neighbor());
  phone.get_router().report_silence(other_pole.to_neighbor());
  watch_for(9s);
  EXPECT_EQ(find_pole(), pole.to_neighbor());
}

TEST_F(PhoneAttachmentTest, DetachesOutOfRangeAndStopsSolicitingWhenIdle) {
  watch_for(1s);
  phone.position = {500, 0};
  watch_for(3100ms);
  EXPECT_EQ(find_pole(), std::nullopt);
  mesh.run_for(8s);
  EXPECT_FALSE(phone.has_running_timer());
  EXPECT_LT(phone.get_counter("routing.solicitations"), 30);
}

TEST_F(PhoneAttachmentTest, LeavesRevokedPole) {
  watch_for(1s);
  phone.get_trust_store().revoke_key(pole.get_id());
  watch_for(1s);
  EXPECT_EQ(find_pole(), std::nullopt);
}

TEST_F(PhoneAttachmentTest, RejectsForgedBeacons) {
  constexpr LinkAddress kOtherAddress{99};
  pole.kill_router();
  phone.get_router().on_retune(0);
  const SentMessage genuine = beacons.back();
  const Identity publisher = mesh.add_publisher({}).get_identity();
  std::vector<SentMessage> forgeries{
      {kOtherAddress, kBroadcastAddress, MessageType::beacon, genuine.body},
      {kOtherAddress, kBroadcastAddress, MessageType::beacon,
       sign_beacon({Nonce{1}, 1, {}, 0, publisher.certificate}, kOtherAddress, publisher.key)}};
  for (std::size_t index = 0; index < genuine.body.size(); ++index) {
    forgeries.emplace_back(genuine).body[index] ^= 1;
  }
  for (const SentMessage& forgery : forgeries) {
    phone.receive_message(forgery);
    ASSERT_EQ(find_pole(), std::nullopt);
    mesh.run_for(5ms);
  }
  EXPECT_EQ(phone.get_counter("drop.beacon_invalid"), forgeries.size());
}

TEST_F(PhoneAttachmentTest, InvalidBeaconsFromManyAddressesDoNotPreventAttachment) {
  phone.get_router().on_retune(0);
  SentMessage forgery = beacons.back();
  for (std::uint64_t address = 100; address < 200; ++address) {
    forgery.sender = LinkAddress{address};
    phone.receive_message(forgery);
    find_pole();
    mesh.run_for(1ms);
  }
  EXPECT_EQ(attachments, std::vector{pole.get_id()});
}

TEST_F(PhoneAttachmentTest, ReplayDoesNotKeepDeadPole) {
  watch_for(1s);
  pole.kill_router();
  for (int index = 0; index < 10; ++index) {
    for (const SentMessage& beacon : beacons) {
      const std::uint64_t previous_count = get_replay_count();
      phone.receive_message(beacon);
      EXPECT_TRUE(get_replay_count() > previous_count || beacon.body == beacons.back().body);
    }
    watch_for(500ms);
  }
  EXPECT_EQ(find_pole(), std::nullopt);
}

TEST_F(PhoneAttachmentTest, ChallengeDefeatsReplayFromBeforeRestart) {
  mesh.run_for(20s);
  const std::vector<SentMessage> old_beacons(beacons.end() - 30, beacons.end());
  pole.start_router();
  for (std::size_t index = 0; index < old_beacons.size(); ++index) {
    const std::uint64_t expected_count = get_replay_count() + 1;
    phone.receive_message(old_beacons[index]);
    const std::uint64_t count_after_replay = get_replay_count();
    // With its jitter, the pole's next beacon can be 625 ms away.
    watch_for(700ms);
    // The phone accepts the old epoch from beacon 0, and beacon 1 causes the challenge.
    if (index < 2) continue;
    EXPECT_EQ(count_after_replay, expected_count) << "accepted old beacon " << index;
    EXPECT_EQ(get_replay_count(), expected_count) << "dropped a new beacon after " << index;
  }
  EXPECT_EQ(find_pole(), pole.to_neighbor());
}

}  // namespace
}  // namespace ridgecast::routing::test
