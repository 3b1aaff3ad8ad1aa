#include "forwarder/overheard_frames.hpp"

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

void OverheardFrames::retain_message(StreamId stream, Neighbor sender, MessageType type,
                                     ByteSpan body, const Buffer& fragment, Buffer section) {
  if (max_bytes_ == 0) return;
  const TimePoint now = scheduler_.now();
  Message& message = messages_.emplace_back(Message{stream,
                                                    sender,
                                                    now,
                                                    fragment,
                                                    std::move(section),
                                                    {},
                                                    static_cast<std::uint8_t>(body.size()),
                                                    type});
  std::ranges::copy(body, message.body.begin());
  byte_count_ += sizeof(Message) + fragment.size() + message.section.size();
  while (!messages_.empty() &&
         (byte_count_ > max_bytes_ ||
          now - messages_.front().received_at > kTransportTuning.overheard_lifetime)) {
    byte_count_ -=
        sizeof(Message) + messages_.front().fragment.size() + messages_.front().section.size();
    messages_.pop_front();
  }
}

void OverheardFrames::retain_signed_message(const UnverifiedMessage& message) {
  const auto retain_once = [&](SegmentKey key, unsigned ceiling) {
    const std::size_t hash = boost::hash_value(std::tuple(
        message.sender, key, ceiling,
        message.received_at.time_since_epoch() / kTransportTuning.overheard_copy_interval));
    if (std::ranges::count(recent_hashes_, hash) > 0) return;
    recent_hashes_.push_back(hash);
    retain_message(key.stream, message.sender, message.type, message.body, message.fragment,
                   Buffer(message.section));
  };
  if (message.type == MessageType::manifest) {
    const auto header = decode_manifest_header(message.body);
    if (header && header->key.segment != kAnySegment) retain_once(header->key, 0);
  } else if (const auto status = decode_block_status(message.body);
             status && status->is_broadcast && !status->is_repeat) {
    retain_once(status->key, status->ceiling);
  }
}

void OverheardFrames::replay_messages(StreamId stream) {
  for (const Message& message : messages_) {
    if (message.stream == stream &&
        scheduler_.now() - message.received_at <= kTransportTuning.overheard_lifetime)
      replay_message(message);
  }
}

void OverheardFrames::replay_message(const Message& message) {
  const ByteSpan body(message.body.data(), message.body_size);
  if (needs_credential(message.type) &&
      !link_.authenticate_sender({message.sender, message.type, body, message.section,
                                  message.fragment, message.received_at}))
    return;
  const auto deliver_message = [&](MessageType type, ByteSpan current_body) {
    link_.deliver_message(message.sender, type, current_body, message.fragment);
  };
  if (message.type != MessageType::manifest) return deliver_message(message.type, body);
  ManifestHeader header = *decode_manifest_header(body);
  if (header.age) *header.age += scheduler_.now() - message.received_at;
  visit_messages(build_manifest_frame(header, {}), deliver_message);
}

}  // namespace ridgecast
