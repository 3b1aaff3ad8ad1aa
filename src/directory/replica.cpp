#include "directory/replica.hpp"

#include "directory/revocation_relay.hpp"

namespace ridgecast::directory {
namespace {

/// As in Trickle (RFC 6206), the interval starts short after a change and doubles.
constexpr Duration kMinSummaryInterval = 150ms;
constexpr Duration kMaxSummaryInterval = 4s;
constexpr Duration kCatchUpSummaryInterval = 300ms;
/// Lets a longer wait cross some 100 hops before the previous one ends.
constexpr Duration kWaitAnnouncementInterval = 20ms;
/// For this long after a change, a neighbour with fewer records is probably just behind.
constexpr Duration kPropagationTime = 2s;
/// And for this long, what a neighbour has beyond this node is probably still being pushed.
constexpr Duration kPushGap = 150ms;
/// Changes may never stop, and a neighbour with fewer records may still hold one that this node
/// lacks.
constexpr Duration kMaxDeferral = 8s;
constexpr std::size_t kKnownHashCount = 32;
constexpr std::size_t kSurplusSumCount = 8;

}  // namespace

Replica::Replica(const Context& context, Readiness::ReplicaCounter count_replicas)
    : context_(context),
      pusher_(context),
      batcher_(context, std::bind_front(&Replica::on_records_released, this)),
      readiness_(context, std::move(count_replicas),
                 {std::bind_front(&Replica::start_reconciliation, this),
                  std::bind_front(&Replica::reset_summary_interval, this),
                  std::bind_front(&Replica::announce_wait, this)}),
      known_hashes_(kKnownHashCount),
      surplus_sums_(kSurplusSumCount),
      summary_timer_(context.environment.scheduler, [this] { broadcast_summary(); }) {
  context.set_handler<Summary>(std::bind_front(&Replica::on_summary, this));
  context.set_backbone_handler<SyncRequest>(std::bind_front(&Replica::on_request, this));
  context.set_handler<SyncReply>([this](Neighbor sender, const SyncReply& reply) {
    context_.neighbors.get_neighbor_role(sender) ? on_reply(sender, reply)
                                                 : on_relayed_records(sender, reply.records);
  });
  context.set_backbone_handler<RecordPush>(std::bind_front(&Replica::on_push, this));
  context.neighbors.add_neighbor_listener(
      [this](const NeighborInfo&) { reset_summary_interval(); });
  context.store.get_listeners().on_record_lost = [this] { known_hashes_.clear(); };
  reset_summary_interval();
}

bool Replica::includes_record_set(std::uint64_t sum) const {
  if (age_puller_.may_overestimate_ages()) return false;
  const FingerprintSet& fingerprints = context_.get_fingerprints();
  return fingerprints.has_had_sum(sum) ||
         std::any_of(surplus_sums_.begin(), surplus_sums_.end(), [&](std::uint64_t surplus_sum) {
           return fingerprints.has_had_sum(sum + surplus_sum);
         });
}

void Replica::on_records_released(const Bundle& records) {
  released_summary_ = get_summary();
  remember_records(records);
  pusher_.push_records(records, std::nullopt);
  reset_summary_interval();
}

void Replica::remember_records(const Bundle& new_records) {
  changed_at_ = context_.environment.now();
  for (const SignedRecord& record : new_records) {
    newest_fingerprints_.push_back(get_fingerprint(record.packet));
  }
}

void Replica::on_summary(Neighbor sender, const Summary& summary) {
  if (!context_.link.get_properties(sender.face).is_backbone) return;
  // A neighbour that is catching up needs to hear who is ready.
  if (!summary.is_ready && readiness_.is_ready()) reset_summary_interval();
  remember_hash(get_summary().root_hash);
  readiness_.on_summary(sender, summary, is_known_hash(summary.root_hash));
  if (!context_.neighbors.get_neighbor_role(sender)) return;
  age_puller_.on_summary(sender, summary);
  if (!reconciliation_ && should_reconcile(sender, summary)) start_reconciliation(sender);
}

bool Replica::should_reconcile(Neighbor neighbor, const Summary& summary) {
  const bool has_unknown_hash = !is_known_hash(summary.root_hash);
  if (!readiness_.is_ready())
    return has_unknown_hash || (summary.is_ready && context_.is_pole(neighbor));
  if (!has_unknown_hash) difference_start_times_.erase(neighbor);
  return has_unknown_hash && summary.is_ready && !is_difference_transient(neighbor, summary) &&
         reconciliation_budget_.try_consume(context_.environment.now());
}

bool Replica::is_difference_transient(Neighbor neighbor, const Summary& summary) {
  const TimePoint now = context_.environment.now();
  std::erase_if(difference_start_times_, [&](const auto& item) {
    return !context_.neighbors.get_neighbor_role(item.first);
  });
  const TimePoint started_at = difference_start_times_.try_emplace(neighbor, now).first->second;
  const bool is_behind = summary.record_count < get_summary().record_count;
  return now < changed_at_ + (is_behind ? kPropagationTime : kPushGap) &&
         now < started_at + kMaxDeferral;
}

void Replica::on_request(Neighbor sender, const SyncRequest& request) {
  SyncReply reply = answer_sync_request(context_.store, request);
  reply.summary = get_summary();
  if (request.subject == SyncSubject::records && !reply.child_hashes.empty() &&
      request.range == FingerprintRange{}) {
    reply.fingerprints.assign(newest_fingerprints_.begin(), newest_fingerprints_.end());
  }
  context_.send_message(sender, reply);
}

void Replica::on_reply(Neighbor sender, const SyncReply& reply) {
  if (age_puller_.try_handle_reply(sender, reply)) return;
  if (!reconciliation_) return on_push(sender, {reply.records});
  const Bundle new_records = context_.add_records(sender, reply.records);
  if (!new_records.empty()) {
    remember_records(new_records);
    readiness_.on_records_pulled(new_records);
    if (!reconciliation_->is_bulk_transfer()) pusher_.push_records(new_records, sender);
    reset_summary_interval();
  }
  reconciliation_->on_reply(sender, reply, new_records.size());
}

void Replica::on_relayed_records(Neighbor sender, const Bundle& records) {
  Environment& environment = context_.environment;
  Bundle new_records;
  for (const SignedRecord& record : records) {
    if (context_.get_fingerprints().contains(get_fingerprint(record.packet))) continue;
    const auto decoded = decode_record(record.packet);
    if (!decoded || !is_relayed_record(*decoded) ||
        !context_.link.get_properties(sender.face).is_access) {
      environment.counters.increment("drop.directory_sender_unauthenticated");
      break;
    }
    if (!relay_budget_.try_consume(environment.now())) break;
    const SignedRecord unaged_record{record.packet, record.certificate};
    if (context_.store.add_offered_record(unaged_record).value_or(false))
      new_records.push_back(unaged_record);
  }
  if (new_records.empty()) return;
  remember_records(new_records);
  pusher_.push_records(new_records, std::nullopt);
  reset_summary_interval();
}

void Replica::on_push(Neighbor sender, const RecordPush& push) {
  pusher_.on_push_overheard(sender, push.records);
  const Bundle new_records = context_.add_records(sender, push.records);
  if (new_records.empty()) return;
  remember_records(new_records);
  readiness_.on_records_pushed(new_records);
  pusher_.push_records(new_records, sender);
  if (summary_reset_limit_.try_consume(context_.environment.now())) reset_summary_interval();
}

void Replica::start_reconciliation(Neighbor neighbor) {
  if (reconciliation_ || is_awaiting_ages_) return;
  reconciliation_.emplace(context_, neighbor,
                          std::bind_front(&Replica::on_reconciliation_done, this));
}

void Replica::on_reconciliation_done(const Reconciliation::Outcome& outcome) {
  reconciliation_.reset();
  if (outcome.summary) difference_start_times_.erase(outcome.neighbor);
  if (outcome.summary && outcome.new_record_count == 0) remember_hash(outcome.summary->root_hash);
  if (outcome.summary && outcome.surplus_sum != 0 &&
      std::count(surplus_sums_.begin(), surplus_sums_.end(), outcome.surplus_sum) == 0) {
    surplus_sums_.push_back(outcome.surplus_sum);
  }
  if (readiness_.is_ready() || !outcome.summary || !outcome.summary->is_ready ||
      outcome.summary->record_count == 0 || !context_.is_pole(outcome.neighbor)) {
    return readiness_.on_reconciliation_done(outcome);
  }
  // With the ages from before its downtime, this node would misjudge expiries.
  is_awaiting_ages_ = true;
  age_puller_.start_pull(outcome.neighbor, [this, outcome] {
    is_awaiting_ages_ = false;
    readiness_.on_reconciliation_done(outcome);
  });
}

Summary Replica::get_summary() const {
  const FingerprintSet& fingerprints = context_.get_fingerprints();
  return {fingerprints.get_root_hash(),
          readiness_.is_ready(),
          static_cast<std::uint32_t>(fingerprints.list_range({}).size()),
          context_.store.get_ages().get_mean_age(),
          context_.store.get_age_epoch(),
          readiness_.get_remaining_wait()};
}

bool Replica::is_known_hash(std::uint64_t root_hash) const {
  return std::find(known_hashes_.begin(), known_hashes_.end(), root_hash) != known_hashes_.end();
}

void Replica::remember_hash(std::uint64_t root_hash) {
  if (!is_known_hash(root_hash)) known_hashes_.push_back(root_hash);
}

void Replica::reset_summary_interval() {
  summary_interval_ = kMinSummaryInterval;
  schedule_summary();
}

void Replica::announce_wait() {
  summary_interval_ = kWaitAnnouncementInterval;
  schedule_summary();
}

void Replica::schedule_summary() {
  Environment& environment = context_.environment;
  summary_timer_.start_no_later_than(
      environment.now() +
      environment.random.draw_duration(summary_interval_ / 2, summary_interval_));
}

void Replica::broadcast_summary() {
  context_.broadcast_message(&LinkProperties::is_backbone, batcher_.get_held_records().empty()
                                                               ? get_summary()
                                                               : released_summary_);
  summary_interval_ = std::min(
      2 * summary_interval_, readiness_.is_ready() ? kMaxSummaryInterval : kCatchUpSummaryInterval);
  schedule_summary();
}

}  // namespace ridgecast::directory
