#include "media/codec/subtitle_muxer.hpp"

#include "media/codec/ffmpeg.hpp"
#include "media/format/mp4_box.hpp"

namespace ridgecast::media {
namespace {

void close_output(AVFormatContext** context) {
  avio_closep(&(*context)->pb);
  avformat_free_context(*context);
}

/// Returns the fields of a TextSampleEntry (3GPP TS 26.245): white, centred, at the bottom.
Bytes build_text_sample_entry() {
  using namespace mp4;
  constexpr U16 kCentredAtBottom = 0x01ff;
  constexpr U16 kFontId = 1;
  constexpr U8 kFontSize = 18;
  return join_fields(kZeros<4>, kCentredAtBottom, kZeros<16>, kFontId, U8{0}, kFontSize, ~U32{0},
                     build_box("ftab", U16{1}, kFontId, U8{10}, "Sans-Serif"));
}

AVStream& create_text_stream(AVFormatContext& output, bool is_mp4) {
  AVStream& stream = *avformat_new_stream(&output, nullptr);
  stream.time_base = {1, 1000};
  AVCodecParameters& codec = *stream.codecpar;
  codec.codec_type = AVMEDIA_TYPE_SUBTITLE;
  codec.codec_id = is_mp4 ? AV_CODEC_ID_MOV_TEXT : AV_CODEC_ID_WEBVTT;
  if (is_mp4) {
    Bytes entry = build_text_sample_entry();
    codec.extradata_size = entry.size();
    entry.resize(entry.size() + AV_INPUT_BUFFER_PADDING_SIZE);
    codec.extradata = static_cast<std::uint8_t*>(av_memdup(entry.data(), entry.size()));
  }
  return stream;
}

}  // namespace

void add_subtitle_track(const std::filesystem::path& path, const char* container_name,
                        std::span<const Cue> cues) {
  const std::string url = "file:" + path.string();
  const std::string action = "add subtitles to " + path.string();
  const bool is_mp4 = std::string_view(container_name) == "mp4";
  AVFormatContext* context = nullptr;
  check_status(avformat_open_input(&context, url.c_str(), nullptr, nullptr), action);
  const FfmpegPtr<AVFormatContext, avformat_close_input> input(context);
  check_status(avformat_find_stream_info(input.get(), nullptr), action);
  // The open descriptor keeps the contents, and an interrupted run leaves no second file.
  std::filesystem::remove(path);
  check_status(avformat_alloc_output_context2(&context, nullptr, container_name, url.c_str()),
               action);
  const FfmpegPtr<AVFormatContext, close_output> output(context);
  for (const AVStream* source : std::span(input->streams, input->nb_streams)) {
    AVStream& stream = *avformat_new_stream(output.get(), nullptr);
    check_status(avcodec_parameters_copy(stream.codecpar, source->codecpar), action);
    stream.time_base = source->time_base;
    stream.avg_frame_rate = source->avg_frame_rate;
  }
  const AVStream& text_stream = create_text_stream(*output, is_mp4);
  check_status(avio_open(&output->pb, url.c_str(), AVIO_FLAG_WRITE), action);
  check_status(avformat_write_header(output.get(), nullptr), action);

  const auto write_packet = [&](AVPacket& packet, AVRational time_base) {
    av_packet_rescale_ts(&packet, time_base, output->streams[packet.stream_index]->time_base);
    check_status(av_interleaved_write_frame(output.get(), &packet), action);
  };
  const auto write_cues_until = [&](Duration time) {
    for (; !cues.empty() && cues.front().start <= time; cues = cues.subspan(1)) {
      const Cue& cue = cues.front();
      const Bytes sample = is_mp4
                               ? mp4::join_fields(static_cast<mp4::U16>(cue.text.size()), cue.text)
                               : mp4::join_fields(escape_webvtt(cue.text));
      const PacketPtr packet(av_packet_alloc());
      check_status(av_new_packet(packet.get(), sample.size()), action);
      std::ranges::copy(sample, packet->data);
      packet->stream_index = text_stream.index;
      packet->pts = packet->dts = floor<std::chrono::milliseconds>(cue.start).count();
      packet->duration = floor<std::chrono::milliseconds>(cue.end).count() - packet->pts;
      packet->flags = AV_PKT_FLAG_KEY;
      write_packet(*packet, {1, 1000});
    }
  };
  const PacketPtr packet(av_packet_alloc());
  int status = 0;
  while ((status = av_read_frame(input.get(), packet.get())) >= 0) {
    const AVRational time_base = input->streams[packet->stream_index]->time_base;
    write_cues_until(Duration(av_rescale_q(packet->pts, time_base, kMicroseconds)));
    write_packet(*packet, time_base);
  }
  if (status != AVERROR_EOF) check_status(status, action);
  write_cues_until(Duration::max());
  check_status(av_write_trailer(output.get()), action);
  check_status(avio_closep(&output->pb), action);
}

}  // namespace ridgecast::media
