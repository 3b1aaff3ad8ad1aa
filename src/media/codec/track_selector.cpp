#include "media/codec/track_selector.hpp"

#include <span>

namespace ridgecast::media {
namespace {

/// Another stream takes over after this many packets in a row: 1 to 3 s.
constexpr std::size_t kTakeoverPacketCount = 75;

/// The default stream wins, else the first; decodable streams take precedence.
auto get_stream_rank(const AVStream& stream) {
  return std::pair(avcodec_find_decoder(stream.codecpar->codec_id) != nullptr,
                   stream.disposition & AV_DISPOSITION_DEFAULT);
}

}  // namespace

TrackSelector::TrackSelector(AVFormatContext& context, AVMediaType type)
    : context_(context), type_(type) {
  for (const AVStream* stream : std::span(context.streams, context.nb_streams)) {
    if (!is_candidate(*stream)) continue;
    if (stream_ == nullptr || get_stream_rank(*stream) > get_stream_rank(*stream_))
      stream_ = stream;
  }
}

bool TrackSelector::is_candidate(const AVStream& stream) const {
  const bool is_cover_art = (stream.disposition & AV_DISPOSITION_ATTACHED_PIC) != 0;
  return stream.codecpar->codec_type == type_ && !is_cover_art;
}

bool TrackSelector::has_concurrent_stream() const {
  return std::ranges::any_of(other_streams_,
                             [](const auto& entry) { return entry.second.is_concurrent; });
}

std::deque<PacketPtr> TrackSelector::select_packets(PacketPtr packet) {
  const int stream_index = packet->stream_index;
  if (stream_ == nullptr) stream_ = context_.streams[stream_index];
  if (stream_index == stream_->index) {
    for (auto& [index, other] : other_streams_) {
      // The last packets of a PID are output only at the end of the input, so compare byte offsets.
      if (other.packets.empty() || packet->pos < other.first_byte_offset) continue;
      other.is_concurrent = true;
      other.packets.clear();
    }
    last_byte_offset_ = std::max(last_byte_offset_, packet->pos);
    std::deque<PacketPtr> packets;
    packets.push_back(std::move(packet));
    return packets;
  }
  OtherStream& other = other_streams_[stream_index];
  // Only a PID can be succeeded, or an FLV track, for which a new codec makes a new stream.
  if (context_.nb_programs == 0 && context_.iformat != av_find_input_format("flv")) {
    other.is_concurrent = true;
    return {};
  }
  // When a PID returns, libavformat first outputs the packets that it held when the PID ended.
  if (other.packets.empty()) {
    if (packet->pos < last_byte_offset_) return {};
    other.first_byte_offset = packet->pos;
  }
  other.packets.push_back(std::move(packet));
  if (other.packets.size() < kTakeoverPacketCount) return {};
  if (is_successor(other)) return switch_stream(stream_index);
  other.packets.pop_front();
  return {};
}

std::deque<PacketPtr> TrackSelector::flush_packets() {
  for (const auto& [index, other] : other_streams_) {
    if (!other.packets.empty() && is_successor(other)) return switch_stream(index);
  }
  return {};
}

bool TrackSelector::is_successor(const OtherStream& other) const {
  const bool is_in_program =
      av_find_program_from_stream(&context_, nullptr, stream_->index) != nullptr;
  return !is_in_program || !other.is_concurrent;
}

std::deque<PacketPtr> TrackSelector::switch_stream(int stream_index) {
  stream_ = context_.streams[stream_index];
  std::deque<PacketPtr> packets = std::move(other_streams_[stream_index].packets);
  other_streams_.clear();
  return packets;
}

}  // namespace ridgecast::media
