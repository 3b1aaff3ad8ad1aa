#include "media/codec/video_file_writer.hpp"

#include "base/wire.hpp"
#include "media/format/vp9_level.hpp"

namespace ridgecast::media {
namespace {

constexpr int kVideoStream = 0;
constexpr int kAudioStream = 1;
constexpr std::array<AVRational, 2> kSampleDurations{
    {{1, kFrameRate}, {kSamplesPerAudioPacket, kAudioSampleRate}}};

constexpr EncoderSettings kH264Encoder{"libx264", "preset=veryfast:crf=15:g=60:threads=8"};
constexpr EncoderSettings kVp9Encoder{
    "libvpx-vp9", "deadline=realtime:cpu-used=7:row-mt=1:crf=15:b=0:g=60:threads=8"};
constexpr EncoderSettings kAacEncoder{"aac", "b=160k:aac_coder=fast"};

/// Returns the settings by stream index. A track whose settings have no `name` is copied.
std::array<EncoderSettings, 2> choose_encoders(std::string_view container_name,
                                               VideoEncoding encoding) {
  if (encoding == VideoEncoding::stored) return {};
  if (container_name == "mp4") return {kH264Encoder, kAacEncoder};
  return {container_name == "webm" ? kVp9Encoder : kH264Encoder, {}};
}

void configure_video_stream(AVStream& stream, std::span<const FrameSize> layer_sizes) {
  const FrameSize size = layer_sizes.back();
  stream.time_base = kSampleDurations[kVideoStream];
  stream.avg_frame_rate = {kFrameRate, 1};
  AVCodecParameters& codec = *stream.codecpar;
  codec.codec_type = AVMEDIA_TYPE_VIDEO;
  codec.codec_id = AV_CODEC_ID_VP9;
  codec.format = AV_PIX_FMT_YUV420P;
  codec.level = compute_vp9_level(layer_sizes);
  codec.width = size.width;
  codec.height = size.height;
  codec.color_range = AVCOL_RANGE_MPEG;
  codec.color_primaries = AVCOL_PRI_BT709;
  codec.color_trc = AVCOL_TRC_BT709;
  codec.color_space = AVCOL_SPC_BT709;
}

/// Returns the identification header of RFC 7845, whose integers are little-endian.
Bytes build_opus_header() {
  Bytes header;
  ByteWriter writer(header);
  writer.write_bytes(to_bytes("OpusHead"));
  writer.write_integer<std::uint8_t>(1);  // Version.
  writer.write_integer<std::uint8_t>(kAudioChannelCount);
  writer.write_integer<std::uint16_t>(0);  // Pre-skip.
  writer.write_integer(boost::endian::endian_reverse(std::uint32_t{kAudioSampleRate}));
  writer.write_integer<std::uint16_t>(0);  // Output gain.
  writer.write_integer<std::uint8_t>(0);   // Channel mapping family.
  return header;
}

void configure_audio_stream(AVStream& stream) {
  stream.time_base = {1, kAudioSampleRate};
  AVCodecParameters& codec = *stream.codecpar;
  codec.codec_type = AVMEDIA_TYPE_AUDIO;
  codec.codec_id = AV_CODEC_ID_OPUS;
  codec.sample_rate = kAudioSampleRate;
  codec.frame_size = kSamplesPerAudioPacket;
  av_channel_layout_default(&codec.ch_layout, kAudioChannelCount);
  Bytes header = build_opus_header();
  codec.extradata_size = header.size();
  header.resize(header.size() + AV_INPUT_BUFFER_PADDING_SIZE);
  codec.extradata = static_cast<std::uint8_t*>(av_memdup(header.data(), header.size()));
}

}  // namespace

const char* get_container_name(const std::filesystem::path& path) {
  if (av_match_ext(path.c_str(), "mp4") != 0) return "mp4";
  if (av_match_ext(path.c_str(), "mkv") != 0) return "matroska";
  if (av_match_ext(path.c_str(), "webm") != 0) return "webm";
  throw_invalid_input("the output file {} must end in .mp4, .mkv or .webm", path.string());
}

Duration read_file_duration(const std::filesystem::path& path) {
  AVFormatContext* context = nullptr;
  if (avformat_open_input(&context, ("file:" + path.string()).c_str(), nullptr, nullptr) < 0)
    return {};
  const FfmpegPtr<AVFormatContext, avformat_close_input> input(context);
  return Duration(std::max<std::int64_t>(input->duration, 0));
}

FrameSize measure_frame_size(std::span<const Bytes> payloads) {
  constexpr const char* kAction = "measure a picture";
  av_log_set_level(AV_LOG_QUIET);
  const Bytes sample = get_or_throw(reassemble_segment(payloads)).video_frames.at(0);
  const PacketPtr packet(av_packet_alloc());
  check_status(av_new_packet(packet.get(), sample.size()), kAction);
  std::ranges::copy(sample, packet->data);
  const AVCodec* codec = avcodec_find_decoder_by_name("libvpx-vp9");
  const FfmpegPtr<AVCodecContext, avcodec_free_context> decoder(avcodec_alloc_context3(codec));
  const FramePtr frame(av_frame_alloc());
  check_status(avcodec_open2(decoder.get(), codec, nullptr), kAction);
  check_status(avcodec_send_packet(decoder.get(), packet.get()), kAction);
  check_status(avcodec_receive_frame(decoder.get(), frame.get()), kAction);
  return {static_cast<std::uint16_t>(frame->width), static_cast<std::uint16_t>(frame->height)};
}

VideoFileWriter::VideoFileWriter(const std::filesystem::path& path, const char* container_name,
                                 std::span<const FrameSize> layer_sizes, VideoEncoding encoding)
    : VideoFileWriter({"file:" + path.string(), container_name, "write " + path.string(),
                       choose_encoders(container_name, encoding)},
                      layer_sizes) {}

VideoFileWriter::VideoFileWriter(const OutputSettings& settings,
                                 std::span<const FrameSize> layer_sizes)
    : action_(settings.action) {
  av_log_set_level(AV_LOG_QUIET);
  const char* url = settings.url.c_str();
  AVFormatContext* context = nullptr;
  check_status(avformat_alloc_output_context2(&context, nullptr, settings.container_name, url),
               action_);
  context_.reset(context);
  configure_video_stream(*avformat_new_stream(stored_context_.get(), nullptr), layer_sizes);
  configure_audio_stream(*avformat_new_stream(stored_context_.get(), nullptr));
  for (const int index : {kVideoStream, kAudioStream}) {
    add_track(*stored_context_->streams[index], settings.encoders[index]);
  }
  check_status(avio_open2(&context->pb, url, AVIO_FLAG_WRITE, &settings.interrupt, nullptr),
               action_);
  check_status(avformat_write_header(context, nullptr), action_);
}

void VideoFileWriter::add_track(const AVStream& stored, const EncoderSettings& settings) {
  AVStream& stream = *avformat_new_stream(context_.get(), nullptr);
  stream.time_base = stored.time_base;
  stream.avg_frame_rate = stored.avg_frame_rate;
  if (settings.name == nullptr) {
    check_status(avcodec_parameters_copy(stream.codecpar, stored.codecpar), action_);
  } else {
    reencoders_.try_emplace(stream.index, stored, settings, stream,
                            std::bind_front(&VideoFileWriter::write_packet, this, stream.index));
  }
}

void VideoFileWriter::free_context(AVFormatContext** context) {
  avio_closep(&(*context)->pb);
  avformat_free_context(*context);
}

void VideoFileWriter::write_segment(std::span<const Bytes> payloads,
                                    const std::function<void()>& before_frame) {
  const SegmentSamples samples = get_or_throw(reassemble_segment(payloads));
  auto packet = samples.audio_packets.begin();
  for (const Bytes& frame : samples.video_frames) {
    before_frame();
    write_sample(kVideoStream, frame, frame_count_++, &frame == &samples.video_frames.front());
    // Rounding the total keeps the tracks within half a packet after any number of short segments.
    const std::int64_t packet_limit =
        av_rescale(frame_count_, kAudioPacketsPerSegment, kFramesPerSegment);
    for (; packet != samples.audio_packets.end() && packet_count_ < packet_limit; ++packet)
      write_sample(kAudioStream, *packet, packet_count_++, true);
  }
}

void VideoFileWriter::write_sample(int stream_index, const Bytes& sample, std::int64_t sample_index,
                                   bool is_key_frame) {
  const PacketPtr packet(av_packet_alloc());
  check_status(av_new_packet(packet.get(), sample.size()), action_);
  std::ranges::copy(sample, packet->data);
  packet->pts = packet->dts = sample_index;
  packet->duration = 1;
  packet->flags = is_key_frame ? AV_PKT_FLAG_KEY : 0;
  av_packet_rescale_ts(packet.get(), kSampleDurations[stream_index],
                       stored_context_->streams[stream_index]->time_base);
  if (const auto found = reencoders_.find(stream_index); found != reencoders_.end()) {
    found->second.add_packet(*packet);
  } else {
    write_packet(stream_index, *packet);
  }
}

void VideoFileWriter::write_packet(int stream_index, AVPacket& packet) {
  packet.stream_index = stream_index;
  av_packet_rescale_ts(&packet, stored_context_->streams[stream_index]->time_base,
                       context_->streams[stream_index]->time_base);
  check_status(av_interleaved_write_frame(context_.get(), &packet), action_);
}

void VideoFileWriter::finish_file() {
  for (auto& entry : reencoders_) entry.second.flush_packets();
  check_status(av_write_trailer(context_.get()), action_);
  check_status(avio_closep(&context_->pb), action_);
}

}  // namespace ridgecast::media
