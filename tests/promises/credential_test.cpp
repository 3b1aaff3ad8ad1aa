#include <gtest/gtest.h>

#include "link/link_layer.hpp"
#include "link/site_limits.hpp"
#include "routing/phone_sessions.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

/// No node sends or handles this type, which needs a credential as any new type does.
constexpr MessageType kUnassignedType{956};

class CredentialTest : public testing::Test {
 protected:
  CredentialTest() {
    mesh.set_link(publisher, pole);
    for (const std::size_t index : {phone, other_phone}) mesh.set_link(pole, index);
    mesh.run_for(3s);
  }

  /// Sends one message, and returns its frame, which no node receives.
  Bytes intercept_frame(std::size_t sender, Neighbor destination) {
    for (const std::size_t index : {phone, other_phone})
      mesh.get_node(index).get_router().find_pole();
    Bytes intercepted;
    mesh.frame_filter = [&](std::size_t, std::size_t, Bytes& wire) {
      if (find_first_message_type(decode_frame(wire).value()) != kUnassignedType) return true;
      intercepted = wire;
      return false;
    };
    mesh.get_node(sender).get_link_layer().send_message(destination, kUnassignedType, Bytes{1, 2});
    mesh.run_until([&] { return !intercepted.empty(); });
    mesh.frame_filter = nullptr;
    return intercepted;
  }

  /// Returns the sender that `receiver` attributes the message in `wire` to, if it delivers it.
  std::optional<Neighbor> receive_frame(std::size_t receiver, Neighbor sender, ByteSpan wire) {
    std::optional<Neighbor> attributed;
    Node& node = mesh.get_node(receiver);
    node.get_link_layer().set_handler(kUnassignedType,
                                      [&](Neighbor from, ByteSpan) { attributed = from; });
    node.on_bytes_received(sender, wire);
    return attributed;
  }

  void expect_alterations_rejected(std::size_t receiver, Neighbor sender, const Bytes& wire) {
    for (std::size_t bit = 0; bit < 8 * wire.size(); ++bit) {
      Bytes altered = wire;
      altered[bit / 8] ^= 1 << bit % 8;
      const auto attributed = receive_frame(receiver, sender, altered);
      // A pole serves a phone's message that has lost its credential as an anonymous one.
      EXPECT_TRUE(!attributed || (sender == phone_at_pole && attributed == sender))
          << "bit " << bit;
    }
  }

  TestMesh mesh;
  std::size_t publisher = mesh.add_node(NodeRole::publisher);
  std::size_t pole = mesh.add_node(NodeRole::relay);
  std::size_t phone = mesh.add_node(NodeRole::phone);
  std::size_t other_phone = mesh.add_node(NodeRole::phone);
  Neighbor pole_neighbor{0, LinkAddress{pole}};
  Neighbor phone_at_pole{1, LinkAddress{phone}};
};

TEST_F(CredentialTest, BackboneUnicastIsAcceptedOnlyIntactAndOnce) {
  const Bytes wire = intercept_frame(pole, {0, LinkAddress{publisher}});
  expect_alterations_rejected(publisher, pole_neighbor, wire);
  EXPECT_EQ(receive_frame(publisher, pole_neighbor, wire), pole_neighbor);
  EXPECT_FALSE(receive_frame(publisher, pole_neighbor, wire));
}

TEST_F(CredentialTest, PhoneRequestAndItsReplyAreAcceptedOnlyIntactAndOnce) {
  const Bytes request = intercept_frame(phone, pole_neighbor);
  EXPECT_FALSE(receive_frame(pole, {1, LinkAddress{other_phone}}, request));
  expect_alterations_rejected(pole, phone_at_pole, request);
  const Neighbor alias = receive_frame(pole, phone_at_pole, request).value();
  EXPECT_TRUE(is_alias(alias.address));
  EXPECT_FALSE(receive_frame(pole, phone_at_pole, request));

  const Bytes reply = intercept_frame(pole, alias);
  EXPECT_FALSE(receive_frame(pole, alias, reply));
  EXPECT_FALSE(receive_frame(other_phone, pole_neighbor, reply));
  expect_alterations_rejected(phone, pole_neighbor, reply);
  EXPECT_EQ(receive_frame(phone, pole_neighbor, reply), pole_neighbor);
  EXPECT_FALSE(receive_frame(phone, pole_neighbor, reply));
}

TEST_F(CredentialTest, SignedBroadcastIsAcceptedOnlyIntactAndWhileRecent) {
  const Bytes wire = intercept_frame(pole, {1, kBroadcastAddress});
  expect_alterations_rejected(phone, pole_neighbor, wire);
  mesh.run_for(1s);
  EXPECT_EQ(receive_frame(phone, pole_neighbor, wire), pole_neighbor);
  mesh.run_for(1s);
  EXPECT_FALSE(receive_frame(other_phone, pole_neighbor, wire));
}

TEST_F(CredentialTest, PhoneKeepsItsAliasWhenThePolesLinkAddressChanges) {
  using namespace routing;
  const PrivateKey phone_key = PrivateKey::generate_key(mesh.random);
  const Digest shared_key = phone_key.derive_shared_key(mesh.site.key.get_public_key());
  PhoneSessions sessions(mesh.get_node(pole).get_environment(), mesh.site.key);
  const auto send_request = [&](const Endpoint& pole_endpoint) {
    MessageChannel channel(shared_key, {.address = LinkAddress{1}}, pole_endpoint);
    const Bytes credential =
        channel.create_credential({}, phone_key.get_public_key().get_x_coordinate());
    return sessions.verify_credential(pole_endpoint, {{0, LinkAddress{1}}},
                                      ByteReader(ByteSpan(credential).subspan(1)));
  };
  const std::optional<LinkAddress> alias = send_request({.address = LinkAddress{2}});
  ASSERT_TRUE(alias);
  EXPECT_EQ(send_request({.address = LinkAddress{3}}), alias);
}

TEST_F(CredentialTest, EvictedPhoneGetsItsAliasBackAndAcceptsReplies) {
  using namespace routing;
  const PrivateKey phone_key = PrivateKey::generate_key(mesh.random);
  const Digest shared_key = phone_key.derive_shared_key(mesh.site.key.get_public_key());
  PhoneSessions sessions(mesh.get_node(pole).get_environment(), mesh.site.key);
  const auto send_request = [&](MessageChannel& channel, LinkAddress address) {
    mesh.run_for(2ms);
    const Bytes credential =
        channel.create_credential({}, phone_key.get_public_key().get_x_coordinate());
    return sessions
        .verify_credential({}, {{0, address}}, ByteReader(ByteSpan(credential).subspan(1)))
        .value();
  };
  MessageChannel channel(shared_key, {.address = LinkAddress{1}}, {});
  const LinkAddress alias = send_request(channel, LinkAddress{1});
  const auto is_reply_accepted = [&] {
    const Bytes credential = sessions.create_credential(alias, {});
    return !credential.empty() &&
           channel.verify_tag(ByteReader(ByteSpan(credential).subspan(1)), {});
  };
  EXPECT_TRUE(is_reply_accepted());
  for (std::size_t index = 0; index < kMaxPhoneCount; ++index) {
    MessageChannel other(shared_key, {.address = LinkAddress{2 + index}}, {});
    send_request(other, LinkAddress{2 + index});
  }
  EXPECT_FALSE(is_reply_accepted());
  EXPECT_EQ(send_request(channel, LinkAddress{1}), alias);
  EXPECT_TRUE(is_reply_accepted());
}

}  // namespace
}  // namespace ridgecast::test
