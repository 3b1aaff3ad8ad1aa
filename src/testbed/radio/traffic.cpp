#include "testbed/radio/traffic.hpp"

#include "link/messages.hpp"
#include "testbed/radio/capture_command.hpp"
#include "testbed/radio/station_command.hpp"
#include "testbed/tcp/tcp_header.hpp"

namespace ridgecast::testbed {
namespace {

FrameKind classify_tcp_frame(const TcpHeader& header) {
  if (!header.is_response_data()) return {TrafficClass::request, 0, MessageType::gateway_request};
  return {TrafficClass::data, header.layer, MessageType::gateway_data};
}

FrameKind classify_node_frame(const Frame& frame) {
  FrameKind kind{classify_frame(frame)};
  visit_messages(frame, [&](MessageType type, ByteSpan body) {
    if (kind.first_message == MessageType{} && type != MessageType::credential)
      kind.first_message = type;
    if (type != MessageType::block_symbol) return;
    const std::optional<SymbolHeader> header = decode_symbol_header(body);
    if (header && header->layer < kMaxMediaLayerCount) kind.layer = header->layer;
  });
  return kind;
}

}  // namespace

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
  ModelFrame created{.destination = destination,
                     .wire_size = static_cast<std::uint32_t>(frame.get_wire_size()),
                     .category = category};
  if (is_tcp_frame(frame)) {
    created.kind = classify_tcp_frame(decode_tcp_header(frame));
    created.socket = kSocketCount + static_cast<SocketIndex>(category);
  } else if (is_station_command(frame) || is_capture_command(frame)) {
    created.kind = {TrafficClass::control};
    created.is_management = true;
    created.socket = kNoSocket;
  } else {
    created.kind = classify_node_frame(frame);
    created.socket =
        destination == kAllNodes ? kMulticastSocket : static_cast<SocketIndex>(category);
  }
  created.contents = std::make_unique<Frame>(std::move(frame));
  return created;
}

}  // namespace ridgecast::testbed
