#include "testbed/workload/player.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kRetryDelay = 250ms;

}  // namespace

Player::Player(ndn::Name name, const Context& context, std::function<void(Duration)> on_clip_end)
    : name_(std::move(name)),
      context_(context),
      on_clip_end_(std::move(on_clip_end)),
      play_timer_(context.recorder.get_scheduler(), [this] { play_next_segment(); }),
      retry_timer_(context.recorder.get_scheduler(), [this] { start_session(); }) {
  start_session();
}

void Player::start_session() { session_ = context_.start_session(name_, *this); }

void Player::on_segment_ready(SegmentNumber number, const Segment& segment) {
  buffer_segment({segment.manifest->key.stream, number},
                 context_.digest_cache.compute_digests(segment));
}

void Player::on_segment_loaded(const StreamPtr& stream, SegmentNumber number,
                               const MessageBody& body, SegmentPlayback playback) {
  stream_ = stream;
  // A rendition comes without those below it.
  LayerDigests digests(body.layer_count - body.parts.size());
  for (const Slices& payload : body.parts)
    digests.push_back(context_.digest_cache.compute_digest(payload));
  buffer_segment({stream->id, number}, digests, playback, body.is_part);
}

void Player::on_viewer_refused() {
  context_.recorder.record_event(SessionFailed{std::string(to_string(ErrorCode::congestion))});
}

void Player::buffer_segment(SegmentKey key, const LayerDigests& digests, SegmentPlayback playback,
                            bool is_part) {
  NodeRecorder& recorder = context_.recorder;
  const SegmentNumber number = key.segment;
  const SegmentReference reference = to_reference(key);
  const SegmentSlice slice = playback.slice;
  if (is_part) {
    const unsigned quarter_count = slice.end_quarter - slice.first_quarter;
    recorder.record_event(PartReceived{{reference, slice.first_quarter / quarter_count,
                                        SegmentSlice::kQuarterCount / quarter_count},
                                       digests});
  } else {
    recorder.record_event(SegmentReceived{reference, digests});
  }

  const bool is_last = stream_->kind == StreamKind::clip && stream_->segment_count == number + 1;
  const Duration start = std::max(recorder.get_run_time(), buffer_end_.value_or(0s));
  buffer_end_ = start + (is_last ? stream_->duration - number * kSegmentLength
                                 : compute_play_time(slice.get_duration() - playback.start_offset,
                                                     playback.rate));
  SegmentPlayed played{reference, static_cast<unsigned>(digests.size()), start};
  if (const Duration offset = slice.get_start_time() + playback.start_offset; offset > 0s)
    played.start_offset = offset;
  if (!slice.is_last()) played.end_offset = slice.get_end_time();
  if (playback.rate != 1) played.playback_rate = playback.rate;
  buffer_.push_back({played, is_last});
  play_timer_.start_no_later_than(recorder.to_time_point(start));
}

void Player::play_next_segment() {
  const BufferedSegment segment = buffer_.front();
  buffer_.erase(buffer_.begin());
  context_.recorder.record_event(segment.playback);
  if (!buffer_.empty()) {
    play_timer_.start_at(context_.recorder.to_time_point(buffer_.front().playback.started_at));
  }
  if (segment.is_last) on_clip_end_(*buffer_end_);
}

void Player::on_session_ended(const Result<>& result) {
  if (result) return;
  context_.recorder.record_event(SessionFailed{std::string(to_string(result.error().code))});
  // A new session for a partly delivered clip would repeat its first segments.
  if (!buffer_end_ || stream_->kind == StreamKind::live) retry_timer_.start_after(kRetryDelay);
}

}  // namespace ridgecast::testbed
