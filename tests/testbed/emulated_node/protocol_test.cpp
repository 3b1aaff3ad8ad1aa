#include "testbed/emulated_node/protocol.hpp"

#include <gmock/gmock.h>

namespace ridgecast::testbed {
namespace {

TEST(EmulatorProtocol, CarriesTheAddresseeAndOnlyTheFramesThatThisNodeCaptured) {
  const auto frames = std::make_shared<FrameBatch>();
  for (const char* text : {"a", "b", "c"})
    frames->push_back(create_model_frame(700, {.fragment = Buffer(to_bytes(text))}));
  Bytes element;
  write_notification({.type = Notification::Type::frames_captured,
                      .sender = 3,
                      .addressee = 700,
                      .frames = frames,
                      .captured_mask = 0b101},
                     element);
  const auto [notification, encoded_frames] = read_notification(read_record(element).body);
  EXPECT_EQ(std::tie(notification.type, notification.sender, notification.addressee),
            std::tuple(Notification::Type::frames_captured, 3, 700));
  std::string text;
  for (ByteReader reader(encoded_frames); reader.has_more();)
    text += to_string_view(decode_frame(reader.read_element().value).value().fragment);
  EXPECT_EQ(text, "ac");
}

}  // namespace
}  // namespace ridgecast::testbed
