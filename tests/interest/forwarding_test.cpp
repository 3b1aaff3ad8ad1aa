#include "interest/rib_manager.hpp"
#include "interest/test_application.hpp"

namespace ridgecast::interest {
namespace {

/// One pole with a producer on /site/app and two consumers.
class ForwardingTest : public testing::Test {
 protected:
  ForwardingTest() {
    EXPECT_TRUE(node.get_trust_store().add_certificate(key.certificate->packet));
    producer.send_command("register", "/site/app");
  }

  void send_signed_data(std::chrono::milliseconds freshness_period = 0ms) {
    producer.send_bytes(sign_data({.name = name, .freshness_period = freshness_period}, key));
  }
  void send_distinct_interests(TestApplication& application, int count) {
    for (; count > 0; --count)
      application.send_interest({ndn::Name(name).append_text(std::to_string(next_suffix++))});
  }

  test::TestMesh mesh;
  Node& node = mesh.get_node(mesh.add_node(NodeRole::relay, {.pending_limit = 40}));
  Identity key = mesh.create_publisher("/site/app");
  ndn::Name name = parse_name("/site/app/item");
  TestApplication producer{node};
  TestApplication consumer{node};
  TestApplication second_consumer{node};
  int next_suffix = 0;
};

TEST_F(ForwardingTest, MergesInterestsAndEchoesEachPitToken) {
  consumer.send_interest({name}, {Bytes{1}});
  second_consumer.send_interest({name}, {Bytes{2, 2}});
  EXPECT_THAT(producer.interests, SizeIs(1));
  send_signed_data();
  EXPECT_THAT(consumer.last_pit_token, ElementsAre(1));
  EXPECT_THAT(second_consumer.last_pit_token, ElementsAre(2, 2));
  EXPECT_THAT(second_consumer.data, SizeIs(1));
}

TEST_F(ForwardingTest, NameLengthPastThePacketIsACountedDrop) {
  consumer.send_bytes(Bytes{5, 5, 7, 200, 8, 1, 'a'});
  consumer.send_bytes(Bytes{5, 5, 7, 3, 8, 200, 'a'});
  EXPECT_EQ(mesh.get_counter(0, "drop.malformed_packet"), 2);
}

TEST_F(ForwardingTest, CacheNeverAnswersMustBeFreshWithStaleData) {
  consumer.send_interest({name});
  send_signed_data(1s);
  consumer.send_interest(
      {.name = name.get_prefix(2), .can_be_prefix = true, .must_be_fresh = true});
  mesh.run_for(1s);
  consumer.send_interest({name});
  consumer.send_interest({.name = name, .must_be_fresh = true});
  EXPECT_THAT(consumer.data, SizeIs(3));
  ASSERT_THAT(producer.interests, SizeIs(2));
  EXPECT_TRUE(producer.interests.back().must_be_fresh);
}

TEST_F(ForwardingTest, CacheEvictsAtItsCapAndStopsServingARevokedKey) {
  const auto get_name = [&](int number) {
    return ndn::Name(name).append_text(std::to_string(number));
  };
  for (int number = 0; number < 600; ++number) {
    consumer.send_interest({get_name(number)});
    producer.send_bytes(sign_data({get_name(number), Bytes(8000)}, key));
  }
  second_consumer.send_interest({get_name(0)});
  second_consumer.send_interest({get_name(599)});
  node.get_trust_store().revoke_key(key.get_id());
  second_consumer.send_interest({get_name(598)});
  ASSERT_THAT(second_consumer.data, SizeIs(1));
  EXPECT_EQ(second_consumer.data[0].name, get_name(599));
}

TEST_F(ForwardingTest, ClosedFaceLosesItsRouteToTheRestartedProducer) {
  producer.close_face();
  consumer.send_interest({name});
  EXPECT_THAT(consumer.nacks, ElementsAre(NackReason::no_route));
  TestApplication restarted(node);
  restarted.send_command("register", "/site");
  consumer.send_interest({name});
  EXPECT_THAT(restarted.interests, SizeIs(1));
}

TEST_F(ForwardingTest, RoutesExpireAndCanBeUnregistered) {
  EXPECT_EQ(producer.send_command("unregister", "/site/app"), "200 OK");
  consumer.send_interest({name});
  producer.send_command(
      "register", "/site", nullptr,
      ndn::Encoder().add_number(management_tlv::kExpirationPeriod, 500).get_bytes());
  send_distinct_interests(consumer, 1);
  mesh.run_for(500ms);
  send_distinct_interests(consumer, 1);
  EXPECT_THAT(producer.interests, SizeIs(1));
  EXPECT_THAT(consumer.nacks, SizeIs(2));
}

TEST_F(ForwardingTest, LoopsOfEverySatisfiedEntryAreDetected) {
  const ndn::Interest exact{.name = name, .must_be_fresh = true, .nonce = 1};
  const ndn::Interest prefix{
      .name = name.get_prefix(2), .can_be_prefix = true, .must_be_fresh = true, .nonce = 2};
  consumer.send_interest(exact);
  consumer.send_interest(prefix);
  send_signed_data();
  EXPECT_THAT(consumer.data, SizeIs(2));
  second_consumer.send_interest(exact);
  second_consumer.send_interest(prefix);
  EXPECT_THAT(second_consumer.nacks, ElementsAre(NackReason::duplicate, NackReason::duplicate));
}

TEST_F(ForwardingTest, DuplicateNackDoesNotStarveAMergedConsumer) {
  consumer.send_interest({.name = name, .nonce = 1});
  second_consumer.send_interest({.name = name, .nonce = 2});
  producer.send_interest(producer.interests.at(0), {.nack = NackReason::duplicate});
  EXPECT_EQ(producer.interests.at(1).nonce, 2);
  send_signed_data();
  EXPECT_THAT(second_consumer.data, SizeIs(1));
}

TEST_F(ForwardingTest, RetransmissionMayReuseItsNonce) {
  consumer.send_interest({.name = name, .nonce = 1});
  mesh.run_for(20ms);
  consumer.send_interest({.name = name, .nonce = 1});
  EXPECT_THAT(producer.interests, SizeIs(2));
  EXPECT_THAT(consumer.nacks, IsEmpty());
}

TEST_F(ForwardingTest, OneNackDoesNotEndAMulticastInterest) {
  TestApplication refusing_producer(node);
  refusing_producer.send_command("register", "/site/app");
  consumer.send_interest({name});
  refusing_producer.send_interest(refusing_producer.interests.at(0),
                                  {.nack = NackReason::no_route});
  EXPECT_THAT(consumer.nacks, IsEmpty());
  send_signed_data();
  EXPECT_THAT(consumer.data, SizeIs(1));
}

TEST_F(ForwardingTest, SkipsOnlyIgnorableUnknownLinkFields) {
  for (const std::uint64_t field_type : {852, 853}) {
    Frame frame{.fragment = ndn::encode_interest({ndn::Name(name).append_number(8, field_type)})};
    ByteWriter(frame.fields).write_element(field_type, Bytes{1});
    consumer.send_frame(frame);
  }
  consumer.send_frame({});
  EXPECT_THAT(producer.interests, SizeIs(1));
  EXPECT_EQ(mesh.get_counter(0, "drop.malformed_packet"), 1);
}

TEST_F(ForwardingTest, AbandonedInterestsReturnTheirQuota) {
  send_distinct_interests(consumer, 11);
  send_distinct_interests(second_consumer, 1);
  EXPECT_THAT(consumer.nacks, ElementsAre(NackReason::congestion));
  EXPECT_THAT(second_consumer.nacks, IsEmpty());
  mesh.run_for(ndn::kDefaultInterestLifetime);
  send_distinct_interests(consumer, 10);
  EXPECT_THAT(consumer.nacks, SizeIs(1));
}

TEST_F(ForwardingTest, TableIsCappedAndAClosedFaceFreesItsShare) {
  std::list<TestApplication> applications;
  for (int count = 0; count < 3; ++count)
    send_distinct_interests(applications.emplace_back(node), 10);
  for (int count = 0; count < 30; ++count)
    send_distinct_interests(applications.emplace_back(node), 1);
  EXPECT_EQ(mesh.get_counter(0, "drop.interest_table_full"), 20);
  applications.pop_front();
  for (int count = 0; count < 11; ++count)
    send_distinct_interests(applications.emplace_back(node), 1);
  EXPECT_EQ(producer.interests.size(), 50);
}

TEST_F(ForwardingTest, TheFacesOfOneClientShareOneQuota) {
  std::list<TestApplication> applications;
  for (int count = 0; count < 3; ++count)
    send_distinct_interests(applications.emplace_back(node, FaceScope::remote, 1), 6);
  EXPECT_THAT(producer.interests, SizeIs(10));
  applications.pop_front();
  send_distinct_interests(applications.back(), 7);
  EXPECT_THAT(producer.interests, SizeIs(16));
  send_distinct_interests(applications.emplace_back(node, FaceScope::remote, 2), 10);
  EXPECT_THAT(producer.interests, SizeIs(26));
}

TEST_F(ForwardingTest, FourFacesLeaveRoomForAnother) {
  std::list<TestApplication> applications;
  for (int count = 0; count < 4; ++count)
    send_distinct_interests(applications.emplace_back(node), 10);
  send_distinct_interests(consumer, 2);
  EXPECT_THAT(consumer.nacks, IsEmpty());
}

TEST_F(ForwardingTest, LifetimeIsCapped) {
  consumer.send_interest({.name = name, .lifetime = 1h});
  mesh.run_for(kMaxRequestLifetime);
  EXPECT_EQ(mesh.get_counter(0, "drop.interest_expired"), 1);
}

TEST_F(ForwardingTest, UnverifiedDataStaysOnTheHostAndIsNotCached) {
  TestApplication remote(node, FaceScope::remote);
  consumer.send_interest({name});
  remote.send_interest({name});
  producer.send_bytes(ndn::encode_digest_data({name}));
  second_consumer.send_interest({name});
  EXPECT_THAT(consumer.data, SizeIs(1));
  EXPECT_THAT(remote.data, IsEmpty());
  EXPECT_THAT(second_consumer.data, IsEmpty());
}

TEST_F(ForwardingTest, OnlyAnUpstreamMayAnswer) {
  consumer.send_interest({name});
  second_consumer.send_bytes(ndn::encode_digest_data({name}));
  EXPECT_THAT(consumer.data, IsEmpty());
}

TEST_F(ForwardingTest, RemoteFaceRegistersOnlyItsCertifiedPrefix) {
  TestApplication remote(node, FaceScope::remote);
  const Identity wrong_key{mesh.create_publisher().key, key.certificate};
  EXPECT_THAT(remote.send_command("register", "/site/app"), HasSubstr("403"));
  EXPECT_THAT(remote.send_command("register", "/site/app", &wrong_key), HasSubstr("403"));
  EXPECT_THAT(remote.send_command("register", "/site", &key), HasSubstr("403"));
  EXPECT_THAT(remote.send_command("register", "/site/app", &key), HasSubstr("200"));
}

TEST_F(ForwardingTest, StatusSaysWhyAPrefixDoesNotPropagate) {
  EXPECT_THAT(producer.send_command("register", "/site/app"),
              HasSubstr("not signed by a known key"));
  EXPECT_THAT(producer.send_command("register", "/site/app", &key),
              HasSubstr("ridgecast announce"));
}

TEST_F(ForwardingTest, RoutesOfOneFaceAreCapped) {
  for (std::size_t count = 1; count < PrefixTable::kMaxRoutesPerApplication; ++count) {
    EXPECT_THAT(producer.send_command("register", "/" + std::to_string(count)), HasSubstr("200"));
  }
  EXPECT_THAT(producer.send_command("register", "/excess"), HasSubstr("429"));
}

}  // namespace
}  // namespace ridgecast::interest
