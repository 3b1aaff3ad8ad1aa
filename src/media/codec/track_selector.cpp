#include "media/codec/track_selector.hpp"

#include <span>

namespace ridgecast::media {
namespace {

/// Another stream takes over after this many packets in a row: 1 to 3 s.
constexpr std::size_t kTakeoverPacketCount = 75;

/// Returns the streams that share a programme with `stream`.
std::vector<int> list_program_streams(AVFormatContext& context, const AVStream& stream) {
  std::vector<int> indexes;
  for (AVProgram* program = nullptr;
       (program = av_find_program_from_stream(&context, program, stream.index)) != nullptr;) {
    std::copy_n(program->stream_index, program->nb_stream_indexes, std::back_inserter(indexes));
  }
  return indexes;
}

bool is_transport_stream(const AVFormatContext& context) {
  return context.iformat == av_find_input_format("mpegts");
}

/// Returns true for video that a programme lists, but of which the probe has seen no packet.
bool is_off_air(const AVFormatContext& context, const AVStream& stream) {
  // The probe of a live source can end before a key frame has given the picture size.
  const AVCodecParserContext* parser = av_stream_get_parser(&stream);
  return is_transport_stream(context) && stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO &&
         stream.codecpar->width == 0 &&
         (parser == nullptr || (parser->flags & PARSER_FLAG_FETCHED_OFFSET) == 0);
}

/// The highest rank wins, and of equal ones the first stream.
auto get_stream_rank(const AVFormatContext& context, const AVStream& stream,
                     const std::vector<int>& preferred_indexes) {
  constexpr int kSecondaryDispositions = AV_DISPOSITION_COMMENT | AV_DISPOSITION_VISUAL_IMPAIRED |
                                         AV_DISPOSITION_HEARING_IMPAIRED |
                                         AV_DISPOSITION_DESCRIPTIONS;
  return std::tuple(std::ranges::count(preferred_indexes, stream.index) > 0,
                    avcodec_find_decoder(stream.codecpar->codec_id) != nullptr,
                    !is_off_air(context, stream), stream.disposition & AV_DISPOSITION_DEFAULT,
                    (stream.disposition & kSecondaryDispositions) == 0);
}

}  // namespace

TrackSelector::TrackSelector(AVFormatContext& context, AVMediaType type, const AVStream* video)
    : context_(context), type_(type) {
  const auto preferred =
      video != nullptr ? list_program_streams(context, *video) : std::vector<int>();
  for (const AVStream* stream : std::span(context.streams, context.nb_streams)) {
    if (!is_candidate(*stream)) continue;
    if (stream_ == nullptr || get_stream_rank(context, *stream, preferred) >
                                  get_stream_rank(context, *stream_, preferred))
      stream_ = stream;
  }
}

bool TrackSelector::is_candidate(const AVStream& stream) const {
  const bool is_cover_art = (stream.disposition & AV_DISPOSITION_ATTACHED_PIC) != 0;
  return stream.codecpar->codec_type == type_ && !is_cover_art;
}

bool TrackSelector::has_concurrent_stream() const {
  return has_dropped_stream_ || std::ranges::any_of(other_streams_, [](const auto& entry) {
           return entry.second.is_concurrent;
         });
}

bool TrackSelector::is_in_dropped_program(const AVStream& stream) const {
  // The programmes of other formats are variants of one recording. Once the selected track's
  // programme has ended, another one is about to take over.
  if (!is_transport_stream(context_) || stream_ == nullptr ||
      list_program_streams(context_, *stream_).empty()) {
    return false;
  }
  const std::vector<int> indexes = list_program_streams(context_, stream);
  return !indexes.empty() && std::ranges::none_of(indexes, [this](int index) {
    const auto other = other_streams_.find(index);
    const bool is_concurrent = other != other_streams_.end() && other->second.is_concurrent;
    return is_candidate(*context_.streams[index]) && (index == stream_->index || !is_concurrent);
  });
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
  other.last_byte_offset = std::max(other.last_byte_offset, packet->pos);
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
  // A stream that ended before it could take over precedes or follows the given one.
  std::map<std::int64_t, OtherStream*> sequence;
  OtherStream& successor = other_streams_[stream_index];
  sequence[successor.first_byte_offset] = &successor;
  for (auto& entry : other_streams_) {
    OtherStream& other = entry.second;
    if (&other == &successor || other.packets.empty()) continue;
    const bool is_interleaved = std::ranges::any_of(sequence, [&](const auto& part) {
      return other.first_byte_offset <= part.second->last_byte_offset &&
             part.first <= other.last_byte_offset;
    });
    if (is_interleaved) {
      has_dropped_stream_ = true;
    } else if (is_successor(other)) {
      sequence[other.first_byte_offset] = &other;
    }
  }
  std::deque<PacketPtr> packets;
  for (const auto& [offset, part] : sequence) {
    std::ranges::move(part->packets, std::back_inserter(packets));
    last_byte_offset_ = std::max(last_byte_offset_, part->last_byte_offset);
  }
  stream_ = context_.streams[packets.back()->stream_index];
  other_streams_.clear();
  return packets;
}

}  // namespace ridgecast::media
