#include "custody/messages.hpp"

#include <gtest/gtest.h>

#include "content/sample_site.hpp"

namespace ridgecast::custody {
namespace {

constexpr std::size_t kMaxDatagramSize = 1200;

/// Returns `count` items, none of which shares a field with the previous one.
template <typename Item>
std::vector<Item> make_unrelated_items(std::size_t count) {
  std::vector<Item> items;
  items.reserve(count);
  for (std::size_t index = 1; index <= count; ++index) {
    items.push_back({{StreamId{index}, 1'000'000}, 4});
  }
  return items;
}

class CustodyMessagesTest : public testing::Test, public SampleSite {
 protected:
  Identity pole = issue_identity(site, {.label = "pole-1"}, random);
  TrustStore trust{site.certificate};
  Receipt receipt{1, 2, true, false, make_unrelated_items<Receipt::Item>(8)};
};

TEST_F(CustodyMessagesTest, OfferRoundTripsOnlyWhole) {
  Offer offer{1, true, make_unrelated_items<Offer::Item>(8), false, 3s};
  std::uint64_t id = 0;
  for (Offer::Item& item : offer.items) {
    item.other_custodians.assign(kMaxOtherCustodianCount, NodeId{++id});
    item.fetch_delay = 2s;
  }
  const Bytes body = encode_offer(offer);
  EXPECT_EQ(encode_offer(decode_offer(body).value()), body);
  for (std::size_t size = 0; size < body.size(); ++size) {
    EXPECT_FALSE(decode_offer(ByteSpan(body).first(size)));
  }
  EXPECT_FALSE(decode_offer(encode_offer({.items = {{{}, kMaxLayerCount + 1}}})));
}

TEST_F(CustodyMessagesTest, ConsecutiveSegmentsTakeOneByteEach) {
  Offer offer{.items = {{{StreamId{5}, 700}, 4, {NodeId{1}, NodeId{2}}}}};
  const std::size_t single_size = encode_offer(offer).size();
  offer.items.push_back({{StreamId{5}, 701}, 2, {NodeId{1}, NodeId{2}}});
  const Bytes body = encode_offer(offer);
  EXPECT_EQ(body.size(), single_size + 1);
  const Offer::Item decoded = decode_offer(body).value().items.at(1);
  EXPECT_EQ(decoded.key, offer.items[1].key);
  EXPECT_EQ(decoded.layer_count, 2);
  EXPECT_EQ(decoded.other_custodians, offer.items[1].other_custodians);
}

TEST_F(CustodyMessagesTest, SplitOfferKeepsEveryItemAndFitsDatagrams) {
  Offer offer{.items = make_unrelated_items<Offer::Item>(300)};
  for (SegmentNumber segment = 0; segment < 700; ++segment) offer.items.push_back({{{}, segment}});
  std::size_t item_count = 0;
  for (const Offer& part : split_offer(offer)) {
    const Bytes body = encode_offer(part);
    EXPECT_LE(body.size(), kMaxDatagramSize);
    item_count += decode_offer(body).value().items.size();
  }
  EXPECT_EQ(item_count, offer.items.size());
  EXPECT_EQ(split_offer({}).size(), 1);
}

TEST_F(CustodyMessagesTest, SplitReceiptKeepsEveryItemAndFitsDatagrams) {
  receipt.items = make_unrelated_items<Receipt::Item>(300);
  for (const bool omits_certificate : {false, true}) {
    receipt.omits_certificate = omits_certificate;
    std::size_t item_count = 0;
    for (const Receipt& part : split_receipt(receipt)) {
      const Bytes body = sign_receipt(part, pole);
      EXPECT_LE(body.size(), kMaxDatagramSize);
      item_count += verify_receipt(body, pole.get_id(), trust).value().items.size();
    }
    EXPECT_EQ(item_count, receipt.items.size());
  }
}

TEST_F(CustodyMessagesTest, ReceiptVerifiesOnlyUnaltered) {
  const Buffer body(sign_receipt(receipt, pole));
  EXPECT_EQ(verify_receipt(body, pole.get_id(), trust).value().items.back().layer_count, 4);
  for (std::size_t index = 0; index < body.size(); ++index) {
    EXPECT_FALSE(verify_receipt(flip_bit(body, index), pole.get_id(), trust)) << index;
  }
}

TEST_F(CustodyMessagesTest, OnlyAValidPoleCanAcknowledgeAndOnlyForItself) {
  const Identity other_pole = issue_identity(site, {.label = "pole-2"}, random);
  ASSERT_TRUE(trust.add_certificate(other_pole.certificate->packet));
  EXPECT_FALSE(verify_receipt(sign_receipt(receipt, pole), other_pole.get_id(), trust));
  EXPECT_FALSE(verify_receipt(sign_receipt(receipt, publisher), publisher.get_id(), trust));
  trust.revoke_key(pole.get_id());
  EXPECT_FALSE(verify_receipt(sign_receipt(receipt, pole), pole.get_id(), trust));
}

}  // namespace
}  // namespace ridgecast::custody
