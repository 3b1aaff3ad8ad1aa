#include "media/codec/truncation_detector.hpp"

#include <span>

#include "media/codec/ebml.hpp"

extern "C" {
#include <libavutil/intreadwrite.h>
#include <libavutil/opt.h>
}

namespace ridgecast::media {
namespace {

constexpr Duration kDeclaredDurationTolerance = 200ms;

Duration get_start_time(const AVFormatContext& context) {
  return Duration(context.start_time == AV_NOPTS_VALUE ? 0 : context.start_time);
}

/// Returns 0 if the container declares none.
Duration get_declared_duration(const AVFormatContext& context, const AVStream* video) {
  // libavformat scales the duration of an AVI file by the share of it that is present.
  if (video != nullptr && context.iformat == av_find_input_format("avi")) {
    constexpr std::int64_t kUnknownFrameCount = 1 << 30;
    if (video->nb_frames >= kUnknownFrameCount) return {};
    return Duration(av_rescale_q(video->nb_frames, video->time_base, kMicroseconds));
  }
  return Duration(
      context.duration_estimation_method == AVFMT_DURATION_FROM_STREAM ? context.duration : 0);
}

/// Returns the offset at which the packets of an ASF file end, or 0 if `header` declares none.
std::int64_t read_asf_data_end(std::string_view header) {
  constexpr std::string_view kHeaderId = "\x30\x26\xb2\x75\x8e\x66\xcf\x11";
  constexpr std::string_view kFilePropertiesId = "\xa1\xdc\xab\x8c\x47\xa9\xcf\x11";
  constexpr std::size_t kFilePropertiesSize = 104;
  constexpr std::uint64_t kDataHeaderSize = 50;
  constexpr std::uint32_t kBroadcastFlag = 1;
  if (!header.starts_with(kHeaderId)) return 0;
  const std::string_view properties =
      header.substr(std::min(header.find(kFilePropertiesId), header.size()));
  if (properties.size() < kFilePropertiesSize || (AV_RL32(&properties[88]) & kBroadcastFlag) != 0)
    return 0;
  const std::uint64_t header_size = AV_RL64(&header[16]);
  const std::uint64_t packet_count = AV_RL64(&properties[56]);
  const std::uint64_t packet_size = AV_RL32(&properties[92]);
  return static_cast<std::int64_t>(header_size + kDataHeaderSize + packet_count * packet_size);
}

}  // namespace

void TruncationDetector::inspect_header(AVIOContext& stream) {
  constexpr std::uint64_t kEbmlHeaderId = 0x1a45dfa3;
  // One read stays within the buffer, so a pipe can seek back too.
  std::array<std::uint8_t, 4096> header{};
  const int read_count = avio_read_partial(&stream, header.data(), header.size());
  if (read_count <= 0) return;
  avio_seek(&stream, 0, SEEK_SET);
  declared_size_ = read_asf_data_end(to_string_view(ByteSpan(header).first(read_count)));
  ByteReader reader(ByteSpan(header).first(read_count));
  if (read_ebml_integer(reader, /*is_id=*/true) != kEbmlHeaderId) return;
  reader.read_bytes(read_ebml_integer(reader, /*is_id=*/false));
  if (read_ebml_integer(reader, /*is_id=*/true) != kSegmentId) return;
  const std::size_t remaining_count = reader.get_remaining().size();
  const std::uint64_t size = read_ebml_integer(reader, /*is_id=*/false);
  // A size with all of its bits set, seven for each byte, is unknown.
  const std::size_t bit_count = 7 * (remaining_count - reader.get_remaining().size());
  if (reader.has_more() && std::cmp_less(std::popcount(size), bit_count))
    declared_size_ = read_count - reader.get_remaining().size() + size;
}

void TruncationDetector::record_packet(const AVPacket& packet, bool is_video) {
  end_ = std::max(end_, Duration(std::max(packet.pts, packet.dts) + packet.duration));
  if (is_video) ++picture_count_;
  if (is_video && packet.dts != AV_NOPTS_VALUE) {
    const Duration time(packet.dts);
    picture_interval_ = time - picture_time_.value_or(time);
    picture_time_ = time;
  }
  is_last_packet_partial_ = (packet.flags & AV_PKT_FLAG_CORRUPT) != 0;
}

void TruncationDetector::check_size(AVFormatContext& context, std::int64_t byte_count) const {
  std::int64_t required_count = declared_size_;
  for (AVStream* stream : std::span(context.streams, context.nb_streams)) {
    const AVIndexEntry* last =
        avformat_index_get_entry(stream, avformat_index_get_entries_count(stream) - 1);
    if (last != nullptr) required_count = std::max(required_count, last->pos + last->size);
  }
  // MPEG-TS has no index, but its transport packets have one size.
  std::int64_t packet_size = 0;
  av_opt_get_int(&context, "ts_packetsize", AV_OPT_SEARCH_CHILDREN, &packet_size);
  if (required_count > byte_count || (packet_size > 0 && byte_count % packet_size != 0))
    throw_invalid_input("{} is truncated: its end is missing", input_.display_name);
}

std::int64_t TruncationDetector::count_bytes(AVIOContext& stream) const {
  if (input_.kind == InputKind::file) return avio_size(&stream);
  // A demuxer need not read what follows its last packet.
  std::array<std::uint8_t, 4096> buffer{};
  while (stream.pos < declared_size_ &&
         avio_read_partial(&stream, buffer.data(), buffer.size()) > 0) {
  }
  return stream.pos;
}

Duration TruncationDetector::estimate_video_end(const AVStream* video) const {
  if (video == nullptr || !picture_time_) return {};
  // Pictures are shown `video_delay` intervals after they are decoded.
  return *picture_time_ + picture_interval_ * (1 + video->codecpar->video_delay);
}

void TruncationDetector::check_end(AVFormatContext& context, const AVStream* video,
                                   const NoticeHandler& on_notice) const {
  const std::string& name = input_.display_name;
  if (context.pb != nullptr) check_size(context, count_bytes(*context.pb));
  if (is_last_packet_partial_) throw_invalid_input("{} is truncated inside a frame", name);
  if (video != nullptr && picture_count_ > 0 && picture_count_ == video->nb_frames) return;
  // Containers differ in whether their declared duration includes the start time.
  const Duration present = std::max(end_, get_duration(context));
  const Duration declared = get_declared_duration(context, video);
  if (std::max(present, estimate_video_end(video)) + kDeclaredDurationTolerance >= declared) return;
  const std::string lengths = fmt::format("it declares {:.1f} s but ends after {:.1f} s",
                                          to_seconds(declared), to_seconds(present));
  if (input_.kind == InputKind::file) throw_invalid_input("{} is truncated: {}", name, lengths);
  on_notice(fmt::format("warning: {} may be truncated: {}", name, lengths));
}

Duration TruncationDetector::get_duration(const AVFormatContext& context) const {
  return std::max(end_, get_start_time(context)) - get_start_time(context);
}

}  // namespace ridgecast::media
