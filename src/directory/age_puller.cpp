#include "directory/age_puller.hpp"

#include <utility>

#include "directory/age_digests.hpp"

namespace ridgecast::directory {
namespace {

/// Finds the errors that no event has revealed.
constexpr Duration kComparisonInterval = 10min;
constexpr Duration kAgePageInterval = 20ms;
constexpr Duration kAgeRetryInterval = 100ms;
constexpr unsigned kMaxAgeAttemptCount = 20;
/// A publisher that holds a record which the poles refuse never compares ages with them.
constexpr Duration kFirstComparisonTimeout = 8s;

/// Returns the records whose calendar ages `store` takes from a pole even if they are lower. A key
/// expires when its site time reaches the poles, but a publisher may have signed or held that
/// earlier.
std::vector<Fingerprint> list_adopted_records(const RecordStore& store) {
  if (store.get_role() == NodeRole::relay) return {};
  const auto settings = store.get_index().get_site_times().get_entries();
  std::vector<Fingerprint> records;
  for (const auto& setting : settings.last(std::min(settings.size(), kMaxRequestedAgeCount)))
    records.push_back(setting.second);
  return records;
}

}  // namespace

AgePuller::AgePuller(const Context& context)
    : context_(context), timer_(context.environment.scheduler, [this] { send_request(); }) {
  context.neighbors.add_neighbor_listener([this](const NeighborInfo& info) {
    std::erase_if(comparisons_, [&](const auto& item) {
      return item.first == info.neighbor || !context_.is_pole(item.first);
    });
    if (context_.store.get_role() == NodeRole::publisher && context_.is_pole(info.neighbor)) {
      overestimate_until_ = TimePoint::max();
      is_pull_conclusive_ = false;
    }
  });
}

void AgePuller::on_summary(Neighbor sender, const Summary& summary) {
  if (context_.is_pole(sender) && summary.is_ready) {
    const Duration timeout = summary.record_count == 0 ? 0s : kFirstComparisonTimeout;
    overestimate_until_ = std::min(overestimate_until_, context_.environment.now() + timeout);
  }
  if (context_.is_pole(sender) && is_pull_due(sender, summary) && !timer_.is_running() &&
      pull_budget_.try_consume(context_.environment.now())) {
    start_pull(sender, [] {});
  }
}

bool AgePuller::is_pull_due(Neighbor pole, const Summary& summary) {
  const TimePoint now = context_.environment.now();
  Comparison& comparison =
      comparisons_.try_emplace(pole, Comparison{.repeat_at = now + kComparisonInterval})
          .first->second;
  if (!summary.is_ready) comparison.age_epoch.reset();
  // With no record, there is no age to disagree on.
  if (summary.is_ready && summary.record_count == 0)
    comparison = {summary.age_epoch, now + kComparisonInterval};
  if (now >= comparison.repeat_at) return true;
  const Age mean_excess = summary.mean_age - context_.store.get_ages().get_mean_age();
  const bool can_lower_ages = context_.store.get_role() == NodeRole::publisher && summary.is_ready;
  return summary.root_hash == context_.get_fingerprints().get_root_hash() &&
         (mean_excess > kAgeTolerance || (can_lower_ages && -mean_excess > 2 * kAgeTolerance) ||
          (summary.is_ready && comparison.age_epoch != summary.age_epoch));
}

void AgePuller::start_pull(Neighbor pole, std::function<void()> on_done) {
  context_.environment.counters.increment("directory.age_pull");
  pole_ = pole;
  on_done_ = std::move(on_done);
  remaining_ranges_.clear();
  request_ = {.nonce = context_.draw_nonce(),
              .fingerprints = list_adopted_records(context_.store),
              .subject = SyncSubject::age_digests};
  attempt_count_ = 0;
  send_request();
}

bool AgePuller::try_handle_reply(Neighbor sender, const SyncReply& reply) {
  if (!timer_.is_running() || sender != pole_ || reply.nonce != request_.nonce) return false;
  if (request_.subject == SyncSubject::age_digests) {
    // With other records, some ranges cannot be compared yet.
    const bool is_conclusive =
        reply.summary.root_hash == context_.get_fingerprints().get_root_hash();
    is_pull_conclusive_ = is_conclusive && reply.summary.is_ready;
    comparisons_[sender] = {is_conclusive ? std::optional(reply.summary.age_epoch) : std::nullopt,
                            context_.environment.now() + kComparisonInterval};
    if (!reply.child_hashes.empty())
      remaining_ranges_ = list_older_ranges(context_.store, reply.child_hashes);
  }
  for (std::size_t index = 0; index < reply.ages.size(); ++index) {
    const Fingerprint fingerprint = reply.fingerprints[index];
    const AgeReport report{
        Age(reply.ages[index]),
        std::chrono::seconds(index < reply.calendar_ages.size() ? reply.calendar_ages[index] : 0)};
    if (std::ranges::count(request_.fingerprints, fingerprint) > 0)
      context_.store.lower_age(fingerprint, report);
    // A publisher has also counted the time before the hand-over, and that for which the poles were
    // off. It would refuse video whose retention period has not ended for them.
    if (context_.store.get_role() == NodeRole::publisher && reply.summary.is_ready) {
      context_.store.confirm_arrival(fingerprint, report);
      const Age calendar_age = context_.store.get_ages().get_calendar_age(fingerprint);
      context_.store.lower_age(
          fingerprint, {report.age, std::chrono::floor<std::chrono::seconds>(calendar_age)});
    }
    context_.store.raise_age(fingerprint, report);
  }
  if (reply.ages.size() == kAgesPerReply && reply.fingerprints.back() >= request_.range.first &&
      reply.fingerprints.back() < request_.range.last) {
    remaining_ranges_.push_back({reply.fingerprints.back() + 1, request_.range.last});
  }
  remaining_ranges_.empty() ? finish_pull() : request_next_page();
  return true;
}

void AgePuller::request_next_page() {
  request_ = {.nonce = context_.draw_nonce(),
              .range = remaining_ranges_.back(),
              .subject = SyncSubject::ages};
  remaining_ranges_.pop_back();
  attempt_count_ = 0;
  timer_.start_after(kAgePageInterval);
}

void AgePuller::send_request() {
  if (++attempt_count_ > kMaxAgeAttemptCount) {
    comparisons_.erase(pole_);
    is_pull_conclusive_ = false;
    return finish_pull();
  }
  context_.send_message(pole_, request_);
  timer_.start_after(kAgeRetryInterval);
}

void AgePuller::finish_pull() {
  timer_.cancel();
  context_.store.apply_raised_ages();
  if (std::exchange(is_pull_conclusive_, false)) overestimate_until_ = TimePoint::min();
  std::exchange(on_done_, {})();
}

}  // namespace ridgecast::directory
