#include "gateway/playout/page_messages.hpp"

#include <gtest/gtest.h>

#include "control/json.hpp"

namespace ridgecast::gateway {
namespace {

TEST(PageMessageTest, EncodesEveryMemberThatItDecodes) {
  Json expected = Json::parse(R"({"state":"stalled","request":3,"segment":17,"buffer_ms":40,
    "waited_ms":900,"catalog":"ab12","session":[800,30000,900,1],"ended":[["/site/a",[0,0,0,2]]],
    "watch":{"name":"/site/b","revision":2,"is_live":false,"max_layers":3,"received_layers":2,
      "has_played_live":true,
      "accepts_sound_only":true,"is_sound_only":true,"copies":{"first":5,"layers":"104"}}})");
  expected["watch"]["copies"]["id"] = StreamId{9};
  EXPECT_EQ(Json::parse(encode_page_message(decode_page_message(expected.dump()).value())),
            expected);
}

TEST(PageMessageTest, ClampsNumbersThatAreOutOfRange) {
  const PageMessage message = decode_page_message(R"({"state":"playing","segment":1e30,
    "buffer_ms":-5,"watch":{"name":"/site/b","max_layers":0,"received_layers":9}})")
                                  .value();
  EXPECT_EQ(message.status.next_segment, kMaxSegmentNumber);
  EXPECT_EQ(message.status.buffered_time, 0);
  EXPECT_EQ(message.subscription.value().max_layer_count, 1);
  EXPECT_EQ(message.subscription.value().received_layer_count, kMaxLayerCount);
}

TEST(PageMessageTest, RejectsAMessageAboveTheSizeLimit) {
  std::string text = R"({"state":"idle"})";
  text.resize(kMaxPageMessageSize, ' ');
  EXPECT_TRUE(decode_page_message(text));
  EXPECT_FALSE(decode_page_message(text + ' '));
}

TEST(PageMessageTest, RejectsMalformedOutcomes) {
  const Json ended = Json::parse(R"(["/site/video",[0,0,0,1]])");
  EXPECT_TRUE(
      decode_page_message(Json{{"state", "idle"}, {"ended", std::vector(4, ended)}}.dump()));
  EXPECT_FALSE(
      decode_page_message(Json{{"state", "idle"}, {"ended", std::vector(5, ended)}}.dump()));
  for (const std::string member : {R"("session":[1,2,3])", R"("session":["1",2,3,4])",
                                   R"("session":{})", R"("ended":7)", R"("ended":[[3,[0,0,0,1]]])"})
    EXPECT_FALSE(decode_page_message(R"({"state":"idle",)" + member + "}")) << member;
}

TEST(StoredCopiesTest, HasNoLayersOutsideItsStreamAndRange) {
  const StoredCopies copies{StreamId{9}, 5, "2x"};
  EXPECT_EQ(copies.get_layer_count({StreamId{9}, 5}), 2);
  EXPECT_EQ(copies.get_layer_count({StreamId{9}, 6}), kMaxLayerCount);
  for (const SegmentKey key : {SegmentKey{StreamId{8}, 5}, {StreamId{9}, 4}, {StreamId{9}, 7}})
    EXPECT_EQ(copies.get_layer_count(key), 0);
}

}  // namespace
}  // namespace ridgecast::gateway
