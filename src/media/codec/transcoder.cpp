#include "media/codec/transcoder.hpp"

#include "content/part_stream.hpp"
#include "media/codec/segment_encoder.hpp"
#include "media/codec/signal_meter.hpp"
#include "media/codec/timeline.hpp"

namespace ridgecast::media {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kOutagePollInterval = 100ms;

void check_options(const TranscodeOptions& options) {
  const std::string& name = options.input.display_name;
  if (options.is_looped && options.input.kind != InputKind::file) {
    throw_invalid_input("--loop needs a regular file, which {} is not", name);
  }
  if (options.input.can_reconnect() && !options.is_live) {
    throw_invalid_input("{} is a live source: add --live", name);
  }
  if (!is_valid_part_count(options.part_count) || (options.part_count > 1 && !options.is_live)) {
    throw_invalid_input("part_count is {}; expected 1, or 2 or 4 for a live feed",
                        options.part_count);
  }
  if (options.is_looped && !options.is_live && !options.max_duration) {
    throw_invalid_input("--loop needs --live or --duration");
  }
}

}  // namespace

class Transcoder::Pipeline {
 public:
  Pipeline(TranscodeOptions options, std::optional<FileSummary> verified_file)
      : options_(std::move(options)),
        verified_file_(std::move(verified_file)),
        source_(options_, verified_file_ ? &*verified_file_ : nullptr),
        encoder_(options_.preset, options_.is_live, options_.part_count),
        thread_(start_producer(ladders_, [this] { run_conversion(); })) {}

  ~Pipeline() {
    encoder_.cancel_stream();
    source_.cancel_reading();
  }

  std::optional<EncodedSegment> read_segment() {
    if (!ladder_) ladder_ = ladders_.pop();
    auto segment = ladder_ ? encoder_.read_segment(options_.on_part) : std::nullopt;
    if (!segment) ladders_.pop();  // Throws the error that ended the conversion, if any.
    if (const auto timing = segment ? timings_.pop() : std::nullopt) {
      const Duration encoded_time = std::max(segment->timing.encoded_time, timing->encoded_time);
      segment->timing = *timing;
      segment->timing.encoded_time = encoded_time;
    }
    return segment;
  }

  MediaParameters get_parameters() const {
    return {ladder_.value().get_layer_sizes(), {}, encoder_.has_captions()};
  }

 private:
  void run_conversion() try {
    Timeline timeline(options_.preset.max_size, options_.is_live ? kLiveLagLimits : kClipLagLimits,
                      options_.is_live,
                      {std::bind_front(&Pipeline::start_stream, this),
                       std::bind_front(&Pipeline::write_picture, this),
                       std::bind_front(&Pipeline::write_samples, this), options_.on_notice},
                      options_.is_real_time() ? &clock_ : nullptr);
    if (verified_file_) timeline.expect_picture_size(verified_file_->largest_picture);
    std::exception_ptr input_failure;
    try {
      convert_frames(timeline);
    } catch (const Failure&) {
      // A feed keeps what was read before the error.
      if (!options_.is_live || frame_count_ == 0) throw;
      input_failure = std::current_exception();
    }
    end_run(timeline);
    record_timing(/*track_delay=*/0s);
    timings_.close();
    encoder_.finish_stream();
    if (input_failure) ladders_.close(input_failure);
  } catch (...) {
    timings_.close();
    encoder_.cancel_stream();
    throw;
  }

  void convert_frames(Timeline& timeline) {
    while (!is_past_end(timeline.get_complete_frame_count())) {
      try {
        if (!fill_outage(timeline) && !convert_frame(timeline)) break;
      } catch (const FilterError& error) {
        reject_run(error);
      }
    }
  }

  /// Returns false at the end of the input.
  bool convert_frame(Timeline& timeline) {
    auto frame = source_.get_frames().pop();
    if (!frame) return false;
    if (frame->run_index == rejected_run_index_) return true;
    // The previous run can fail as it is flushed, which must not count against this one.
    if (frame->run_index != run_index_) end_run(timeline);
    run_index_ = frame->run_index;
    if (options_.is_real_time()) arrival_time_ = frame->arrival_time;
    is_audio_expected_ = frame->is_audio_expected;
    if (timeline.is_in_run()) is_source_lost_ = false;
    timeline.add_frame(std::move(*frame));
    if (timeline.is_in_run())
      clock_.record_progress(timeline.get_leading_frame_count(), get_monotonic_time());
    return true;
  }

  void end_run(Timeline& timeline) {
    try {
      timeline.end_run();
    } catch (const FilterError& error) {
      reject_run(error);
    }
  }

  /// A format that cannot be converted ends only its connection.
  void reject_run(const FilterError& error) {
    const std::string message = fmt::format("the format of {} is unsupported: {}",
                                            options_.input.display_name, error.what());
    if (!options_.input.can_reconnect()) throw_invalid_input("{}", message);
    if (std::exchange(rejected_run_index_, run_index_) == run_index_) return;
    options_.on_notice("Disconnecting the source: " + message);
    source_.reject_run(run_index_);
  }

