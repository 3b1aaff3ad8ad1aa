#include "gateway/hls_sessions.hpp"

namespace ridgecast::gateway {
namespace {

constexpr std::size_t kMaxHlsSessionCount = 4096;
constexpr Duration kDeliveryPollInterval = 200ms;
constexpr Duration kHlsSessionCheckInterval = 1s;
/// A session ends this long after its player has played all that it has asked for.
constexpr Duration kHlsSessionTimeout = 10s;
/// A player that has left is not told from one with a full buffer, so this bounds the latter.
constexpr Duration kMaxHlsBufferedTime = 1min;

}  // namespace

class HlsSessions::Session final : public audience::AudienceMember {
 public:
  Session(const Scheduler& scheduler, std::uint64_t client_key, audience::StageId stage)
      : scheduler_(scheduler), client_key_(client_key), state_{.sample = {stage}} {}

  /// Returns true if `key` follows that of the previous call.
  bool begin_wait(SegmentKey key) {
    update_state();
    ++pending_count_;
    return std::exchange(next_key_, SegmentKey{key.stream, key.segment + 1}) == key;
  }
  void end_wait(bool has_segment) {
    update_state();
    --pending_count_;
    idle_since_ = scheduler_.now();
    if (!has_segment) return;
    state_.sample.outcome.has_started = true;
    state_.buffered_time = std::min(state_.buffered_time + kSegmentDuration, kMaxHlsBufferedTime);
    idle_since_ += state_.buffered_time;
  }
  void set_kbps(std::uint32_t kbps) { state_.sample.kbps = kbps; }
  void record_error(ErrorCode code) {
    player::SessionOutcome& outcome = state_.sample.outcome;
    outcome.was_refused |= code == ErrorCode::over_capacity;
    // The player skips the segment, or waits at least as long to ask again.
    if (outcome.has_started && code != ErrorCode::withdrawn)
      outcome.frozen_time += 1000 * to_seconds(kSegmentDuration);
  }
  bool has_ended() const {
    return pending_count_ == 0 && compute_state().buffered_time == 0s &&
           scheduler_.now() >= idle_since_ + kHlsSessionTimeout;
  }

  std::uint64_t get_client_key() const override { return client_key_; }
  std::optional<audience::SessionSample> sample_session() const override {
    State state = compute_state();
    // A live player's next request may follow its last segment's end by a playlist reload.
    if (pending_count_ == 0 && scheduler_.now() > idle_since_ + kSegmentDuration)
      state.sample.kbps = 0;
    return state.sample;
  }

 private:
  struct State {
    audience::SessionSample sample;
    Duration buffered_time{};
  };

  State compute_state() const {
    using player::ViewerState;
    State state = state_;
    const Duration elapsed = scheduler_.now() - updated_at_;
    const Duration played_time = std::min(elapsed, state.buffered_time);
    state.buffered_time -= played_time;
    state.sample.outcome.add_period(ViewerState::playing, 1000 * to_seconds(played_time));
    state.sample.outcome.add_period(pending_count_ > 0 ? ViewerState::stalled : ViewerState::paused,
                                    1000 * to_seconds(elapsed - played_time));
    return state;
  }
  void update_state() {
    state_ = compute_state();
    updated_at_ = scheduler_.now();
  }

  const Scheduler& scheduler_;
  std::uint64_t client_key_;
  State state_;
  TimePoint updated_at_ = scheduler_.now();
  TimePoint idle_since_;
  std::optional<SegmentKey> next_key_;
  unsigned pending_count_ = 0;
};

HlsSessions::SegmentRequest::SegmentRequest(std::shared_ptr<Session> session, Scheduler& scheduler,
                                            SegmentKey key)
    : session_(std::move(session)), timer_(scheduler, [this] { poll_delivery(); }) {
  if (session_) is_continuation_ = session_->begin_wait(key);
}

HlsSessions::SegmentRequest::~SegmentRequest() { end_wait(); }

void HlsSessions::SegmentRequest::record_response(std::uint32_t kbps,
                                                  std::function<bool()> is_delivered) {
  if (!session_) return;
  session_->set_kbps(kbps);
  is_delivered_ = std::move(is_delivered);
  timer_.start_after(kDeliveryPollInterval);
}

void HlsSessions::SegmentRequest::record_error(ErrorCode code) {
  if (session_) session_->record_error(code);
  end_wait();
}

void HlsSessions::SegmentRequest::poll_delivery() {
  is_delivered_() ? end_wait() : timer_.start_after(kDeliveryPollInterval);
}

void HlsSessions::SegmentRequest::end_wait() {
  if (session_) std::exchange(session_, nullptr)->end_wait(is_delivered_ != nullptr);
}

HlsSessions::HlsSessions(Scheduler& scheduler, audience::AudienceLedger& ledger)
    : scheduler_(scheduler), ledger_(ledger), timer_(scheduler, [this] { end_idle_sessions(); }) {}

HlsSessions::~HlsSessions() = default;

std::unique_ptr<HlsSessions::SegmentRequest> HlsSessions::begin_request(std::uint64_t client_key,
                                                                        const Stream& stream,
                                                                        SegmentNumber segment) {
  const SegmentKey segment_key{stream.id, segment};
  const std::pair key(client_key, compute_stream_id(stream.name, 0));
  if (sessions_.size() >= kMaxHlsSessionCount && !sessions_.contains(key))
    return std::make_unique<SegmentRequest>(nullptr, scheduler_, segment_key);
  std::shared_ptr<Session>& session = sessions_[key];
  if (!session) {
    session = std::make_shared<Session>(scheduler_, client_key, audience::compute_stage_id(stream));
    ledger_.add_member(*session);
  }
  timer_.start_no_later_than(scheduler_.now() + kHlsSessionCheckInterval);
  return std::make_unique<SegmentRequest>(session, scheduler_, segment_key);
}

void HlsSessions::end_idle_sessions() {
  std::erase_if(sessions_, [this](const auto& item) {
    const Session& session = *item.second;
    if (!session.has_ended()) return false;
    ledger_.add_ended_session(session.get_client_key(), *session.sample_session());
    return true;
  });
  if (!sessions_.empty()) timer_.start_after(kHlsSessionCheckInterval);
}

}  // namespace ridgecast::gateway
