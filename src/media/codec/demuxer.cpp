#include "media/codec/demuxer.hpp"

#include <span>

#include "media/codec/caption_decoder.hpp"
#include "media/codec/codec_names.hpp"
#include "media/codec/concat_list.hpp"
#include "media/codec/container_orientation.hpp"
#include "media/codec/srt_listener.hpp"

extern "C" {
#include <libavdevice/avdevice.h>
#include <libavutil/adler32.h>
}

namespace ridgecast::media {
namespace {

constexpr Duration kRealTimeProbeDuration = 500ms;
/// Five seconds of video.
constexpr std::uint64_t kStartPacketCount = 150;

PacketPtr copy_packet(const AVPacket& packet) {
  PacketPtr copy(av_packet_clone(&packet));
  check_status(av_packet_make_writable(copy.get()), "copy a packet");
  return copy;
}

/// The size and the first bytes tell one recording from another.
std::uint32_t compute_checksum(const AVPacket& packet) {
  constexpr int kMaxByteCount = 4096;
  return av_adler32_update(1, packet.data, std::min(packet.size, kMaxByteCount)) ^ packet.size;
}

/// Returns true for the formats of images that can also be animated.
bool is_image_format(const AVFormatContext& context) {
  const AVDictionaryEntry* brand = av_dict_get(context.metadata, "major_brand", nullptr, 0);
  const std::string_view type = brand != nullptr ? brand->value : context.iformat->name;
  return type == "gif" || type == "apng" || type == "avif" || type == "avis";
}

bool has_failed_to_listen(const Input& input, int status) {
  return status == AVERROR(EADDRINUSE) || status == AVERROR(EADDRNOTAVAIL) ||
         status == AVERROR(EACCES) ||
         (input.url.starts_with("srt:") && input.options.at("mode") == "listener" &&
          input.url.find("mode=rendezvous") == std::string::npos && !has_started_srt_listener());
}

/// Parameters that this cannot find are taken from the decoded frames.
void probe_streams(AVFormatContext& context) {
  // The probe overwrites what the container states with the decoder's defaults.
  std::vector<std::pair<AVFieldOrder, AVChannelLayout>> stated;
  for (const AVStream* stream : std::span(context.streams, context.nb_streams)) {
    stated.emplace_back(stream->codecpar->field_order, stream->codecpar->ch_layout);
  }
  avformat_find_stream_info(&context, nullptr);
  for (AVStream** stream = context.streams; const auto& [field_order, layout] : stated) {
    AVCodecParameters& codec = *(*stream++)->codecpar;
    if (field_order != AV_FIELD_UNKNOWN) codec.field_order = field_order;
    if (layout.order != AV_CHANNEL_ORDER_AMBISONIC) continue;
    check_status(av_channel_layout_copy(&codec.ch_layout, &layout), "copy a channel layout");
  }
}

/// The demuxer of a list reads each part as far as it goes, and checks none.
void check_concat_parts(const Input& list) {
  for (const Input& part : list_whole_parts(list)) {
    AVFormatContext* context = nullptr;
    // A part that cannot be opened fails when the list reaches it.
    if (avformat_open_input(&context, part.url.c_str(), nullptr, nullptr) < 0) continue;
    const FfmpegPtr<AVFormatContext, avformat_close_input> owner(context);
    if (context->pb == nullptr) continue;
    TruncationDetector detector(part);
    avio_seek(context->pb, 0, SEEK_SET);
    detector.inspect_header(*context);
    detector.check_size(*context, avio_size(context->pb));
  }
}

}  // namespace

Demuxer::Demuxer(const Input& input, bool is_live, std::function<bool()> is_stop_requested,
                 NoticeHandler on_notice, const FileSummary* verified_file)
    : input_(input),
      is_real_time_(is_live && input.kind != InputKind::file),
      is_stop_requested_(std::move(is_stop_requested)),
      on_notice_(std::move(on_notice)),
      verified_file_(verified_file),
      context_(open_input()),
      video_(*context_, AVMEDIA_TYPE_VIDEO),
      audio_(*context_, AVMEDIA_TYPE_AUDIO, video_.get_stream()),
      subtitles_(find_subtitle_track(*context_)),
      corrector_(
          [this](Duration step) {
            on_notice_(
                fmt::format("The timestamps of {} jump by {:+.1f} s: removed as a clock reset",
                            input_.display_name, to_seconds(step)));
          },
          /*should_keep_pauses=*/!is_real_time_ &&
              (context_->iformat->flags & AVFMT_TS_DISCONT) == 0) {
  if (is_real_time_ && video_.get_stream() == nullptr) {
    on_notice_("Waiting for video: " + describe_missing_video());
  }
}

bool Demuxer::should_interrupt() {
  if (!is_interrupted_ && (is_stop_requested_() || (key_check_ && key_check_->has_wrong_key()) ||
                           (read_deadline_ && std::chrono::steady_clock::now() > *read_deadline_ &&
                            should_disconnect_()))) {
    is_interrupted_ = true;
  }
  return is_interrupted_;
}

Demuxer::ContextPtr Demuxer::open_input() {
  av_log_set_level(AV_LOG_QUIET);
  avdevice_register_all();
  AVFormatContext* context = avformat_alloc_context();
  context->interrupt_callback = {
      [](void* self) { return static_cast<Demuxer*>(self)->should_interrupt() ? 1 : 0; }, this};
  if (is_real_time_) context->max_analyze_duration = kRealTimeProbeDuration.count();
  AVDictionary* options = nullptr;
  for (const auto& [key, value] : input_.options) {
    av_dict_set(&options, key.c_str(), value.c_str(), 0);
  }
  if (!is_real_time_) inspect_first_stream(*context);
  if (!input_.stream_key.empty()) key_check_.emplace(input_.stream_key);
  const std::string url = key_check_ ? StreamKeyCheck::get_listener_url(input_.url) : input_.url;
  std::optional<LogListener> header_listener;
  if (!key_check_) {
    header_listener.emplace(
        [this](std::string_view format, std::va_list /*arguments*/, bool /*is_demuxer_error*/) {
          truncation_detector_.record_missing_segment(format);
        });
  }
  const int status = avformat_open_input(
      &context, url.c_str(), input_.is_device ? av_find_input_format("v4l2") : nullptr, &options);
  header_listener.reset();
  ContextPtr owner(context);
  const FfmpegPtr<AVDictionary, av_dict_free> unused_options(options);

  const std::string& name = input_.display_name;
  if (key_check_ && (status < 0 ? key_check_->has_wrong_key() : !key_check_->has_correct_key()))
    throw_invalid_input("a sender at {} is refused: its stream key is not the URL's", name);
  key_check_.reset();
  if (truncation_detector_.has_byte_ranges())
    throw_invalid_input(
        "{} lists byte ranges, which cannot be read; remux its media files into one", name);
  if (status == AVERROR_INVALIDDATA || status == AVERROR_EOF) {
    throw_invalid_input("{} is not a video file, or is truncated before its index", name);
  }
  if (input_.kind == InputKind::listener && status < 0 && has_failed_to_listen(input_, status)) {
    throw BindFailure(ErrorCode::invalid_input,
                      fmt::format("cannot listen at {}: {}", name, describe_status(status)));
  }
  if (status < 0) throw_invalid_input("cannot open {}: {}", name, describe_status(status));
  if (const auto* unused = av_dict_get(options, "", nullptr, AV_DICT_IGNORE_SUFFIX)) {
    throw_invalid_input("{} has no input option '{}'", name, unused->key);
  }
  check_format(*context);
  if (context->iformat == av_find_input_format("mpegts")) history_.emplace(*context);
  if (!is_real_time_) truncation_detector_.record_format(*context);
  import_orientations(*context);
  const LogListener listener = truncation_detector_.watch_log();
  probe_streams(*context);
  return owner;
}

/// A pipe cannot return to its header once libavformat has parsed it.
void Demuxer::inspect_first_stream(AVFormatContext& context) {
  context.opaque = this;
  open_stream_ =
      std::exchange(context.io_open, [](AVFormatContext* opened, AVIOContext** stream,
                                        const char* url, int flags, AVDictionary** options) {
        Demuxer& self = *static_cast<Demuxer*>(opened->opaque);
        opened->io_open = self.open_stream_;
        const int status = opened->io_open(opened, stream, url, flags, options);
        if (status >= 0 && stream == &opened->pb) self.truncation_detector_.inspect_header(*opened);
        // libavformat would misread the ranges of a local file, and never return.
        if (!self.truncation_detector_.has_byte_ranges()) return status;
        avio_closep(stream);
        return AVERROR_PATCHWELCOME;
      });
}

void Demuxer::check_format(const AVFormatContext& context) const {
  const std::string& name = input_.display_name;
  const std::string_view format = context.iformat->name;
  if (format == "tty") throw_invalid_input("{} is text, not a video file", name);
  if (input_.kind == InputKind::file &&
      (format == "image2" || format == "ico" || format.ends_with("_pipe"))) {
    throw_invalid_input("{} is a still image, or several with no frame rate, not a video file",
                        name);
  }
  // libavformat would skip to the end of such a playlist, and wait for more.
  if (!is_real_time_ && format == "hls" && context.duration == AV_NOPTS_VALUE) {
    throw_invalid_input("{} is unfinished or truncated: it lacks #EXT-X-ENDLIST", name);
  }
}

std::string Demuxer::describe_missing_video() const {
  std::string message = input_.display_name + " has no video track";
  for (const AVStream* stream : std::span(context_->streams, context_->nb_streams)) {
    const AVMediaType type = stream->codecpar->codec_type;
    if (type != AVMEDIA_TYPE_UNKNOWN && type != AVMEDIA_TYPE_DATA) continue;
    message += fmt::format("; track {} has the unsupported codec '{}'", stream->index,
                           describe_codec(*stream->codecpar));
  }
  return message;
}

/// MP4's demuxer returns packets in the order of the file unless they are over 1 s apart.
bool Demuxer::may_precede_subtitle() const {
  constexpr Duration kReadAheadTime = 1500ms;
  constexpr std::size_t kMaxReadAheadCount = 1024;
  if (subtitles_ == nullptr || is_real_time_ || !is_fragmented()) return false;
  const AVPacket& first = *packets_.front();
  return &get_stream(first) != subtitles_ && packets_.size() < kMaxReadAheadCount &&
         packets_.back()->dts < first.dts + kReadAheadTime.count();
}

PacketPtr Demuxer::read_packet(std::function<bool()> should_disconnect) {
  should_disconnect_ = std::move(should_disconnect);
  while (read_status_ >= 0 && (packets_.empty() || may_precede_subtitle())) select_next_packets();
  read_deadline_.reset();
  if (packets_.empty()) return nullptr;
  PacketPtr packet = std::move(packets_.front());
  packets_.pop_front();
  return packet;
}

bool Demuxer::is_audio_expected() const {
  const auto is_starting = [](const auto& entry) { return entry.second < kStartPacketCount; };
  return audio_.get_stream() != nullptr || ((context_->ctx_flags & AVFMTCTX_NOHEADER) != 0 &&
                                            std::ranges::all_of(packet_counts_, is_starting));
}

bool Demuxer::is_fragmented() const { return context_->iformat == av_find_input_format("mp4"); }

bool Demuxer::is_open() const {
  return read_status_ >= 0 && !is_interrupted_ &&
         (context_->pb == nullptr || context_->pb->eof_reached == 0);
}

void Demuxer::check_end() const {
  if (read_status_ == AVERROR_EXIT) throw_invalid_input("{} stopped sending", input_.display_name);
  if (read_status_ != AVERROR_EOF) {
    throw_invalid_input("cannot read {}: {}", input_.display_name, describe_status(read_status_));
  }
  if (TrackSelector(*context_, AVMEDIA_TYPE_VIDEO).get_stream() == nullptr) {
    throw_invalid_input("{}", describe_missing_video());
  }
  if (!is_real_time_) truncation_detector_.check_end(*context_, video_.get_stream(), on_notice_);
}

/// A null `packet` stands for the end of the input.
void Demuxer::check_unchanged(const AVPacket* packet) const {
  if (verified_file_ == nullptr || read_packet_count_ >= verified_file_->packet_checksums.size())
    return;
  if (packet == nullptr ||
      compute_checksum(*packet) != verified_file_->packet_checksums[read_packet_count_]) {
    throw_invalid_input("{} was truncated, changed or became unreadable while it was read",
                        input_.display_name);
  }
}

PacketPtr Demuxer::read_container_packet() {
  PacketPtr packet(av_packet_alloc());
  // A demuxer can repeat a read that timed out, so the protocol's own timeout is not a bound.
  if (input_.can_reconnect()) read_deadline_ = std::chrono::steady_clock::now() + kReadTimeout;
  {
    const LogListener listener = truncation_detector_.watch_log();
    read_status_ = av_read_frame(context_.get(), packet.get());
  }
  if (history_ && history_->has_lost_sync()) truncation_detector_.record_skipped_data();
  check_unchanged(read_status_ < 0 ? nullptr : packet.get());
  if (read_status_ < 0) return nullptr;
  ++read_packet_count_;
  if (input_.is_device) {
    // The packet is in the driver's memory, which is unmapped before its frame is last used.
    packet = copy_packet(*packet);
  }
  av_packet_rescale_ts(packet.get(), get_stream(*packet).time_base, kMicroseconds);
  truncation_detector_.record_packet(*packet, video_.is_candidate(get_stream(*packet)));
  return packet;
}

void Demuxer::select_next_packets() {
  PacketPtr packet = read_container_packet();
  if (!packet) {
    for (TrackSelector* track : {&video_, &audio_}) {
      const AVStream* previous_stream = track->get_stream();
      continue_track(*track, previous_stream, track->flush_packets());
    }
    return;
  }
  const AVStream& stream = get_stream(*packet);
  if (subtitles_ == nullptr && stream.codecpar->codec_type == AVMEDIA_TYPE_SUBTITLE)
    subtitles_ = find_subtitle_track(*context_);
  if (&stream == subtitles_) {
    if (packet->pts != AV_NOPTS_VALUE) packet->pts += corrector_.get_video_offset().count();
    return packets_.push_front(std::move(packet));
  }
  TrackSelector& track = audio_.is_candidate(stream) ? audio_ : video_;
  if (!track.is_candidate(stream)) return record_dropped_track(stream);
  if (&track == &audio_ && video_.is_in_dropped_program(stream)) {
    track_notices_.insert(
        fmt::format("Track {} of {} is not published: it is another programme's sound",
                    stream.index, input_.display_name));
    return;
  }
  if (++packet_counts_[stream.index] == 1 && context_->iformat == av_find_input_format("flv")) {
    reject_enhanced_rtmp(*packet);
  }
  const AVStream* previous_stream = track.get_stream();
  continue_track(track, previous_stream, track.select_packets(std::move(packet)));
}

void Demuxer::continue_track(const TrackSelector& track, const AVStream* previous_stream,
                             std::deque<PacketPtr> packets) {
  const bool has_history = history_ && &track == &video_;
  for (PacketPtr& packet : packets) {
    const AVStream& stream = get_stream(*packet);
    if (previous_stream != nullptr && previous_stream != &stream) {
      if (has_history) {
        for (PacketPtr& picture : history_->read_held_pictures(*previous_stream, packet->pos))
          queue_packet(std::move(picture));
      }
      const char* track_name = av_get_media_type_string(stream.codecpar->codec_type);
      on_notice_(context_->nb_programs == 0
                     ? fmt::format("The {} track changed its codec", track_name)
                     : fmt::format("The {} track moved from PID {} to PID {}", track_name,
                                   previous_stream->id, stream.id));
    }
    previous_stream = &stream;
    if (has_history) history_->record_picture(*packet);
    queue_packet(std::move(packet));
  }
  if (track.has_concurrent_stream()) {
    const AVStream& stream = *track.get_stream();
    track_notices_.insert(
        fmt::format("{} has several {} tracks; only track {} is published", input_.display_name,
                    av_get_media_type_string(stream.codecpar->codec_type), stream.index));
  }
}

void Demuxer::record_dropped_track(const AVStream& stream) {
  const AVCodecParameters& codec = *stream.codecpar;
  // Cover art, a time code and MPEG-TS's programme guide are metadata, not tracks.
  if (codec.codec_type == AVMEDIA_TYPE_VIDEO || codec.codec_tag == MKTAG('t', 'm', 'c', 'd') ||
      codec.codec_id == AV_CODEC_ID_EPG) {
    return;
  }
  track_notices_.insert(fmt::format(
      "Track {} of {} is not published: it has {} ({})", stream.index, input_.display_name,
      codec.codec_type == AVMEDIA_TYPE_SUBTITLE ? "further subtitles or subtitles as pictures"
                                                : "data or an unsupported codec",
      describe_codec(codec)));
}

void Demuxer::queue_packet(PacketPtr packet) {
  const auto arrival_time = is_real_time_ ? std::optional(get_monotonic_time()) : std::nullopt;
  corrector_.correct_packet(*packet, audio_.is_candidate(get_stream(*packet)), arrival_time);
  packets_.push_back(std::move(packet));
}

FileSummary Demuxer::verify_file() {
  if (context_->pb != nullptr) truncation_detector_.check_size(*context_, avio_size(context_->pb));
  if (context_->iformat == av_find_input_format("concat")) check_concat_parts(input_);
  FileSummary summary;
  PictureSizeProbe size_probe;
  while (PacketPtr packet = read_container_packet()) {
    summary.packet_checksums.push_back(compute_checksum(*packet));
    if (!video_.is_candidate(get_stream(*packet))) continue;
    for (const PacketPtr& picture : video_.select_packets(std::move(packet)))
      size_probe.inspect_packet(get_stream(*picture), *picture);
  }
  for (const PacketPtr& picture : video_.flush_packets())
    size_probe.inspect_packet(get_stream(*picture), *picture);
  summary.largest_picture = size_probe.get_largest_picture();
  check_end();
  if (summary.packet_checksums.size() <= context_->nb_streams && is_image_format(*context_))
    throw_invalid_input("{} is a still image, not a video file", input_.display_name);
  summary.duration = truncation_detector_.get_duration(*context_);
  return summary;
}

}  // namespace ridgecast::media
