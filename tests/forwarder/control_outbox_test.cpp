#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

using ControlOutboxTest = StageTest;

TEST_F(ControlOutboxTest, ReplyToAPhoneExpiresBehindAFullDriverQueue) {
  radio.properties.is_access = true;
  Face access_face{0, radio, environment, NodeRole::relay};
  const auto send_status = [&](std::uint8_t sequence) {
    access_face.send_message(
        LinkAddress{sequence}, MessageType::block_status,
        encode_block_status({.key = {stream->id, 0}, .sequence = sequence, .ceiling = 1}));
  };
  while (access_face.get_free_frame_count() > 0) access_face.transmit_frame(LinkAddress{9}, {});
  send_status(1);
  run_blocked_for(1s);
  send_status(2);
  radio.frames.clear();
  run_for(10ms);
  ASSERT_EQ(statuses.size(), 1);
  EXPECT_EQ(statuses.at(0).sequence, 2);
}

}  // namespace
}  // namespace ridgecast
