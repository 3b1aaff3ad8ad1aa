#include <gtest/gtest.h>

#include "routing/route_table.hpp"
#include "routing/router_mesh.hpp"
#include "routing/secure_link.hpp"

namespace ridgecast::routing::test {
namespace {

/// Replaces a node's router. It authenticates normally, then sends arbitrary records.
class HostileNeighbor {
 public:
  explicit HostileNeighbor(RouterNode& node)
      : routes_(node.get_environment(), neighbors_, node.get_id(), true),
        budget_(node.get_environment(), node, /*is_pole=*/true),
        authenticator_(node.get_environment(), node, node.get_trust_store(), node.get_identity(),
                       neighbors_, budget_),
        selector_(node.get_environment(), node, neighbors_, routes_, authenticator_, budget_),
        link_(node.get_environment(), node, neighbors_, selector_, budget_, true) {}

  void send_record(RecordType type, ByteSpan value) {
    link_.broadcast_records(encode_record(type, value), ControlClass::periodic);
  }

  /// Advertises `count` poles at cost 0.
  void advertise_routes(std::uint64_t first_id, std::size_t count) {
    Bytes update{1, 0, 0};
    ByteWriter writer(update);
    for (std::uint64_t id = first_id; id < first_id + count; ++id) {
      writer.write_integer<std::uint8_t>(3);
      writer.write_integer(id);
      writer.write_bytes(Bytes{0, 0, 0});
    }
    send_record(RecordType::route_update, update);
  }

 private:
  NeighborTable neighbors_;
  RouteTable routes_;
  ControlBudget budget_;
  Authenticator authenticator_;
  NeighborSelector selector_;
  SecureLink link_;
};

class HostileNeighborTest : public testing::Test {
 protected:
  void make_hostile(RouterNode& node) {
    node.kill_router();
    hostile.emplace(node);
    mesh.run_for(200ms);
  }

  RouterMesh mesh;
  RouterNode& pole = mesh.add_pole({});
  std::optional<HostileNeighbor> hostile;
};

TEST_F(HostileNeighborTest, PublisherCannotAdvertiseOtherNodes) {
  make_hostile(mesh.add_publisher({}));
  hostile->advertise_routes(1, 10);
  mesh.run_for(10ms);
  EXPECT_TRUE(pole.get_router().list_routes().empty());
  EXPECT_EQ(pole.get_counter("drop.route_unauthorized"), 10);
}

TEST_F(HostileNeighborTest, APoleCannotSendADatagramAsAnotherNode) {
  RouterNode& other_pole = mesh.add_pole({80, 0});
  RouterNode& hostile_node = mesh.add_pole({-80, 0});
  make_hostile(hostile_node);
  std::vector<NodeId> sources;
  pole.get_router().set_datagram_handler(
      DatagramPort::inventory, [&](NodeId source, ByteSpan) { sources.push_back(source); });
  Bytes signed_part;
  ByteWriter signed_writer(signed_part);
  signed_writer.write_bytes(to_bytes("ridgecast datagram"));
  signed_writer.write_integer(pole.get_id());
  signed_writer.write_integer(DatagramPort::inventory);
  const Bytes signature = hostile_node.get_identity().key.sign_message(signed_part);
  for (const RouterNode* source : {&other_pole, &hostile_node}) {
    for (const RouterNode* key_owner : {&other_pole, &hostile_node}) {
      Bytes value;
      ByteWriter writer(value);
      writer.write_integer(source->get_id());
      writer.write_integer(pole.get_id());
      writer.write_integer(DatagramPort::inventory);
      writer.write_integer<std::uint8_t>(1);
      for (const ByteSpan field :
           {key_owner->get_identity().key.get_public_key().get_der(), ByteSpan(signature)}) {
        writer.write_integer<std::uint8_t>(field.size());
        writer.write_bytes(field);
      }
      hostile->send_record(RecordType::datagram, value);
      mesh.run_for(10ms);
    }
  }
  EXPECT_EQ(sources, std::vector{hostile_node.get_id()});
}

TEST_F(HostileNeighborTest, APoleCannotInventARoute) {
  make_hostile(mesh.add_pole({}));
  hostile->advertise_routes(1, 1);
  mesh.run_for(10ms);
  EXPECT_EQ(pole.get_router().select_next_hop(NodeId{1}, {}, {}), std::nullopt);
}

TEST_F(HostileNeighborTest, RouteTableIsCappedAndRoutesExpire) {
  RouterNode& hostile_node = mesh.add_pole({});
  make_hostile(hostile_node);
  for (std::uint64_t id = 0; id < 5000; id += 500) hostile->advertise_routes(id, 500);
  mesh.run_for(10ms);
  EXPECT_EQ(pole.get_router().list_routes().size(), RouteTable::kMaxRouteCount - 1);
  hostile_node.kill_router();
  mesh.run_for(4s);
  EXPECT_TRUE(pole.get_router().list_routes().empty());
  mesh.run_for(65s);
  mesh.add_pole({});
  mesh.run_for(1s);
  EXPECT_TRUE(mesh.has_converged());
}

TEST_F(HostileNeighborTest, RandomRecordsLeaveRouterWorking) {
  RouterNode& honest_pole = mesh.add_pole({80, 0});
  make_hostile(mesh.add_pole({-80, 0}));
  for (int index = 0; index < 20'000; ++index) {
    Bytes value(mesh.random.draw_index(40));
    for (std::uint8_t& byte : value) byte = mesh.random.draw_index(8) - 3;
    hostile->send_record(static_cast<RecordType>(mesh.random.draw_index(14)), value);
    mesh.run_for(500us);
  }
  EXPECT_GT(pole.get_counter("drop.routing_malformed"), 1000);
  EXPECT_EQ(pole.get_router().select_next_hop(honest_pole.get_id(), {}, {}),
            honest_pole.to_neighbor());
}

}  // namespace
}  // namespace ridgecast::routing::test
