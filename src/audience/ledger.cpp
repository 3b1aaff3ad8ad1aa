#include "audience/ledger.hpp"

#include <cmath>
#include <set>

namespace ridgecast::audience {
namespace {

// With player::kMaxGoodStartupTime, these two define a good session.
constexpr double kMaxGoodFrozenRatio = 0.01;
constexpr Duration kMaxGoodLiveDelay = 8s;
/// Bounds the effect of one session on the mean startup time.
constexpr player::Milliseconds kMaxCountedStartupTime = 30'000;
constexpr Duration kBucketDuration = 15s;

AudienceCounts count_session(const SessionSample& sample) {
  const player::SessionOutcome& outcome = sample.outcome;
  const bool is_slow = outcome.startup_time > player::kMaxGoodStartupTime;
  // The session may yet start in time, or its viewer has left before it could.
  if (!outcome.has_started && !is_slow && !outcome.was_refused) return {};
  const bool is_frozen = outcome.frozen_time > kMaxGoodFrozenRatio * outcome.watched_time;
  const bool is_late = sample.max_live_delay > kMaxGoodLiveDelay;
  return {.session_count = 1,
          .good_count = !(outcome.was_refused || is_slow || is_frozen || is_late),
          .refused_count = outcome.was_refused,
          .slow_start_count = is_slow,
          .frozen_count = is_frozen,
          .startup_deciseconds = static_cast<std::uint32_t>(
              std::lround(std::min(outcome.startup_time, kMaxCountedStartupTime) / 100))};
}

}  // namespace

void AudienceLedger::add_member(AudienceMember& member) {
  members_.push_front(member);
  if (observer_ != nullptr) observer_->on_member_added();
}

std::optional<SessionSample> AudienceLedger::sample_newest_session() const {
  for (const AudienceMember& member : members_)
    if (const std::optional<SessionSample> sample = member.sample_session()) return sample;
  return std::nullopt;
}

void AudienceLedger::add_ended_session(std::uint64_t client_key, const SessionSample& sample) {
  const AudienceCounts counts = count_session(sample);
  if (counts.session_count == 0) return;
  if (observer_ != nullptr) observer_->on_session_ended(sample);
  const TimePoint now = environment_.now();
  if (!ended_budgets_.get_bucket(client_key).try_consume(now))
    return environment_.counters.increment("drop.session_report_rate");
  erase_expired_buckets();
  buckets_[now - now.time_since_epoch() % kBucketDuration + kAudienceWindow][sample.stage] +=
      counts;
}

std::vector<StageAudience> AudienceLedger::count_sessions() {
  erase_expired_buckets();
  StageCounts totals;
  for (const auto& [expires_at, bucket] : buckets_)
    for (const auto& [stage, counts] : bucket) totals[stage] += counts;
  std::set<std::uint64_t> client_keys;
  for (const AudienceMember& member : members_) {
    const std::optional<SessionSample> sample = member.sample_session();
    if (!sample || !client_keys.insert(member.get_client_key()).second) continue;
    totals[sample->stage] += count_session(*sample);
    totals[sample->stage] += {.viewer_count = sample->kbps > 0, .total_kbps = sample->kbps};
  }
  std::vector<StageAudience> stages;
  for (const auto& [stage, counts] : totals)
    if (counts != AudienceCounts()) stages.push_back({stage, counts});
  limit_stage_count(stages, kMaxStageCount);
  return stages;
}

void AudienceLedger::erase_expired_buckets() {
  buckets_.erase(buckets_.begin(), buckets_.upper_bound(environment_.now()));
}

}  // namespace ridgecast::audience
