#include "media/codec/source.hpp"

#include <bit>
#include <utility>

#include "media/codec/codec_names.hpp"
#include "media/codec/decoder.hpp"

namespace ridgecast::media {
namespace {

constexpr Duration kReconnectInterval = 200ms;
/// More video packets than this without a picture exceed any usual key frame interval.
constexpr unsigned kMaxUndecodedPacketCount = 300;

/// Each decoder thread delays the pictures by one frame.
unsigned get_decoder_thread_count(AVMediaType type, bool is_live) {
  constexpr unsigned kAutomaticThreadCount = 0;
  if (type == AVMEDIA_TYPE_AUDIO) return 1;
  return is_live ? 2 : kAutomaticThreadCount;
}

}  // namespace

Source::Source(const TranscodeOptions& options)
    : options_(options), thread_(start_producer(frames_, [this] { read_runs(); })) {}

void Source::cancel_reading() {
  is_cancelled_ = true;
  frames_.close();
}

bool Source::should_stop() const {
  return is_cancelled_ || (options_.is_stop_requested && options_.is_stop_requested());
}

void Source::read_runs() {
  const Input& input = options_.input;
  if (input.kind == InputKind::listener) options_.on_notice("Listening at " + input.display_name);
  do {
    try {
      read_run();
      if (input.can_reconnect()) throw_invalid_input("{} disconnected", input.display_name);
    } catch (const Failure& failure) {
      is_connected_ = false;
      if (should_stop()) return;
      // A camera that never opened is probably misconfigured; a listener outlasts bad senders.
      const bool is_listening = input.kind == InputKind::listener &&
                                dynamic_cast<const BindFailure*>(&failure) == nullptr;
      if (!input.can_reconnect() || (run_count_ == 0 && !is_listening)) throw;
      recover_from(failure);
    }
  } while ((options_.is_looped || input.can_reconnect()) && !should_stop());
}

void Source::recover_from(const Failure& failure) {
  if (std::exchange(last_failure_, failure.what()) != failure.what()) {
    options_.on_notice("Waiting for the source: " + last_failure_);
  }
  std::this_thread::sleep_for(kReconnectInterval);
}

std::unique_ptr<Demuxer> Source::open_demuxer(std::function<bool()> is_stop_requested) const {
  return std::make_unique<Demuxer>(options_.input, options_.is_live, std::move(is_stop_requested),
                                   options_.on_notice);
}

/// A stalled sender still holds its frames, so a listener gives it up only for another sender.
bool Source::should_disconnect() {
  if (options_.input.kind != InputKind::listener) return true;
  if (!standby_) {
    standby_ = std::make_unique<Standby>();
    standby_->demuxer = std::async(
        std::launch::async, &Source::open_demuxer, this,
        [this, is_cancelled = standby_->is_cancelled] { return *is_cancelled || should_stop(); });
  }
  return standby_->demuxer.wait_for(0s) == std::future_status::ready;
}

void Source::read_run() {
  const auto standby = std::move(standby_);
  const auto demuxer =
      standby ? standby->demuxer.get() : open_demuxer([this] { return should_stop(); });
  ++run_count_;
  is_connected_ = true;
  last_failure_.clear();
  if (options_.input.can_reconnect())
    options_.on_notice("Receiving from " + options_.input.display_name);
  decode_run(*demuxer);
}

void Source::decode_run(Demuxer& demuxer) {
  const std::string& name = options_.input.display_name;
  bool has_picture = false;
  const auto push_frame = [&](FramePtr frame) {
    has_picture = has_picture || frame->nb_samples == 0;
    if (av_frame_get_side_data(frame.get(), AV_FRAME_DATA_A53_CC) != nullptr) {
      report_once(fmt::format("The closed captions in the video of {} are not published", name));
    }
    frames_.push({std::move(frame), run_count_, demuxer.is_audio_expected()});
  };
  std::map<AVMediaType, Decoder> decoders;
  std::uint64_t damaged_count = 0;
  const auto decode_packet = [&](AVMediaType type, const AVPacket* packet) {
    if (decoders.at(type).decode_packet(packet)) return;
    const char* track_name = av_get_media_type_string(type);
    if (!options_.is_live) {
      throw_invalid_input("{} is damaged or truncated: its {} cannot be decoded to its end", name,
                          track_name);
    }
    if (std::has_single_bit(++damaged_count)) {
      options_.on_notice(
          fmt::format("Skipping {} that is damaged or has changed its codec ({} packets so far)",
                      track_name, damaged_count));
    }
  };
  std::string no_picture_message = name + " has no decodable video frame";
  unsigned undecoded_count = 0;
  while (const PacketPtr packet = should_stop() ? nullptr : read_packet(demuxer)) {
    const AVStream& stream = demuxer.get_stream(*packet);
    const AVMediaType type = stream.codecpar->codec_type;
    if (decoders.contains(type) && !decoders.at(type).can_decode(stream)) {
      decode_packet(type, nullptr);
      decoders.erase(type);
    }
    decoders.try_emplace(type, stream, get_decoder_thread_count(type, options_.is_live),
                         push_frame);
    decode_packet(type, packet.get());
    if (type != AVMEDIA_TYPE_VIDEO || has_picture) continue;
    if (++undecoded_count == 1)
      no_picture_message += fmt::format(" (codec '{}')", describe_codec(*stream.codecpar));
    if (undecoded_count == kMaxUndecodedPacketCount)
      options_.on_notice("Waiting for video: " + no_picture_message);
  }
  for (const auto& entry : decoders) decode_packet(entry.first, nullptr);
  if (!should_stop()) demuxer.check_end();
  if (!has_picture) throw_invalid_input("{}", no_picture_message);
}

PacketPtr Source::read_packet(Demuxer& demuxer) {
  PacketPtr packet = demuxer.read_packet([this] { return should_disconnect(); });
  // A closed connection also returns packets: those that libavformat's parsers held.
  if (demuxer.is_open()) standby_.reset();
  for (const std::string& notice : demuxer.get_track_notices()) report_once(notice);
  return packet;
}

void Source::report_once(const std::string& notice) {
  // A listener's senders could otherwise grow the set without limit.
  constexpr std::size_t kMaxNoticeCount = 100;
  if (reported_notices_.size() < kMaxNoticeCount && reported_notices_.insert(notice).second) {
    options_.on_notice(notice);
  }
}

}  // namespace ridgecast::media
