#include <gtest/gtest.h>

#include "routing/neighbor_table.hpp"
#include "routing/router_mesh.hpp"
#include "routing/tuning.hpp"

namespace ridgecast::routing::test {
namespace {

/// Two adjacent poles. Everything that `peer` sends is recorded.
class NeighborTest : public testing::Test {
 protected:
  NeighborTest() {
    mesh.filter_message = [this](SentMessage& message) {
      if (message.sender == peer.get_address()) recorded.push_back(message);
      return true;
    };
    register_listeners();
    peer.get_router().set_airtime_report(0, {1, 2, 3}, false);
    mesh.run_for(2s);
  }

  void register_listeners() {
    pole.get_router().add_neighbor_listener([this](const NeighborInfo&) { ++appearance_count; });
    pole.get_router().set_airtime_report_handler(
        [this](Neighbor, ByteSpan report) { reports.emplace_back(report.begin(), report.end()); });
  }
  std::size_t count_neighbors() { return pole.get_router().list_neighbors().size(); }

  RouterMesh mesh;
  RouterNode& pole = mesh.add_pole({0, 0});
  RouterNode& peer = mesh.add_pole({50, 0});
  std::vector<SentMessage> recorded;
  std::vector<Bytes> reports;
  int appearance_count = 0;
};

TEST_F(NeighborTest, AuthenticatesWithoutConfiguration) {
  RouterNode& publisher = mesh.add_publisher({0, 20});
  RouterNode& phone = mesh.add_phone({0, 10});
  phone.get_router().find_pole();
  mesh.run_for(100ms);
  EXPECT_EQ(pole.get_router().get_neighbor_role(peer.to_neighbor()), KeyRole::pole);
  EXPECT_EQ(pole.get_router().get_neighbor_role(publisher.to_neighbor()), KeyRole::publisher);
  EXPECT_EQ(pole.get_router().get_neighbor_role(phone.to_neighbor()), std::nullopt);
  EXPECT_EQ(appearance_count, 2);
  ASSERT_FALSE(reports.empty());
  EXPECT_EQ(reports.back(), (Bytes{1, 2, 3}));
}

TEST_F(NeighborTest, RejectsPoleOfAnotherSiteWithBackoff) {
  RouterMesh other_site({.seed = 2});
  mesh.add_node({-60, 0}, other_site.add_pole({}).get_identity());
  mesh.run_for(60s);
  EXPECT_EQ(count_neighbors(), 1);
  EXPECT_GT(pole.get_counter("drop.handshake_certificate"), 0);
  EXPECT_LT(pole.get_counter("drop.handshake_certificate"), 60);
}

TEST_F(NeighborTest, RejectsCertificateWithoutItsPrivateKey) {
  const Identity victim = issue_identity(mesh.site, {KeyRole::pole, {}, "victim"}, mesh.random);
  mesh.add_node({-60, 0}, Identity{PrivateKey::generate_key(mesh.random), victim.certificate});
  mesh.run_for(5s);
  EXPECT_EQ(count_neighbors(), 1);
  EXPECT_GT(pole.get_counter("drop.handshake_unauthenticated"), 0);
}

TEST_F(NeighborTest, IgnoresReplayWithinSession) {
  reports.clear();
  for (const SentMessage& message : recorded) pole.receive_message(message);
  EXPECT_TRUE(reports.empty());
  EXPECT_GT(pole.get_counter("drop.routing_duplicate"), 0);
  mesh.run_for(2s);
  EXPECT_FALSE(reports.empty());
  EXPECT_EQ(appearance_count, 1);
}

TEST_F(NeighborTest, IgnoresReplayAfterRestart) {
  peer.kill_router();
  pole.start_router();
  register_listeners();
  reports.clear();
  for (const SentMessage& message : recorded) pole.receive_message(message);
  EXPECT_EQ(count_neighbors(), 0);
  EXPECT_TRUE(reports.empty());
}

TEST_F(NeighborTest, RejectsHandshakeRelayedThroughAnotherAddress) {
  constexpr LinkAddress kRelayAddress{99};
  peer.kill_router();
  RouterNode& distant = mesh.add_pole({1000, 0});
  mesh.filter_message = [&](SentMessage& message) {
    RouterNode& receiver = message.sender == pole.get_address() ? distant : pole;
    message.sender = kRelayAddress;
    receiver.receive_message(message);
    return false;
  };
  mesh.run_for(5s);
  EXPECT_EQ(pole.get_router().get_neighbor_role({0, kRelayAddress}), std::nullopt);
  EXPECT_GT(pole.get_counter("drop.handshake_unauthenticated"), 0);
}

TEST_F(NeighborTest, CorruptionNeverAltersReportsOrRoutes) {
  mesh.filter_message = [&](SentMessage& message) {
    if (mesh.random.draw_fraction() < 0.2) {
      message.body[mesh.random.draw_index(message.body.size())] ^= 1 + mesh.random.draw_index(255);
    }
    return true;
  };
  mesh.run_for(300s);
  EXPECT_GT(reports.size(), 400);
  EXPECT_EQ(std::ranges::count(reports, Bytes{1, 2, 3}), reports.size());
  EXPECT_EQ(appearance_count, 1);
  EXPECT_TRUE(mesh.has_converged());
}

TEST_F(NeighborTest, DownNeighborIsLossyOnlyWhileItIsNotHeard) {
  mesh.filter_message = [](const SentMessage& message) {
    return message.destination == kBroadcastAddress;
  };
  pole.get_router().report_silence(peer.to_neighbor());
  mesh.run_for(3s);
  ASSERT_EQ(count_neighbors(), 0);
  EXPECT_FALSE(pole.lossy_flags.at(peer.to_neighbor()));
  peer.kill_router();
  mesh.run_for(3s);
  EXPECT_TRUE(pole.lossy_flags.at(peer.to_neighbor()));
}

TEST_F(NeighborTest, ReportsRestartedNeighbor) {
  peer.start_router();
  mesh.run_for(200ms);
  EXPECT_EQ(appearance_count, 2);
  EXPECT_TRUE(mesh.has_converged());
}

TEST_F(NeighborTest, RevocationEndsAdjacency) {
  pole.get_trust_store().revoke_key(peer.get_id());
  mesh.run_for(1100ms);
  EXPECT_EQ(pole.get_router().get_neighbor_role(peer.to_neighbor()), std::nullopt);
  mesh.run_for(30s);
  EXPECT_EQ(appearance_count, 1);
  EXPECT_TRUE(pole.get_router().list_routes().empty());
}

TEST_F(NeighborTest, KeepsNeighborWhenEveryBroadcastIsLost) {
  mesh.options.broadcast_loss = 1;
  reports.clear();
  mesh.run_for(60s);
  EXPECT_EQ(mesh.sum_counter("routing.neighbors_lost"), 0);
  EXPECT_GT(reports.size(), 20);
}

TEST_F(NeighborTest, FalseSilenceReportKeepsNeighbor) {
  pole.get_router().report_silence(peer.to_neighbor());
  mesh.run_for(2s);
  EXPECT_EQ(pole.get_counter("routing.probes"), 1);
  EXPECT_EQ(count_neighbors(), 1);
}

TEST_F(NeighborTest, AnsweredRequestCausesNoProbe) {
  pole.get_router().expect_reply(peer.to_neighbor());
  pole.get_router().report_reply(peer.to_neighbor());
  mesh.run_for(2s);
  EXPECT_EQ(pole.get_counter("routing.probes"), 0);
}

TEST_F(NeighborTest, OneUnansweredRequestRevealsAllDeadPolesToAllTheirNeighbors) {
  RouterNode& other_peer = mesh.add_pole({50, 10});
  RouterNode& near_pole = mesh.add_pole({50, 60});
  RouterNode& far_pole = mesh.add_pole({110, 20});
  mesh.run_for(5s);
  peer.kill_router();
  other_peer.kill_router();
  mesh.run_for(500ms);
  pole.get_router().expect_reply(peer.to_neighbor());
  // Missed hellos would start the first probe only after this time.
  mesh.run_for(900ms);
  for (const RouterNode* node : {&pole, &near_pole, &far_pole})
    EXPECT_EQ(node->get_counter("routing.suspicions"), 2);
}

TEST_F(NeighborTest, SuspicionNotifiesTheSuccessorListener) {
  int call_count = 0;
  pole.get_router().set_successor_listener([&] { ++call_count; });
  peer.kill_router();
  pole.get_router().expect_reply(peer.to_neighbor());
  mesh.run_for(400ms);
  EXPECT_EQ(call_count, 1);
}

TEST_F(NeighborTest, OneWayLinkStaysDownUntilItHeals) {
  bool is_broken = true;
  mesh.filter_message = [&](SentMessage& message) {
    return !is_broken || message.sender != pole.get_address();
  };
  pole.get_router().report_silence(peer.to_neighbor());
  mesh.run_for(10s);
  EXPECT_EQ(count_neighbors(), 0);
  EXPECT_EQ(appearance_count, 1);
  is_broken = false;
  EXPECT_TRUE(mesh.run_until([&] { return mesh.has_converged(); }, 1500ms));
}

TEST_F(NeighborTest, SpoofedAddressesCauseBoundedRepliesAndDoNotBlockNewPole) {
  std::size_t reply_count = 0;
  mesh.filter_message = [&](SentMessage& message) {
    reply_count += message.type == MessageType::handshake;
    return true;
  };
  mesh.add_pole({-60, 0});
  for (std::uint64_t address = 100; address < 20'100; ++address) {
    pole.receive_message(
        {LinkAddress{address}, kBroadcastAddress, MessageType::routing, {1, 1, 0}});
    mesh.run_for(100us);
  }
  EXPECT_LT(reply_count, 350);
  EXPECT_EQ(count_neighbors(), 2);
}

TEST(NeighborTableTest, CapsPolesAndStillAdmitsPublisher) {
  RouterMesh mesh;
  for (std::size_t index = 0; index < NeighborTable::kMaxPoleCount + 6; ++index) mesh.add_pole({});
  mesh.run_for(2s);
  for (RouterNode& node : mesh.nodes) {
    EXPECT_LE(node.get_router().list_neighbors().size(), NeighborTable::kMaxPoleCount);
  }
  EXPECT_GT(mesh.sum_counter("drop.neighbor_table_full"), 0);
  RouterNode& publisher = mesh.add_publisher({});
  mesh.run_for(6s);
  EXPECT_TRUE(mesh.is_reachable_everywhere(publisher));
}

TEST(TunnelTest, AuthenticatesOverSlowPointToPointLink) {
  RouterMesh mesh({.delay = 40ms, .broadcast_mbps = 10, .is_point_to_point = true});
  mesh.add_chain(2);
  EXPECT_TRUE(mesh.run_until([&] { return mesh.has_converged(); }, 500ms));
  mesh.nodes[0].get_router().report_silence(mesh.nodes[1].to_neighbor());
  mesh.run_for(30s);
  EXPECT_EQ(mesh.sum_counter("routing.neighbors_lost"), 0);
  EXPECT_EQ(mesh.sum_counter("routing.handshakes"), 2);
}

TEST(TunnelTest, PeerThatNeverAnswersCostsLittle) {
  RouterMesh mesh({.is_point_to_point = true});
  std::size_t byte_count = 0;
  mesh.filter_message = [&](SentMessage& message) {
    byte_count += message.body.size();
    return true;
  };
  mesh.add_pole({});
  mesh.run_for(100s);
  EXPECT_LT(byte_count, 120);
}

TEST(ReplayWindowTest, AcceptsEachCounterOnceWithinWindow) {
  ReplayWindow window;
  EXPECT_TRUE(window.accept_counter(5));
  EXPECT_TRUE(window.accept_counter(3));
  EXPECT_FALSE(window.accept_counter(5));
  EXPECT_TRUE(window.accept_counter(4 + ReplayWindow::kSize));
  EXPECT_FALSE(window.accept_counter(4));
  EXPECT_FALSE(window.accept_counter(5));
  EXPECT_TRUE(window.accept_counter(6));
}

/// 36 poles that are all in range of each other.
class DenseSiteTest : public testing::Test {
 protected:
  DenseSiteTest() { mesh.add_grid(6, 6); }

  RouterMesh mesh{{.range_m = 500}};
};

TEST_F(DenseSiteTest, PolesChooseTheSameHubs) {
  mesh.run_for(30s);
  const auto hub_count = std::ranges::count_if(mesh.nodes, [&](RouterNode& node) {
    return node.get_router().list_neighbors().size() == mesh.nodes.size() - 1;
  });
  EXPECT_GE(hub_count, kTuning.preferred_neighbor_count / 2);
  EXPECT_LE(hub_count, 2 * kTuning.preferred_neighbor_count);
}

TEST_F(DenseSiteTest, ContenderCountIsTheBusyTimeOverTheMeanTransmitTime) {
  for (RouterNode& node : mesh.nodes) {
    node.channel.busy_ratio = 0.2;
    node.channel.transmit_ratio = 0.02;
  }
  mesh.run_for(60s);
  const ContenderEstimate contenders = mesh.nodes.front().channel.contenders;
  EXPECT_NEAR(contenders.count, 10, 1);
  EXPECT_GE(contenders.max_count, 35);
}

}  // namespace
}  // namespace ridgecast::routing::test
