#include "gateway/playout/session_tracker.hpp"

namespace ridgecast::gateway {

SessionTracker::SessionTracker(const Scheduler& scheduler, Directory& directory, cell::Cell* cell,
                               audience::AudienceLedger& ledger,
                               const std::optional<cell::Client>& client,
                               const std::optional<SegmentPusher>& pusher)
    : scheduler_(scheduler),
      directory_(directory),
      cell_(cell),
      ledger_(ledger),
      client_(client),
      pusher_(pusher),
      client_key_(client ? static_cast<std::uint64_t>(client->id) : ledger.allocate_client_key()) {
  ledger.add_member(*this);
}

void SessionTracker::on_message(const PageMessage& message) {
  max_live_delay_ = get_max_live_delay();
  for (const auto& [name, outcome] : message.ended_sessions) {
    const Duration max_live_delay = std::exchange(max_live_delay_, 0s);
    if (const Result<StreamPtr> stream = directory_.find_longest_prefix(name))
      ledger_.add_ended_session(client_key_,
                                {audience::compute_stage_id(**stream), outcome, max_live_delay});
  }
  outcome_ = message.session.value_or(player::SessionOutcome());
  state_ = message.status.state;
  reported_at_ = scheduler_.now();
}

std::optional<audience::SessionSample> SessionTracker::sample_session() const {
  if (!pusher_ || !pusher_->get_stream() ||
      (client_ && cell_ != nullptr && cell_->has_departed(*client_)))
    return std::nullopt;
  audience::SessionSample sample{audience::compute_stage_id(*pusher_->get_stream()), outcome_,
                                 get_max_live_delay()};
  // A page reports each change of its state, and is otherwise silent.
  sample.outcome.add_period(state_, 1000 * to_seconds(scheduler_.now() - reported_at_));
  sample.outcome.was_refused |= pusher_->is_refused();
  if (state_ == player::ViewerState::playing) sample.kbps = pusher_->get_video_kbps();
  return sample;
}

Duration SessionTracker::get_max_live_delay() const {
  return std::max(max_live_delay_, pusher_ ? pusher_->get_highest_delay() : 0s);
}

}  // namespace ridgecast::gateway
