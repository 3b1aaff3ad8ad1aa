#include "media/codec/caption_decoder.hpp"

#include <boost/algorithm/string.hpp>
#include <cctype>

#include "base/utf8.hpp"
#include "base/wire.hpp"

extern "C" {
#include <libavutil/opt.h>
}

namespace ridgecast::media {
namespace {

constexpr std::size_t kMaxPendingCueCount = 256;
/// CEA-608 states no duration, so this ends the last caption of a captioner that has failed.
constexpr Duration kOpenCueTimeout = 16s;
/// The loss of a shorter cue, such as a step of an animation, gets no notice.
constexpr Duration kMinReadingTime = 250ms;

/// Returns true if vector commands replace the text after the ASS override block `tags`.
bool is_drawing_after(std::string_view tags, bool was_drawing) {
  for (auto index = tags.find("\\p"); index != std::string_view::npos;
       index = tags.find("\\p", index + 1)) {
    const unsigned char scale = tags[index + 2];  // `tags` ends with '}'.
    if (std::isdigit(scale) != 0) was_drawing = scale != '0';
  }
  return was_drawing;
}

/// Returns the text of an event of ASS, which libavcodec's text decoders output, without styles and
/// drawings. Unless `is_ass_source`, the decoder may have left "{" and "\n" of the text unescaped.
std::string extract_plain_text(std::string_view event, bool is_ass_source) {
  const std::string_view block_start = is_ass_source ? "{" : "{\\";
  const std::string_view escaped_characters = is_ass_source ? "Nnh{}\\" : "Nh{}\\";
  constexpr int kFieldCountBeforeText = 8;
  for (int index = 0; index < kFieldCountBeforeText; ++index)
    event.remove_prefix(event.find(',') + 1);
  std::string text;
  for (bool is_drawing = false; !event.empty();) {
    std::size_t size = 1;
    if (event.starts_with(block_start) && event.find('}') != std::string_view::npos) {
      size = event.find('}') + 1;
      is_drawing = is_drawing_after(event.substr(0, size), is_drawing);
    } else if (is_drawing) {
      size = std::min(event.find('{', 1), event.size());
    } else if (event.size() > 1 && event[0] == '\\' &&
               escaped_characters.find(event[1]) != std::string_view::npos) {
      text += event[1] == 'N' || event[1] == 'n' ? '\n' : event[1] == 'h' ? ' ' : event[1];
      size = 2;
    } else {
      text += event[0] != '\n' && static_cast<unsigned char>(event[0]) < ' ' ? ' ' : event[0];
    }
    event.remove_prefix(size);
  }
  std::vector<std::string> lines;
  boost::split(lines, text, boost::is_any_of("\n"));
  for (std::string& line : lines) boost::trim(line);
  std::erase(lines, "");
  return boost::join(lines, "\n");
}

}  // namespace

const AVStream* find_subtitle_track(const AVFormatContext& context) {
  const auto get_rank = [](const AVStream& stream) {
    return std::pair((stream.disposition & AV_DISPOSITION_FORCED) == 0,
                     stream.disposition & AV_DISPOSITION_DEFAULT);
  };
  const AVStream* best = nullptr;
  for (const AVStream* stream : std::span(context.streams, context.nb_streams)) {
    const AVCodecDescriptor* codec = avcodec_descriptor_get(stream->codecpar->codec_id);
    if (codec == nullptr || (codec->props & AV_CODEC_PROP_TEXT_SUB) == 0 ||
        avcodec_find_decoder(codec->id) == nullptr)
      continue;
    if (best == nullptr || get_rank(*stream) > get_rank(*best)) best = stream;
  }
  return best;
}

void CaptionDecoder::decode_subtitle(const AVStream& stream, const AVPacket& packet) {
  has_subtitle_track_ = true;
  if (packet.pts == AV_NOPTS_VALUE) return;
  if (stream.codecpar->codec_id == AV_CODEC_ID_EIA_608)
    return decode_line21(ByteSpan(packet.data, packet.size), packet.pts);
  decode_packet(*stream.codecpar, *PacketPtr(av_packet_clone(&packet)));
}

void CaptionDecoder::decode_line21(ByteSpan triplets, std::int64_t timestamp) {
  constexpr std::uint8_t kTypeMask = 0b111;
  constexpr std::uint8_t kValidFirstField = 0b100;
  Bytes selected;
  for (; triplets.size() >= 3; triplets = triplets.subspan(3)) {
    if ((triplets[0] & kTypeMask) != kValidFirstField) continue;
    // A control code names the channel of the characters that follow it.
    if ((triplets[1] & 0x70) == 0x10) is_second_channel_ = (triplets[1] & 0x08) != 0;
    if (!is_second_channel_) ByteWriter(selected).write_bytes(triplets.first(3));
  }
  // The decoder outputs its screen only when it is called.
  if (selected.empty()) selected = {0xfc, 0x80, 0x80};
  const PacketPtr packet(av_packet_alloc());
  check_status(av_new_packet(packet.get(), selected.size()), "copy closed captions");
  std::ranges::copy(selected, packet->data);
  packet->pts = timestamp;
  decode_packet({.codec_type = AVMEDIA_TYPE_SUBTITLE, .codec_id = AV_CODEC_ID_EIA_608}, *packet);
}

void CaptionDecoder::decode_packet(const AVCodecParameters& codec, AVPacket& packet) {
  if (!context_ || context_->codec_id != codec.codec_id) {
    context_.reset(avcodec_alloc_context3(avcodec_find_decoder(codec.codec_id)));
    check_status(avcodec_parameters_to_context(context_.get(), &codec), "create a decoder");
    context_->pkt_timebase = kMicroseconds;
    // Otherwise CEA-608's decoder outputs a caption only once it has ended.
    av_opt_set_int(context_.get(), "real_time", 1, AV_OPT_SEARCH_CHILDREN);
    avcodec_open2(context_.get(), nullptr, nullptr);
  }
  AVSubtitle subtitle{};
  int has_subtitle = 0;
  if (avcodec_is_open(context_.get()) == 0 ||
      avcodec_decode_subtitle2(context_.get(), &subtitle, &has_subtitle, &packet) < 0)
    return report_once_("Subtitles that are damaged or not in UTF-8 are not published");
  const std::unique_ptr<AVSubtitle, decltype(&avsubtitle_free)> owner(&subtitle, avsubtitle_free);
  if (has_subtitle == 0) return;
  const Duration start(packet.pts);
  const Duration duration = packet.duration > 0 ? Duration(packet.duration) : kOpenCueTimeout;
  const bool is_ass_source = codec.codec_id == AV_CODEC_ID_ASS || codec.codec_id == AV_CODEC_ID_SSA;
  for (const AVSubtitleRect* rectangle : std::span(subtitle.rects, subtitle.num_rects)) {
    if (std::exchange(is_last_cue_open_, false) && !cues_.empty())
      cues_.back().end = std::min(cues_.back().end, start);
    if (rectangle->ass == nullptr) continue;
    std::string text = extract_plain_text(rectangle->ass, is_ass_source);
    if (text.empty()) continue;
    if (cues_.size() == kMaxPendingCueCount)
      return report_once_("Some subtitles are not published: too many precede their pictures");
    cues_.push_back({start, start + duration, std::move(text)});
    is_last_cue_open_ = packet.duration <= 0;
  }
}

void CaptionDecoder::label_picture(AVFrame& picture) {
  const AVFrameSideData* line21 = av_frame_get_side_data(&picture, AV_FRAME_DATA_A53_CC);
  if (line21 != nullptr && !has_subtitle_track_)
    decode_line21(ByteSpan(line21->data, line21->size), picture.pts);
  if (!has_subtitle_track_ && !context_) return;
  const Duration time(picture.pts);
  const Duration previous_time = std::exchange(picture_time_, time);
  const auto is_between_pictures = [&](const Cue& cue) {
    return cue.start > previous_time && cue.end <= time && cue.end - cue.start >= kMinReadingTime;
  };
  if (std::ranges::any_of(cues_, is_between_pictures))
    report_once_("Subtitles between two pictures are not published; raise the frame rate");
  std::erase_if(cues_, [time](const Cue& cue) { return cue.end <= time; });
  std::vector<std::string> cue_texts;
  for (const Cue& cue : cues_) {
    // ASS repeats a text in several layers to draw its outline or shadow.
    if (cue.start <= time && std::ranges::count(cue_texts, cue.text) == 0)
      cue_texts.push_back(cue.text);
  }
  std::string text = boost::join(cue_texts, "\n");
  if (text.size() > kMaxCaptionSize) {
    report_once_(fmt::format("Captions are cut to {} bytes", kMaxCaptionSize));
    text.resize(kMaxCaptionSize);
  }
  while (!is_valid_utf8(text)) text.pop_back();
  av_dict_set(&picture.metadata, kCaptionKey, text.c_str(), 0);
}

}  // namespace ridgecast::media
