#include "media/codec/truncation_detector.hpp"

#include <span>

#include "media/codec/appended_recording.hpp"
#include "media/codec/ebml.hpp"

extern "C" {
#include <libavutil/intreadwrite.h>
#include <libavutil/opt.h>
}

namespace ridgecast::media {
namespace {

constexpr Duration kDeclaredDurationTolerance = 200ms;
constexpr std::array<std::string_view, 6> kFormatsWithUnreadTail{"asf",           "avi", "flv",
                                                                 "matroska,webm", "mxf", "ogg"};
constexpr std::int64_t kMaxOggPageSize = 65'307;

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

/// Returns the size of an uncompressed SWF file, or 0 if `header` declares none.
std::int64_t read_swf_size(std::string_view header) {
  // ffmpeg leaves this in a pipe.
  constexpr std::int64_t kPlaceholderSize = 100 << 20;
  if (!header.starts_with("FWS") || header.size() < 8) return 0;
  const std::int64_t size = AV_RL32(&header[4]);
  return size == kPlaceholderSize ? 0 : size;
}

/// Searches a DASH manifest, and returns `stream` to its start.
bool lists_byte_ranges(AVIOContext& stream) {
  constexpr std::int64_t kMaxManifestSize = 8 << 20;
  Bytes manifest(std::clamp<std::int64_t>(avio_size(&stream), 0, kMaxManifestSize));
  if (manifest.empty()) return false;
  avio_read(&stream, manifest.data(), static_cast<int>(manifest.size()));
  avio_seek(&stream, 0, SEEK_SET);
  return to_string_view(manifest).find("mediaRange=") != std::string_view::npos;
}

/// Returns true for an Ogg file that ends inside a page. It moves the read position.
bool has_partial_ogg_page(const AVInputFormat& format, AVIOContext& stream) {
  constexpr std::size_t kSegmentCountOffset = 26;
  if (&format != av_find_input_format("ogg") || stream.seekable == 0) return false;
  Bytes tail(std::min(avio_size(&stream), kMaxOggPageSize));
  // The demuxer can read all of a short pipe with its header.
  if (tail.empty()) return false;
  avio_seek(&stream, avio_size(&stream) - std::ssize(tail), SEEK_SET);
  avio_read(&stream, tail.data(), static_cast<int>(tail.size()));
  const std::string_view text = to_string_view(tail);
  for (auto offset = text.find("OggS"); offset != std::string_view::npos;
       offset = text.find("OggS", offset + 1)) {
    ByteReader page(ByteSpan(tail).subspan(offset));
    page.read_bytes(kSegmentCountOffset);
    for (const std::uint8_t size : page.read_bytes(page.read_integer<std::uint8_t>()))
      page.read_bytes(size);
    // Some programs append a tag to the last page.
    if (page.is_valid() && !to_string_view(page.get_remaining()).starts_with('O')) return false;
  }
  return true;
}

/// A program that writes FLV to a pipe leaves 0 in the header's `filesize`. Returns false if
/// `header` has only a part of the metadata.
bool is_finalized_flv(std::string_view header) {
  using namespace std::string_view_literals;
  constexpr std::string_view kUnknownSize = "\10filesize\0\0\0\0\0\0\0\0\0"sv;
  constexpr std::size_t kMetadataSizeOffset = 14;
  constexpr std::size_t kMetadataOffset = 24;
  return header.starts_with("FLV") && header.size() > kMetadataOffset &&
         header.size() >= kMetadataOffset + AV_RB24(&header[kMetadataSizeOffset]) &&
         header.find(kUnknownSize) == std::string_view::npos;
}

/// No unit of an Annex B stream has three zero bytes in a row. Encoders pad units with a few.
bool contains_zero_run(const AVPacket& packet) {
  constexpr int kMinRunSize = 256;
  const ByteSpan bytes(packet.data, packet.size);
  return std::search_n(bytes.begin(), bytes.end(), kMinRunSize, 0) != bytes.end();
}

[[noreturn]] void throw_appended_recording(const std::string& name, std::int64_t offset) {
  throw_invalid_input("{} has another recording near byte {}; publish each one separately", name,
                      offset);
}

[[noreturn]] void throw_damaged_fragment(const std::string& name, std::int64_t offset) {
  throw_invalid_input("{} is damaged or truncated at byte {}: the rest cannot be read", name,
                      offset);
}

}  // namespace

void TruncationDetector::inspect_header(AVFormatContext& context) {
  AVIOContext& stream = *context.pb;
  constexpr std::uint64_t kEbmlHeaderId = 0x1a45dfa3;
  // One read stays within the buffer, so a pipe can seek back too.
  std::array<std::uint8_t, 4096> header{};
  const int read_count = avio_read_partial(&stream, header.data(), header.size());
  if (read_count <= 0) return;
  avio_seek(&stream, 0, SEEK_SET);
  const std::string_view header_text = to_string_view(ByteSpan(header).first(read_count));
  // The MP4 demuxer keeps the stream with which it has read the header.
  if (input_.kind == InputKind::pipe && header_text.find("ftyp") == sizeof(std::uint32_t)) {
    pipe_recording_.emplace(
        context, std::bind_front(&PipedMovieScanner::add_bytes, &movie_scanner_.emplace()));
    return;
  }
  has_byte_ranges_ =
      header_text.find("<MPD") != std::string_view::npos && lists_byte_ranges(stream);
  declared_size_ = std::max(read_asf_data_end(header_text), read_swf_size(header_text));
  // get_declared_duration() ignores the placeholder in a streamed AVI header.
  is_duration_final_ = is_finalized_flv(header_text) || header_text.starts_with("RIFF");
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

void TruncationDetector::record_format(AVFormatContext& context) {
  const std::string_view format = context.iformat->name;
  is_raw_bitstream_ = format == "h264" || format == "hevc";
  if (input_.kind != InputKind::pipe) return;
  if (is_resynchronizing_format(format)) {
    pipe_recording_.emplace(context, std::bind_front(&PipedContainerScanner::add_bytes,
                                                     &container_scanner_.emplace(format)));
  } else if (std::ranges::count(kFormatsWithUnreadTail, format) > 0) {
    pipe_recording_.emplace(context);
  }
}

LogListener TruncationDetector::watch_log() {
  return LogListener(
      [this](std::string_view format, std::va_list /*arguments*/, bool is_demuxer_error) {
        has_skipped_data_ |= is_demuxer_error;
        record_missing_segment(format);
        has_second_movie_ |= format.starts_with("Found duplicated MOOV");
        has_partial_block_ |= format.starts_with("File ended prematurely");
      });
}

void TruncationDetector::record_missing_segment(std::string_view format) {
  const bool is_hls_segment = format.starts_with("Failed to open segment");
  // The DASH demuxer estimates the number of segments, so it can also try one past the end.
  has_missing_segment_ |= is_hls_segment || format.starts_with("Failed to open fragment");
  has_skipped_data_ |= is_hls_segment;
}

void TruncationDetector::record_picture_time(Duration time) {
  constexpr Duration kMinRestartStep = 500ms;
  const Duration interval = time - picture_time_.value_or(time);
  picture_time_ = time;
  has_gap_before_picture_ = max_picture_interval_ > 0s && 2 * interval > 3 * max_picture_interval_;
  max_picture_interval_ = std::max(max_picture_interval_, interval);
  if (interval < -kMinRestartStep) {
    restart_total_ += picture_interval_ - interval;
  } else {
    picture_interval_ = interval;
  }
}

void TruncationDetector::record_packet(const AVPacket& packet, bool is_video) {
  end_ = std::max(end_, Duration(std::max(packet.pts, packet.dts) + packet.duration));
  if (is_video) ++picture_count_;
  // The DV demuxer pads a partial frame, and also makes one of a trailing tag.
  constexpr std::uint16_t kDvHeaderId = 0x1f07;
  if (is_video && packet.size >= 2 && AV_RB16(packet.data) == kDvHeaderId)
    dv_end_offset_ = packet.pos + packet.size;
  if (is_video && packet.dts != AV_NOPTS_VALUE) record_picture_time(Duration(packet.dts));
  has_zero_run_ = has_zero_run_ || (is_raw_bitstream_ && contains_zero_run(packet));
  ++packet_count_;
  track_durations_[packet.stream_index] += Duration(packet.duration);
  if (packet.pos >= 0) end_offset_ = std::max(end_offset_, packet.pos + packet.size);
  if (pipe_recording_) pipe_recording_->discard_bytes(end_offset_ - kMaxOggPageSize);
  is_last_packet_partial_ = (packet.flags & AV_PKT_FLAG_CORRUPT) != 0;
  has_flagged_packet_ |= is_last_packet_partial_;
  if (is_video) record_picture_flags(packet);
}

void TruncationDetector::record_picture_flags(const AVPacket& packet) {
  // The demuxer and its parser each hold one picture when a continuity counter jumps.
  constexpr std::int64_t kHeldPictureCount = 2;
  if (is_last_packet_partial_ && !flagged_picture_index_) flagged_picture_index_ = picture_count_;
  if (!flagged_picture_index_) return;
  has_flag_between_key_frames_ |= has_gap_before_picture_;
  if ((packet.flags & AV_PKT_FLAG_KEY) != 0) {
    flagged_picture_index_.reset();
  } else if (picture_count_ - *flagged_picture_index_ >= kHeldPictureCount) {
    has_flag_between_key_frames_ = true;
  }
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
  if (context.iformat == av_find_input_format("dv")) required_count = dv_end_offset_;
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

void TruncationDetector::check_tail(const AVInputFormat& format, AVIOContext& stream,
                                    std::int64_t first_offset) const {
  const std::string& name = input_.display_name;
  if (has_partial_ogg_page(format, stream))
    throw_invalid_input("{} is truncated inside a frame", name);
  if (end_offset_ == 0) return;
  // Within its declared size, a file can have another one as an attachment.
  const std::int64_t search_offset =
      std::max({end_offset_, declared_size_, first_offset}) - first_offset;
  if (const auto offset = find_appended_recording(format, stream, search_offset))
    throw_appended_recording(name, first_offset + *offset);
}

void TruncationDetector::check_pipe_tail(const AVFormatContext& context) const {
  // What follows the packets, such as an index, is far shorter than the history.
  const std::int64_t end_offset = end_offset_ + RecordingStream::kMaxHistorySize / 2;
  if (end_offset_ > 0 &&
      avio_seek(context.pb, std::max(end_offset, avio_tell(context.pb)), SEEK_SET) >= 0) {
    throw_invalid_input("{} has another recording or damage near byte {}", input_.display_name,
                        end_offset_);
  }
  pipe_recording_->replay_bytes(end_offset, /*is_seekable=*/true, [&](AVIOContext& stream) {
    check_tail(*context.iformat, stream, pipe_recording_->get_first_offset());
  });
}

void TruncationDetector::check_piped_movie(AVIOContext& stream) const {
  if (!movie_scanner_) return;
  std::array<std::uint8_t, 4096> buffer{};
  while (!movie_scanner_->is_finished() &&
         avio_read_partial(&stream, buffer.data(), buffer.size()) > 0) {
  }
  if (const auto offset = movie_scanner_->find_appended_recording(end_offset_))
    throw_appended_recording(input_.display_name, *offset);
  if (const auto offset = movie_scanner_->find_truncated_fragment())
    throw_damaged_fragment(input_.display_name, *offset);
}

bool TruncationDetector::has_zeroed_data(const AVFormatContext& context) const {
  // The MXF demuxer searches for the next key, and each track declares its exact duration.
  constexpr Duration kRoundingTolerance = 10ms;
  if (context.iformat != av_find_input_format("mxf")) return has_zero_run_;
  return std::ranges::any_of(track_durations_, [&](const auto& track) {
    const AVStream& stream = *context.streams[track.first];
    if (track.second == 0s || stream.duration == AV_NOPTS_VALUE) return false;
    const Duration declared(av_rescale_q(stream.duration, stream.time_base, kMicroseconds));
    // Each packet's duration is rounded to a microsecond.
    return track.second + kRoundingTolerance + 1us * packet_count_ < declared;
  });
}

bool TruncationDetector::check_movie(const AVFormatContext& context) const {
  constexpr std::int64_t kMaxIndexEntrySize = 32;
  constexpr std::int64_t kMaxIndexHeaderSize = 4096;
  if (context.iformat != av_find_input_format("mp4")) return false;
  if (context.pb->seekable != 0) {
    if (const auto offset = find_damaged_fragment(*context.pb, end_offset_))
      throw_damaged_fragment(input_.display_name, *offset);
    return false;
  }
  // The header of a fragmented file lists at most the first fragment's pictures.
  std::int64_t listed_picture_count = 0;
  for (const AVStream* stream : std::span(context.streams, context.nb_streams)) {
    if (stream->codecpar->codec_type == AVMEDIA_TYPE_VIDEO)
      listed_picture_count += stream->nb_frames;
  }
  if (picture_count_ <= listed_picture_count) {
    if (has_second_movie_) throw_appended_recording(input_.display_name, end_offset_);
    return false;
  }
  return context.pb->pos - end_offset_ > kMaxIndexHeaderSize + kMaxIndexEntrySize * packet_count_;
}

void TruncationDetector::check_end(AVFormatContext& context, const AVStream* video,
                                   const NoticeHandler& on_notice) const {
  const std::string& name = input_.display_name;
  if (context.pb != nullptr) check_size(context, count_bytes(*context.pb));
  const bool has_partial_raw_picture = context.iformat == av_find_input_format("yuv4mpegpipe") &&
                                       picture_count_ > 0 && count_bytes(*context.pb) > end_offset_;
  if (is_last_packet_partial_ || has_partial_block_ || has_partial_raw_picture) {
    throw_invalid_input("{} is truncated inside a frame", name);
  }
  if (const auto offset =
          container_scanner_ ? container_scanner_->find_appended_recording() : std::nullopt)
    throw_appended_recording(name, *offset);
  if (movie_scanner_) {
    check_piped_movie(*context.pb);
  } else if (pipe_recording_) {
    check_pipe_tail(context);
  } else if (context.pb != nullptr) {
    check_tail(*context.iformat, *context.pb, 0);
  }
  // The Matroska demuxer reads on into another file, and skips what the first one's tracks lack.
  if (context.iformat == av_find_input_format("matroska") && has_skipped_data_ &&
      declared_size_ > 0 && end_offset_ > declared_size_) {
    throw_appended_recording(name, declared_size_);
  }
  const bool has_unread_fragment = check_movie(context);
  // The AVI demuxer skips damage with no message.
  const bool lacks_indexed_picture = video != nullptr &&
                                     context.iformat == av_find_input_format("avi") &&
                                     picture_count_ < avformat_index_get_entries_count(video);
  // An HLS segment, which begins with a key frame, may restart the continuity counters.
  const bool has_corrupt_packet = context.iformat == av_find_input_format("hls")
                                      ? has_flag_between_key_frames_
                                      : has_flagged_packet_;
  const Duration declared = get_declared_duration(context, video);
  const bool lacks_segment =
      has_missing_segment_ && std::ranges::any_of(track_durations_, [&](const auto& track) {
        return track.second + kDeclaredDurationTolerance < declared;
      });
  if (lacks_segment || has_skipped_data_ || has_corrupt_packet || lacks_indexed_picture ||
      has_unread_fragment || has_zeroed_data(context)) {
    on_notice(fmt::format("{} is damaged or spliced: some frames may be missing or wrong", name));
  }
  check_duration(context, video, on_notice);
}

void TruncationDetector::check_duration(const AVFormatContext& context, const AVStream* video,
                                        const NoticeHandler& on_notice) const {
  if (video != nullptr && picture_count_ > 0 && picture_count_ == video->nb_frames) return;
  const std::string_view format = context.iformat->name;
  const bool is_playlist = format == "hls" || format == "dash";
  const Duration start = get_start_time(context);
  // A playlist declares the sum of its segments, whose timestamps can restart.
  const Duration end = is_playlist && restart_total_ > 0s
                           ? estimate_video_end(video) + restart_total_
                           : std::max({end_, start, estimate_video_end(video)});
  // Other containers differ in whether their declared duration includes the start time.
  const Duration longest = end - std::min(start, Duration{});
  const Duration present = is_playlist ? end - start : longest;
  const Duration declared = get_declared_duration(context, video);
  const Duration required = declared - kDeclaredDurationTolerance;
  if (present >= required) return;
  const std::string lengths = fmt::format("it declares {:.1f} s but ends after {:.1f} s",
                                          to_seconds(declared), to_seconds(present));
  // An intact playlist may round the durations of its segments up.
  const bool is_certain = has_missing_segment_ || longest < required;
  if (is_certain && (input_.kind == InputKind::file || is_duration_final_))
    throw_invalid_input("{} is truncated: {}", input_.display_name, lengths);
  on_notice(fmt::format("warning: {} may be truncated: {}", input_.display_name, lengths));
}

Duration TruncationDetector::get_duration(const AVFormatContext& context) const {
  return std::max(end_, get_start_time(context)) - get_start_time(context);
}

}  // namespace ridgecast::media
