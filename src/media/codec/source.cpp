#include "media/codec/source.hpp"

#include <utility>

#include "media/codec/run_decoder.hpp"
#include "media/codec/srt_listener.hpp"

namespace ridgecast::media {
namespace {

constexpr Duration kReconnectInterval = 200ms;
constexpr Duration kSenderPollInterval = 20ms;
/// A sender's last packets can be read for this long after its successor has connected.
constexpr Duration kMaxSenderOverlap = 1s;

}  // namespace

Source::Source(const TranscodeOptions& options, const FileSummary* verified_file)
    : options_(options),
      verified_file_(verified_file),
      thread_(start_producer(frames_, [this] { read_runs(); })) {}

void Source::cancel_reading() {
  is_cancelled_ = true;
  frames_.close();
}

bool Source::should_stop() const {
  if (is_cancelled_) return true;
  if (!options_.is_stop_requested || !options_.is_stop_requested()) return false;
  // An SRT connection still holds what it received during its latency.
  const Duration now = get_monotonic_time();
  Duration no_stop_time = Duration::max();
  stop_time_.compare_exchange_strong(no_stop_time, now + get_srt_latency());
  return !is_connected_ || (now >= stop_time_.load() && !is_draining_srt_buffer());
}

void Source::read_runs() {
  const Input& input = options_.input;
  if (input.kind == InputKind::listener) options_.on_notice("Listening at " + input.display_name);
  do {
    try {
      read_run();
      if (input.can_reconnect()) throw_invalid_input("{} disconnected", input.display_name);
    } catch (const std::exception& failure) {
      is_connected_ = false;
      if (should_stop()) return;
      // A camera that never opened is probably misconfigured; a listener outlasts bad senders.
      const bool is_listening = input.kind == InputKind::listener &&
                                dynamic_cast<const BindFailure*>(&failure) == nullptr;
      if (!input.can_reconnect() || (run_count_ == 0 && !is_listening)) throw;
      report_failure(failure);
      if (!is_always_listening()) std::this_thread::sleep_for(kReconnectInterval);
    }
  } while ((options_.is_looped || input.can_reconnect()) && !should_stop());
}

void Source::report_failure(const std::exception& failure) {
  // A stop interrupts the listener that waits for the next sender.
  if (should_stop()) return;
  if (std::exchange(last_failure_, failure.what()) != failure.what()) {
    options_.on_notice("Waiting for the source: " + last_failure_);
  }
}

std::unique_ptr<Demuxer> Source::open_demuxer(std::function<bool()> is_cancelled) const {
  return std::make_unique<Demuxer>(
      options_.input, options_.is_live,
      [this, is_cancelled = std::move(is_cancelled)] { return is_cancelled() || should_stop(); },
      options_.on_notice, verified_file_);
}

bool Source::poll_next_sender() {
  if (!acceptor_) {
    acceptor_.emplace(std::bind_front(&Source::open_demuxer, this),
                      std::bind_front(&Source::report_failure, this));
  }
  return acceptor_->poll_sender();
}

std::unique_ptr<Demuxer> Source::accept_sender() {
  while (!poll_next_sender()) {
    if (should_stop()) throw_invalid_input("no sender has connected");
    std::this_thread::sleep_for(kSenderPollInterval);
  }
  auto demuxer = acceptor_->take_sender();
  if (!is_always_listening()) acceptor_.reset();
  return demuxer;
}

/// A stalled sender still holds its frames, so a listener gives it up only for another sender.
bool Source::should_disconnect() {
  // libavformat calls this, so it must not throw. accept_sender() meets the failure again.
  try {
    return options_.input.kind != InputKind::listener || poll_next_sender();
  } catch (const std::exception&) {
    acceptor_.reset();
    return true;
  }
}

/// An RTMP sender does not repeat a refused connection, so the port must be open when the previous
/// sender leaves. SRT callers retry by themselves.
bool Source::is_always_listening() const {
  return options_.input.kind == InputKind::listener && options_.input.url.starts_with("rtmp:");
}

void Source::refuse_concurrent_sender() {
  const Duration now = get_monotonic_time();
  if (!should_disconnect() || !acceptor_) return;
  if (now < next_sender_time_.emplace(next_sender_time_.value_or(now)) + kMaxSenderOverlap) return;
  next_sender_time_.reset();
  acceptor_->take_sender();
  report_once(fmt::format("A second sender at {} was disconnected: the first one is still sending",
                          options_.input.display_name));
}

void Source::read_run() {
  const auto demuxer = options_.input.kind == InputKind::listener
                           ? accept_sender()
                           : open_demuxer([] { return false; });
  next_sender_time_.reset();
  ++run_count_;
  is_connected_ = true;
  last_failure_.clear();
  if (options_.input.can_reconnect())
    options_.on_notice("Receiving from " + options_.input.display_name);
  decode_run(*demuxer);
}

void Source::decode_run(Demuxer& demuxer) {
  const bool is_fragmented = demuxer.is_fragmented();
  const bool has_subtitle_track = demuxer.has_subtitle_track();
  // It precedes the decoder, which refers to its streams.
  std::optional<PacketBuffer> buffer;
  if (options_.is_real_time()) buffer.emplace(demuxer, [&] { return read_packet(demuxer); });
  SourcePacket input;
  const auto push_frame = [&](FramePtr frame) {
    if (rejected_run_index_ == run_count_)
      throw_invalid_input("{} was refused", options_.input.display_name);
    frames_.push(
        {std::move(frame), run_count_, input.is_audio_expected, input.arrival_time, is_fragmented});
  };
  RunDecoder decoder(options_, has_subtitle_track, push_frame,
                     std::bind_front(&Source::report_once, this));
  while (auto next_input = buffer ? buffer->pop_packet() : read_packet(demuxer)) {
    input = std::move(*next_input);
    decoder.decode_packet(*input.stream, *input.packet);
  }
  decoder.flush_frames();
  if (!should_stop()) demuxer.check_end();
  decoder.check_end();
}

void Source::pace_pipe(const AVPacket& packet, bool is_audio) {
  const bool is_timed = packet.dts != AV_NOPTS_VALUE;
  if (!is_timed && is_audio) return;
  if (!is_timed) untimed_duration_ += Duration(packet.duration);
  PipePacer& pacer = is_timed ? pipe_pacer_ : untimed_pacer_;
  const Duration timestamp = is_timed ? Duration(packet.dts) : untimed_duration_;
  const Duration due_time =
      start_time_ + pacer.get_due_time(is_audio, timestamp, get_monotonic_time() - start_time_);
  while (get_monotonic_time() < due_time && !should_stop())
    std::this_thread::sleep_for(std::min(due_time - get_monotonic_time(), kSenderPollInterval));
}

std::optional<SourcePacket> Source::read_packet(Demuxer& demuxer) {
  if (should_stop()) return std::nullopt;
  PacketPtr packet = demuxer.read_packet([this] { return should_disconnect(); });
  if (is_draining_srt_buffer()) {
    // The next sender must be able to connect during the latency of the previous one.
    should_disconnect();
  } else if (demuxer.is_open() && is_always_listening()) {
    refuse_concurrent_sender();
  } else if (demuxer.is_open()) {
    // A closed connection also returns packets: those that libavformat's parsers held.
    acceptor_.reset();
  }
  for (const std::string& notice : demuxer.get_track_notices()) report_once(notice);
  if (!packet) return std::nullopt;
  const AVStream& stream = demuxer.get_stream(*packet);
  if (options_.is_live && options_.input.kind == InputKind::pipe &&
      stream.codecpar->codec_type != AVMEDIA_TYPE_SUBTITLE)
    pace_pipe(*packet, stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO);
  return SourcePacket{std::move(packet), &stream, demuxer.is_audio_expected(),
                      get_monotonic_time()};
}

void Source::report_once(const std::string& notice) {
  // A listener's senders could otherwise grow the set without limit.
  constexpr std::size_t kMaxNoticeCount = 100;
  const std::lock_guard lock(notices_mutex_);
  if (reported_notices_.size() < kMaxNoticeCount && reported_notices_.insert(notice).second) {
    options_.on_notice(notice);
  }
}

}  // namespace ridgecast::media
