#include "media/codec/transcoder.hpp"

#include "media/codec/outage_timer.hpp"
#include "media/codec/segment_encoder.hpp"
#include "media/codec/timeline.hpp"

namespace ridgecast::media {
namespace {

using Clock = std::chrono::steady_clock;

constexpr TrackLagLimits kLiveLagLimits{.initial = 6s, .maximum = 30s};
/// The encoded video that waits for its audio takes 23 MB a minute.
constexpr TrackLagLimits kClipLagLimits{.initial = 10min, .maximum = 10min};
constexpr Duration kOutagePollInterval = 100ms;
constexpr unsigned kMaxBurstSegmentCount = 4;

void check_options(const TranscodeOptions& options) {
  const std::string& name = options.input.display_name;
  if (options.is_looped && options.input.kind != InputKind::file) {
    throw_invalid_input("--loop needs a regular file, which {} is not", name);
  }
  if (options.input.can_reconnect() && !options.is_live) {
    throw_invalid_input("{} is a live source: add --live", name);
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
        encoder_(options_.preset, options_.is_live),
        thread_(start_producer(ladders_, [this] { run_conversion(); })) {}

  ~Pipeline() {
    encoder_.cancel_stream();
    source_.cancel_reading();
  }

  std::optional<EncodedSegment> read_segment() {
    if (!ladder_) ladder_ = ladders_.pop();
    auto segment = ladder_ ? encoder_.read_segment() : std::nullopt;
    if (!segment) ladders_.pop();  // Throws the error that ended the conversion, if any.
    if (segment) segment->is_source_lost = is_source_lost_;
    return segment;
  }

  const Ladder& get_ladder() const { return ladder_.value(); }

 private:
  void run_conversion() try {
    Timeline timeline(
        options_.preset.max_size, options_.is_live ? kLiveLagLimits : kClipLagLimits,
        options_.is_live,
        {std::bind_front(&Pipeline::start_stream, this),
         std::bind_front(&Pipeline::write_picture, this),
         std::bind_front(&SegmentEncoder::write_samples, &encoder_), options_.on_notice});
    if (verified_file_) timeline.expect_picture_size(verified_file_->largest_picture);
    std::exception_ptr input_failure;
    try {
      convert_frames(timeline);
    } catch (const Failure&) {
      // A feed keeps what was read before the error.
      if (!options_.is_live || !has_picture_) throw;
      input_failure = std::current_exception();
    }
    end_run(timeline);
    encoder_.finish_stream();
    if (input_failure) ladders_.close(input_failure);
  } catch (...) {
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
    timeline.add_frame(std::move(*frame));
    if (!timeline.is_in_run()) return true;
    is_source_lost_ = false;
    outage_timer_.record_progress(timeline.get_leading_frame_count(), get_elapsed_time());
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
    if (!options_.is_live || options_.input.kind == InputKind::file || !has_picture_) return false;
    const bool has_frame = source_.get_frames().wait_until(Clock::now() + kOutagePollInterval);
    // Audio that precedes a run's first picture does not advance the feed.
    const bool is_in_run = timeline.is_in_run() && run_index_ != rejected_run_index_;
    if (has_frame && is_in_run) return false;
    const bool is_connected = source_.is_connected() && is_in_run;
    if (const auto frame_count =
            outage_timer_.take_slate_frames(is_connected, get_elapsed_time())) {
      if (!is_connected) end_run(timeline);
      is_source_lost_ = true;
      timeline.fill_outage(frame_count);
    }
    return !has_frame;
  }

  Duration get_elapsed_time() const { return duration_cast<Duration>(Clock::now() - start_time_); }

  void start_stream(const Ladder& ladder) {
    encoder_.start_stream(ladder);
    ladders_.push(ladder);
  }

  void write_picture(const AVFrame& picture, std::int64_t frame_index) {
    if (is_past_end(frame_index)) return;
    if (options_.is_live && !options_.input.can_reconnect()) {
      const double speed = options_.input.kind == InputKind::pipe ? kMaxSourceSpeed : 1;
      std::this_thread::sleep_until(start_time_ + get_frames_duration(frame_index) / speed);
    }
    if (frame_index % kFramesPerSegment == 0) check_overload();
    encoder_.write_picture(picture);
    has_picture_ = true;
  }

  /// A burst of input also occupies every worker, but only briefly.
  void check_overload() {
    overloaded_segment_count_ = encoder_.is_overloaded() ? overloaded_segment_count_ + 1 : 0;
    if (overloaded_segment_count_ != kMaxBurstSegmentCount) return;
    options_.on_notice("The encoder is slower than real time: try --preset light");
  }

  bool is_past_end(std::int64_t frame_index) const {
    return options_.max_duration && get_frames_duration(frame_index) >= *options_.max_duration;
  }

  TranscodeOptions options_;
  std::optional<FileSummary> verified_file_;
  unsigned run_index_ = 0;
  unsigned rejected_run_index_ = 0;
  Clock::time_point start_time_ = Clock::now();
  OutageTimer outage_timer_;
  bool has_picture_ = false;
  std::atomic<bool> is_source_lost_ = false;
  unsigned overloaded_segment_count_ = 0;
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

MediaParameters Transcoder::get_parameters() const {
  return {pipeline_->get_ladder().get_layer_sizes()};
}

}  // namespace ridgecast::media
