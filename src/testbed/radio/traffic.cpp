#include "testbed/radio/traffic.hpp"

#include "link/messages.hpp"
#include "testbed/radio/station_command.hpp"
#include "testbed/tcp/tcp_header.hpp"

namespace ridgecast::testbed {

void NotificationSink::add_broadcast(const Notification& notification,
                                     std::span<const Recipient> recipients) {
  for (const auto [node, face] : recipients) {
    Notification copy = notification;
    copy.node = node;
    copy.face = face;
    add_notification(std::move(copy));
  }
}

ModelFrame create_model_frame(NodeIndex destination, Frame frame, AccessCategory category) {
  const auto wire_size = static_cast<std::uint32_t>(frame.get_wire_size());
  if (is_station_command(frame)) {
    return {.contents = std::make_unique<Frame>(std::move(frame)),
            .destination = destination,
            .wire_size = wire_size,
            .kind = {TrafficClass::control},
            .category = category,
            .is_management = true,
            .socket = kNoSocket};
  }
  FrameKind kind{classify_frame(frame)};
  visit_messages(frame, [&](MessageType type, ByteSpan body) {
    if (kind.first_message == MessageType{} && type != MessageType::credential)
      kind.first_message = type;
    if (type == MessageType::gateway_data) kind.layer = decode_tcp_header(body).layer;
    if (type != MessageType::block_symbol) return;
    const std::optional<SymbolHeader> header = decode_symbol_header(body);
    if (header && header->layer < kMaxMediaLayerCount) kind.layer = header->layer;
  });
  const bool is_tcp = kind.first_message == MessageType::gateway_data ||
                      kind.first_message == MessageType::gateway_request;
  const SocketIndex unicast_socket =
      static_cast<SocketIndex>(category) + (is_tcp ? kSocketCount : 0);
  return {.contents = std::make_unique<Frame>(std::move(frame)),
          .destination = destination,
          .wire_size = wire_size,
          .kind = kind,
          .category = category,
          .socket = destination == kAllNodes ? kMulticastSocket : unicast_socket};
}

}  // namespace ridgecast::testbed
