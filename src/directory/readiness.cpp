#include "directory/readiness.hpp"

#include <utility>

namespace ridgecast::directory {
namespace {

constexpr Duration kCatchUpTickInterval = 100ms;
constexpr Duration kReadyTickInterval = 1s;
/// A longer gap between ticks means that the process was paused.
constexpr Duration kMaxTickGap = 3s;
/// How long a replica looks for a ready neighbour, after its start and after each sign of records
/// that it has missed. It spans about 13 summaries, so that loss does not end the wait.
constexpr Duration kListeningPeriod = 3s;
/// Replaces that period for a replica with neighbours and no records, which can serve nothing
/// stale.
constexpr Duration kNewSiteDelay = 1200ms;
/// How long it tries neighbours that the router lists but that do not answer.
constexpr Duration kUnresponsiveTimeout = 10s;
/// How long it waits for records that move towards it from pole to pole.
constexpr Duration kMaxRelayedWait = 30s;
/// A longer wait is announced at once, because it must outrun the end of the neighbours' waits.
constexpr Duration kMinAnnouncedExtension = 500ms;
/// Covers the time between the starts of nodes that restart together.
constexpr Duration kStartSkewAllowance = 1s;
/// A neighbour that is itself catching up yields new records at shorter intervals than this.
constexpr Duration kQuietPeriod = 500ms;
/// Custody tolerates the loss of two disks, so two empty replicas prove nothing.
constexpr std::size_t kMinNewSiteReplicaCount = 3;

}  // namespace

Readiness::Readiness(const Context& context, ReplicaCounter count_replicas, Events events)
    : context_(context),
      count_replicas_(std::move(count_replicas)),
      events_(std::move(events)),
      last_tick_at_(context.environment.now()),
      timer_(context.environment.scheduler, [this] { on_tick(); }) {
  context.neighbors.add_neighbor_listener([this](const NeighborInfo& info) {
    if (info.certificate->role != KeyRole::pole) return;
    if (std::exchange(is_isolated_, false) && is_ready()) start_catch_up();
  });
  start_catch_up();
}

bool Readiness::is_fresh(StreamId id) const {
  return is_ready() || catch_up_->confirmed_streams.contains(id);
}

void Readiness::confirm_stream(StreamId id) {
  if (catch_up_) catch_up_->confirmed_streams.insert(id);
}

Result<CatalogPage> Readiness::answer_query(const Query& query) const {
  auto page = context_.store.answer_query(query);
  if (!page && page.error().code == ErrorCode::not_found && !context_.store.has_site_records() &&
      !is_site_empty())
    return make_query_error(ErrorCode::not_ready, query);
  return page;
}

Duration Readiness::get_remaining_wait() const {
  const TimePoint now = context_.environment.now();
  return catch_up_ ? std::max(catch_up_->extended_until, now) - now : 0s;
}

void Readiness::on_records_pulled(const Bundle& records) {
  if (is_ready()) return;
  catch_up_->last_pull_at = context_.environment.now();
  if (try_record_missed_records(records)) extend_catch_up(kListeningPeriod, kMaxRelayedWait);
}

void Readiness::on_records_pushed(const Bundle& records) {
  if (!is_ready()) try_record_missed_records(records);
}

bool Readiness::try_record_missed_records(const Bundle& records) {
  // Records that were published since the start say nothing about those that were missed.
  const Duration min_age = context_.environment.now() - catch_up_->started_at - kStartSkewAllowance;
  if (std::ranges::none_of(records, [&](const auto& record) { return record.age >= min_age; }))
    return false;
  catch_up_->min_record_count = context_.get_fingerprints().list_range({}).size();
  if (const auto hash = std::exchange(catch_up_->compared_hash, std::nullopt))
    catch_up_->stale_hashes.insert(*hash);
  return true;
}

void Readiness::on_summary(Neighbor sender, const Summary& summary, bool is_hash_known) {
  if (is_ready()) return;
  const bool is_pole = context_.is_pole(sender);
  if (!is_pole && context_.neighbors.get_neighbor_role(sender)) return;
  catch_up_->compared_hash = context_.get_fingerprints().get_root_hash();
  if (summary.is_ready) {
    catch_up_->unready_neighbors.erase(sender);
  } else if (is_pole) {
    catch_up_->unready_neighbors.insert(sender);
    // Under loss, that neighbour's pull can take longer than the wait that it has adopted.
    if (summary.record_count < catch_up_->min_record_count ||
        catch_up_->stale_hashes.contains(summary.root_hash))
      extend_catch_up(kListeningPeriod, kMaxRelayedWait);
  }
  if (summary.is_ready || (!is_hash_known && !catch_up_->reconciled_neighbors.contains(sender))) {
    // A ready neighbour with other records is worth the wait for a handshake under heavy loss.
    const bool may_be_stale = summary.is_ready && !is_hash_known && !catch_up_->is_new_publisher;
    extend_catch_up(kListeningPeriod, may_be_stale ? kMaxRelayedWait : kUnresponsiveTimeout);
  }
  // A relayed wait keeps its end, so a cycle of poles cannot sustain it.
  extend_catch_up(std::min(summary.remaining_wait, kListeningPeriod),
                  is_pole ? kMaxRelayedWait : kUnresponsiveTimeout);
}

void Readiness::extend_catch_up(Duration wait, Duration max_duration) {
  const TimePoint now = context_.environment.now();
  const TimePoint end = std::min(now + wait, catch_up_->started_at + max_duration);
  const TimePoint previous_end = std::max(catch_up_->extended_until, now);
  if (end <= previous_end) return;
  catch_up_->extended_until = end;
  if (end - previous_end >= kMinAnnouncedExtension) events_.on_wait_extended();
}

void Readiness::on_reconciliation_done(const Reconciliation::Outcome& outcome) {
  if (!outcome.summary || !context_.is_pole(outcome.neighbor)) return;
  has_reconciled_ = true;
  if (is_ready() || outcome.started_at < catch_up_->started_at) return;
  if (outcome.summary->is_ready) return finish_catch_up();
  catch_up_->reconciled_neighbors.insert(outcome.neighbor);
}

bool Readiness::is_site_empty() const {
  return !context_.store.has_site_records() &&
         (has_found_empty_site_ ||
          (has_reconciled_ && count_replicas_() >= kMinNewSiteReplicaCount));
}

void Readiness::start_catch_up() {
  const TimePoint now = context_.environment.now();
  catch_up_ = CatchUp{.started_at = now,
                      .last_pull_at = now,
                      .is_new_publisher = context_.store.get_role() == NodeRole::publisher &&
                                          !context_.store.has_site_records()};
  timer_.start_at(now);
}

void Readiness::advance_catch_up(std::vector<Neighbor> poles) {
  const TimePoint now = context_.environment.now();
  const bool is_new_site = !poles.empty() && !context_.store.has_site_records();
  const Duration min_duration = is_new_site ? kNewSiteDelay : kListeningPeriod;
  std::erase_if(poles,
                [&](Neighbor pole) { return catch_up_->reconciled_neighbors.contains(pole); });
  const Duration quiet_period = poles.empty() ? kQuietPeriod : kUnresponsiveTimeout;
  if (kCatchUpTickInterval * catch_up_->tick_count++ >= min_duration &&
      now >= std::max(catch_up_->last_pull_at + quiet_period, catch_up_->extended_until)) {
    return finish_catch_up();
  }
  if (poles.empty()) return;
  events_.on_reconciliation_needed(poles[context_.environment.random.draw_index(poles.size())]);
}

void Readiness::finish_catch_up() {
  catch_up_.reset();
  events_.on_ready();
}

void Readiness::on_tick() {
  const TimePoint now = context_.environment.now();
  if (now - std::exchange(last_tick_at_, now) > kMaxTickGap) start_catch_up();
  std::vector<Neighbor> poles = context_.list_pole_neighbors();
  is_isolated_ = poles.empty();
  has_found_empty_site_ = is_site_empty();
  if (catch_up_) advance_catch_up(std::move(poles));
  timer_.start_after(catch_up_ ? kCatchUpTickInterval : kReadyTickInterval);
}

}  // namespace ridgecast::directory