  /// Waits briefly for a live source and outputs any slate that is due. Returns true if the source
  /// has no frame yet.
  bool fill_outage(Timeline& timeline) {
    if (!options_.is_real_time() || frame_count_ == 0) return false;
    const bool has_frame = source_.get_frames().wait_until(Clock::now() + kOutagePollInterval);
    // Audio that precedes a run's first picture does not advance the feed.
    const bool is_in_run = timeline.is_in_run() && run_index_ != rejected_run_index_;
    if (has_frame && is_in_run) return false;
    const bool is_connected = source_.is_connected() && is_in_run;
    const Duration now = get_monotonic_time();
    if (const auto frame_count = clock_.take_slate_frames(is_connected, now)) {
      arrival_time_ = now;
      if (!is_connected) end_run(timeline);
      is_source_lost_ = true;
      timeline.fill_outage(frame_count);
      signal_meter_ = {};
    }
    return !has_frame;
  }

  void start_stream(const Ladder& ladder) {
    encoder_.start_stream(ladder);
    ladders_.push(ladder);
  }

  void write_picture(const AVFrame& picture, std::int64_t frame_index) {
    if (is_past_end(frame_index)) return;
    if (options_.is_live && !options_.is_real_time()) {
      arrival_time_ = start_time_ + get_frames_duration(frame_index);
      std::this_thread::sleep_for(arrival_time_ - get_monotonic_time());
    }
    encoder_.write_picture(picture);
    signal_meter_.add_picture(picture);
    ++frame_count_;
    record_complete_segments();
  }

  void write_samples(std::span<const StereoSample> samples) {
    encoder_.write_samples(samples);
    if (is_audio_expected_) signal_meter_.add_samples(samples);
    sample_count_ += std::ssize(samples);
    record_complete_segments();
  }

  void record_complete_segments() {
    const std::int64_t audio_frame_count = sample_count_ * kFrameRate / kAudioSampleRate;
    while (std::min(frame_count_, audio_frame_count) >= segment_end_index_) {
      // A file's audio is read ahead of its time, so only its pictures can be held up. A source
      // without audio is not late because its start has waited for a track to appear.
      const std::int64_t leading_count =
          options_.is_real_time() ? std::max(frame_count_, audio_frame_count) : frame_count_;
      record_timing(is_audio_expected_ ? get_frames_duration(leading_count - segment_end_index_)
                                       : 0s);
    }
  }

  void record_timing(Duration track_delay) {
    timings_.push({.source_delay = is_source_lost_ ? 0s : clock_.get_source_delay(),
                   .track_delay = track_delay,
                   .arrival_time = arrival_time_,
                   .encoded_time = get_monotonic_time(),
                   .is_source_lost = is_source_lost_,
                   .signal_loss = signal_meter_.get_loss()});
    segment_end_index_ += kFramesPerSegment;
  }

  bool is_past_end(std::int64_t frame_index) const {
    return options_.max_duration && get_frames_duration(frame_index) >= *options_.max_duration;
  }

  TranscodeOptions options_;
  std::optional<FileSummary> verified_file_;
  unsigned run_index_ = 0;
  unsigned rejected_run_index_ = 0;
  Duration start_time_ = get_monotonic_time();
  FeedClock clock_{options_.on_notice};
  /// When the input that is being converted arrived, or was due.
  Duration arrival_time_{};
  bool is_audio_expected_ = false;
  bool is_source_lost_ = false;
  SignalMeter signal_meter_;
  /// What the encoder has been given.
  std::int64_t frame_count_ = 0;
  std::int64_t sample_count_ = 0;
  /// One for each segment that ends before `segment_end_index_`.
  BlockingQueue<SegmentTiming> timings_;
  std::int64_t segment_end_index_ = kFramesPerSegment;
  Source source_;
  SegmentEncoder encoder_;
  /// Carries the one ladder, and then the outcome of the conversion, to the reading thread.
  BlockingQueue<Ladder> ladders_;
  std::optional<Ladder> ladder_;
  std::jthread thread_;
};

Transcoder::Transcoder(TranscodeOptions options) {
  check_options(options);
  std::optional<FileSummary> verified_file;
  if (options.input.kind == InputKind::file) {
    verified_file = Demuxer(
                        options.input, false, [] { return false; }, [](const std::string&) {})
                        .verify_file();
    const Duration length = verified_file->duration;
    // The file of a looping feed may be replaced between passes.
    if (options.is_live && options.is_looped) verified_file.reset();
    const Duration limit = options.max_duration.value_or(options.is_looped ? 0s : length);
    expected_duration_ = options.is_looped ? limit : std::min(length, limit);
  }
  pipeline_ = std::make_unique<Pipeline>(std::move(options), std::move(verified_file));
}

Transcoder::~Transcoder() = default;

std::optional<EncodedSegment> Transcoder::read_segment() { return pipeline_->read_segment(); }

MediaParameters Transcoder::get_parameters() const { return pipeline_->get_parameters(); }

}  // namespace ridgecast::media
