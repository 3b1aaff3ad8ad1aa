#include "link/link_layer.hpp"

namespace ridgecast {

LinkLayer::LinkLayer(Environment& environment, const std::vector<LinkDevice*>& devices,
                     NodeRole role)
    : environment_(environment), reassemblers_(devices.size()) {
  for (LinkDevice* device : devices) {
    faces_.push_back(std::make_unique<Face>(faces_.size(), *device, environment, role));
  }
}

bool LinkLayer::try_admit_refusal(Neighbor requester) {
  constexpr std::size_t kBudgetCount = 251;
  if (!get_properties(requester.face).is_access) return true;
  refusal_budgets_.resize(kBudgetCount, TokenBucket(300ms, 24));
  return refusal_budgets_[hash_value(requester) % kBudgetCount].try_consume(environment_.now());
}

bool LinkLayer::has_failed_since(Neighbor neighbor, TimePoint time) {
  return get_face(neighbor.face).get_monitor().has_failed_since(neighbor.address, time);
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

void LinkLayer::on_frame_received(Neighbor sender, const Frame& frame) {
  get_face(sender.face).record_reception(sender.address);
  if (!is_frame_piece(frame)) {
    dispatch_frame(sender, frame);
  } else if (const auto whole = reassemblers_[sender.face].add_piece(sender.address, frame)) {
    dispatch_frame(sender, *whole);
  }
}

void LinkLayer::dispatch_frame(Neighbor sender, const Frame& frame) {
  bool has_message = false;
  bool is_addressed = true;
  visit_messages(frame, [&](MessageType type, ByteSpan body) {
    has_message = true;
    if (type == MessageType::addressee) {
      const auto address = ByteReader(body).read_integer<LinkAddress>();
      is_addressed =
          address == kBroadcastAddress || address == get_properties(sender.face).local_address;
    }
    if (!is_addressed) return;
    if (type == MessageType::name_reply) get_face(sender.face).record_reply(sender.address);
    if (const DataHandler& handler = handlers_[get_message_index(type)])
      handler(sender, body, frame.fragment);
  });
  if (has_message) return;
  if (!is_plain_frame(frame)) {
    environment_.counters.increment("drop.protocol_version");
  } else if (packet_handler_) {
    packet_handler_(sender, frame);
  }
}

}  // namespace ridgecast
