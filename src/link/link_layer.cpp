#include "link/link_layer.hpp"

#include "link/frame_section.hpp"

namespace ridgecast {

LinkLayer::LinkLayer(Environment& environment, const std::vector<LinkDevice*>& devices,
                     NodeRole role)
    : environment_(environment), reassemblers_(devices.size()) {
  for (LinkDevice* device : devices) {
    faces_.push_back(std::make_unique<Face>(faces_.size(), *device, environment, role));
  }
}

bool LinkLayer::try_admit_refusal(Neighbor requester) {
  const LinkProperties& link = get_properties(requester.face);
  if (link.is_point_to_point && !link.is_access) return true;
  return refusal_budgets_.get_bucket(hash_value(requester)).try_consume(environment_.now());
}

bool LinkLayer::has_failed_since(Neighbor neighbor, TimePoint time) {
  return get_face(neighbor.face).has_failed_since(neighbor.address, time);
}

void LinkLayer::record_crowd_size(FaceId face, double viewer_count) {
  if (FeedbackGate* gate = get_face(face).get_gate()) gate->record_crowd_size(viewer_count);
}

void LinkLayer::set_handler(MessageType type, Handler handler) {
  set_data_handler(type, [handler = std::move(handler)](Neighbor sender, ByteSpan body,
                                                        const Buffer&) { handler(sender, body); });
}

void LinkLayer::set_data_handler(MessageType type, DataHandler handler) {
  handlers_[get_message_index(type)] = std::move(handler);
}

void LinkLayer::set_authenticator(MessageAuthenticator& authenticator) {
  authenticator_ = &authenticator;
  for (const auto& face : faces_) face->set_authenticator(authenticator);
}

std::optional<Neighbor> LinkLayer::authenticate_sender(const UnverifiedMessage& message) {
  if (authenticator_ == nullptr) return std::nullopt;
  const std::optional<LinkAddress> address = authenticator_->verify_claim(
      decode_claim(message.sender, message.section, message.fragment, message.received_at));
  if (!address) return std::nullopt;
  return Neighbor{message.sender.face, *address};
}

void LinkLayer::deliver_message(Neighbor sender, MessageType type, ByteSpan body,
                                const Buffer& fragment) {
  if (type == MessageType::name_reply) get_face(sender.face).record_reply(sender.address);
  if (const DataHandler& handler = handlers_[get_message_index(type)])
    handler(sender, body, fragment);
}

void LinkLayer::on_frame_received(Neighbor sender, const Frame& frame) {
  if (is_alias(sender.address)) return environment_.counters.increment("drop.reserved_address");
  get_face(sender.face).record_reception(sender.address, frame);
  if (!is_frame_piece(frame)) {
    dispatch_frame(sender, frame);
  } else if (const auto whole = reassemblers_[sender.face].add_piece(sender.address, frame)) {
    dispatch_frame(sender, *whole);
  }
}

void LinkLayer::dispatch_frame(Neighbor sender, const Frame& frame) {
  bool has_message = false;
  bool is_addressed = true;
  const std::uint8_t* section_start = frame.fields.data();
  // Verification consumes a credential's counter, so it runs once for each section.
  bool is_verified = false;
  std::optional<Neighbor> verified_sender;
  visit_messages(frame, [&](MessageType type, ByteSpan body) {
    has_message = true;
    if (type == MessageType::addressee) {
      const auto address = ByteReader(body).read_integer<LinkAddress>();
      is_addressed =
          address == kBroadcastAddress || address == get_properties(sender.face).local_address;
      section_start = std::to_address(body.end());
      is_verified = false;
    }
    if (!is_addressed) return;
    if (!needs_credential(type)) return deliver_message(sender, type, body, frame.fragment);
    const ByteSpan section =
        get_first_section(frame.get_fields().subspan(section_start - frame.fields.data()));
    const UnverifiedMessage message{sender,  type,           body,
                                    section, frame.fragment, environment_.now()};
    if (filter_ && !filter_(message)) return;
    if (!std::exchange(is_verified, true)) verified_sender = authenticate_sender(message);
    if (verified_sender) deliver_message(*verified_sender, type, body, frame.fragment);
  });
  if (has_message) return;
  if (!is_plain_frame(frame)) {
    environment_.counters.increment("drop.protocol_version");
  } else if (packet_handler_) {
    packet_handler_(sender, frame);
  }
}

}  // namespace ridgecast
