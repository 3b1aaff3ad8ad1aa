#include "directory/messages.hpp"

#include <gtest/gtest.h>

#include "content/sample_site.hpp"
#include "support/test_seed.hpp"

namespace ridgecast::directory {
namespace {

Bundle make_bundle(std::size_t record_count) {
  return Bundle(record_count, {Buffer(Bytes(300, 1)), Buffer(Bytes(350, 2))});
}

template <typename Message>
void expect_round_trip_and_corruption_detected(const Message& message) {
  const Bytes body = encode_message(message);
  EXPECT_EQ(encode_message(decode_message<Message>(body).value()), body);
  for (std::size_t index = 0; index < body.size(); ++index) {
    EXPECT_FALSE(decode_message<Message>(flip_bit(Buffer(body), index))) << index;
    EXPECT_FALSE(decode_message<Message>(ByteSpan(body).first(index))) << index;
  }
}

TEST(DirectoryMessagesTest, RoundTripAndDetectCorruption) {
  expect_round_trip_and_corruption_detected(Summary{42, true, 7, 5ms, kAgeEpochCount - 1});
  expect_round_trip_and_corruption_detected(SyncRequest{1, 2, {3, 4}, {5, 6}});
  expect_round_trip_and_corruption_detected(SyncReply{1, {2, true}, {3}, {4, 5}, make_bundle(2)});
  expect_round_trip_and_corruption_detected(RecordPush{make_bundle(2)});
  expect_round_trip_and_corruption_detected(QueryRequest{1, true, parse_name("/site/a")});
  expect_round_trip_and_corruption_detected(QueryRequest{1, false, StreamId{9}});
  expect_round_trip_and_corruption_detected(
      QueryRequest{1, false, CatalogQuery{parse_name("/site"), StreamKind::live, 300, 20}});
  expect_round_trip_and_corruption_detected(
      QueryReply{1, ErrorCode::withdrawn, 7, {StreamId{9}}, make_bundle(1)});
}

TEST(DirectoryMessagesTest, PushRoundTripsIncompressibleRecordsOfAnySize) {
  SeededRandom random{get_test_seed()};
  for (std::size_t size = 1; size <= kMaxRecordSize; size += 1 + size / 50) {
    Bytes packet(size);
    std::ranges::generate(packet, [&] { return random.draw_bits(); });
    const auto push = decode_message<RecordPush>(encode_message(RecordPush{{{Buffer(packet)}}}));
    EXPECT_TRUE(std::ranges::equal(push.value().records.at(0).packet, packet)) << size;
  }
}

TEST(DirectoryMessagesTest, RejectAPushThatExpandsBeyondABundle) {
  const Bytes body = encode_message(RecordPush{make_bundle(100)});
  EXPECT_LT(body.size(), kMaxBroadcastBundleSize);
  EXPECT_FALSE(decode_message<RecordPush>(body));
}

TEST(DirectoryMessagesTest, RejectAListLongerThanTheMessage) {
  Bytes body(28);
  ByteWriter(body).write_var_number(std::numeric_limits<std::uint64_t>::max());
  EXPECT_FALSE(decode_message<SyncRequest>(append_checksum(body)));
}

TEST(DirectoryMessagesTest, FullBundleSharesOneCertificateAndFitsAMessage) {
  SyncReply reply{.fingerprints = std::vector<Fingerprint>(20)};
  while (try_append_records(reply.records, make_bundle(1))) continue;
  EXPECT_EQ(reply.records.size(), (kMaxBundleSize - 354) / 304);
  EXPECT_LE(encode_message(reply).size(), kMaxPacketSize);
}

}  // namespace
}  // namespace ridgecast::directory
