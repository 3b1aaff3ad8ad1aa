#include "audience/metered_session.hpp"

#include <numeric>

namespace ridgecast::audience {
namespace {

player::Milliseconds to_milliseconds(Duration duration) { return 1000 * to_seconds(duration); }

}  // namespace

MeteredSession::MeteredSession(const Scheduler& scheduler, AudienceLedger& ledger,
                               Consumer& consumer, const ndn::Name& name, SessionObserver& observer)
    : scheduler_(scheduler), ledger_(ledger), observer_(observer) {
  ledger.add_member(*this);
  session_ = consumer.start_session(name, *this);
}

MeteredSession::~MeteredSession() { end_metering(); }

void MeteredSession::on_stream_resolved(const StreamPtr& stream) {
  stream_ = stream;
  observer_.on_stream_resolved(stream);
}

void MeteredSession::on_segment_ready(SegmentNumber number, const Segment& segment) {
  outcome_ = compute_outcome();
  outcome_.has_started = true;
  updated_at_ = scheduler_.now();
  buffer_end_ = std::max(buffer_end_, updated_at_) + kSegmentDuration;
  if (last_segment_ && last_segment_->stream == stream_->id && number > last_segment_->segment)
    outcome_.frozen_time +=
        to_milliseconds(kSegmentDuration * (number - last_segment_->segment - 1));
  last_segment_ = SegmentKey{stream_->id, number};
  const std::vector<std::uint32_t>& rates = stream_->layer_kbps;
  kbps_ = std::reduce(rates.begin(), rates.begin() + std::min(rates.size(), segment.layers.size()));
  observer_.on_segment_ready(number, segment);
}

void MeteredSession::on_session_ended(const Result<>& result) {
  outcome_.was_refused = !result && result.error().code == ErrorCode::congestion;
  // The application goes on to play its buffer.
  outcome_.add_period(player::ViewerState::playing,
                      to_milliseconds(buffer_end_ - scheduler_.now()));
  end_metering();
  observer_.on_session_ended(result);
}

std::optional<SessionSample> MeteredSession::sample_session() const {
  if (!stream_) return std::nullopt;
  return SessionSample{.stage = compute_stage_id(*stream_),
                       .outcome = compute_outcome(),
                       .kbps = scheduler_.now() <= buffer_end_ ? kbps_ : 0};
}

player::SessionOutcome MeteredSession::compute_outcome() const {
  const TimePoint now = scheduler_.now();
  const TimePoint played_until = std::min(now, buffer_end_);
  player::SessionOutcome outcome = outcome_;
  outcome.add_period(player::ViewerState::playing, to_milliseconds(played_until - updated_at_));
  outcome.add_period(player::ViewerState::stalled, to_milliseconds(now - played_until));
  return outcome;
}

void MeteredSession::end_metering() {
  const std::optional<SessionSample> sample = sample_session();
  stream_ = nullptr;
  unlink();
  if (sample) ledger_.add_ended_session(client_key_, *sample);
}

}  // namespace ridgecast::audience
