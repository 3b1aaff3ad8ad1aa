#include "media/codec/caption_embedder.hpp"

namespace ridgecast::media {

void CaptionEmbedder::add_picture(const AVFrame& picture) {
  const AVDictionaryEntry* entry = av_dict_get(picture.metadata, kCaptionKey, nullptr, 0);
  const std::string_view text = entry != nullptr ? entry->value : "";
  const std::lock_guard lock(mutex_);
  has_captions_ = has_captions_ || entry != nullptr;
  if (text != picture_text_) changes_.push_back({frame_count_, picture_text_ = text});
  ++frame_count_;
}

Bytes CaptionEmbedder::process_packet(Bytes packet) {
  const std::lock_guard lock(mutex_);
  const std::int64_t index = packet_count_++;
  const std::int64_t frame_index = index * kFramesPerSegment / kAudioPacketsPerSegment;
  for (; !changes_.empty() && changes_.front().frame_index <= frame_index; changes_.pop_front())
    due_text_ = std::move(changes_.front().text);
  if (index % kAudioPacketsPerSegment == 0) {
    shown_text_.clear();
    next_allowed_index_ = index;
  }
  if (due_text_ == shown_text_ || index < next_allowed_index_) return packet;
  shown_text_ = due_text_;
  next_allowed_index_ = index + std::ssize(shown_text_) / kMaxBytesPerPacket;
  return embed_caption(packet, shown_text_);
}

bool CaptionEmbedder::has_captions() const {
  const std::lock_guard lock(mutex_);
  return has_captions_;
}

}  // namespace ridgecast::media
