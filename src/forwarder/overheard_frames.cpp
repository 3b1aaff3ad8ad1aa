#include "forwarder/overheard_frames.hpp"

namespace ridgecast {
namespace {

/// A live session starts with a segment of at most this age.
constexpr Duration kRetentionTime = 5s;
constexpr std::size_t kMaxBytes = std::size_t{16} << 20;
constexpr std::size_t kCacheDivisor = 4;
/// One copy of a repeated manifest or announcement is retained in each such interval.
constexpr Duration kCopyInterval = 500ms;

}  // namespace

void OverheardFrames::retain_message(StreamId stream, Neighbor sender, MessageType type,
                                     ByteSpan body, const Buffer& fragment, Buffer section) {
  const TimePoint now = context_.now();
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
  const std::size_t max_bytes = std::min(kMaxBytes, context_.config.cache_bytes / kCacheDivisor);
  while (!messages_.empty() &&
         (byte_count_ > max_bytes || now - messages_.front().received_at > kRetentionTime)) {
    byte_count_ -=
        sizeof(Message) + messages_.front().fragment.size() + messages_.front().section.size();
    messages_.pop_front();
  }
}

void OverheardFrames::retain_signed_message(const UnverifiedMessage& message) {
  const auto retain_once = [&](SegmentKey key, unsigned ceiling) {
    const std::size_t hash = boost::hash_value(std::tuple(
        message.sender, key, ceiling, message.received_at.time_since_epoch() / kCopyInterval));
    if (std::ranges::count(recent_hashes_, hash) > 0) return;
    recent_hashes_.push_back(hash);
    retain_message(key.stream, message.sender, message.type, message.body, message.fragment,
                   Buffer(message.section));
  };
  if (message.type == MessageType::manifest) {
    const auto header = decode_manifest_header(message.body);
    if (header && header->key.segment != kAnySegment) retain_once(header->key, 0);
  } else if (const auto status = decode_block_status(message.body);
             status && status->is_broadcast && !status->is_repeat && should_retain(1)) {
    retain_once(status->key, status->ceiling);
  }
}

bool OverheardFrames::should_retain(unsigned layer) const {
  return context_.is_phone() && context_.options.use_overhearing &&
         (layer == 0 || context_.now() < listening_until_);
}

void OverheardFrames::extend_listening() { listening_until_ = context_.now() + kRetentionTime; }

void OverheardFrames::replay_messages(StreamId stream) {
  for (const Message& message : messages_) {
    if (message.stream == stream && context_.now() - message.received_at <= kRetentionTime)
      replay_message(message);
  }
}

void OverheardFrames::replay_message(const Message& message) {
  LinkLayer& link = context_.link;
  const ByteSpan body(message.body.data(), message.body_size);
  if (needs_credential(message.type) &&
      !link.authenticate_sender({message.sender, message.type, body, message.section,
                                 message.fragment, message.received_at}))
    return;
  const auto deliver_message = [&](MessageType type, ByteSpan current_body) {
    link.deliver_message(message.sender, type, current_body, message.fragment);
  };
  if (message.type != MessageType::manifest) return deliver_message(message.type, body);
  ManifestHeader header = *decode_manifest_header(body);
  if (header.age) *header.age += context_.now() - message.received_at;
  visit_messages(build_manifest_frame(header, {}), deliver_message);
}

}  // namespace ridgecast
