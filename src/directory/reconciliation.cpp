#include "directory/reconciliation.hpp"

#include "directory/age_digests.hpp"

namespace ridgecast::directory {
namespace {

constexpr Duration kRetryInterval = 30ms;
constexpr unsigned kMaxAttemptCount = 10;
constexpr std::size_t kRecordsPerRequest = 20;
/// Holds a bulk transfer under 4 Mbit/s, and leaves a slow core time for video.
constexpr Duration kDelayPerRecord = 1ms;
constexpr std::size_t kMinBulkRecordCount = 5;
/// An honest tree is far shallower than this bound implies.
constexpr std::size_t kMaxRangeCount = 8 * FingerprintRange::kChildCount;

void describe_range(const FingerprintSet& fingerprints, FingerprintRange range, SyncReply& reply) {
  const auto contents = fingerprints.list_range(range);
  if (contents.size() <= FingerprintRange::kChildCount) {
    return reply.fingerprints.assign(contents.begin(), contents.end());
  }
  for (std::size_t index = 0; index < FingerprintRange::kChildCount; ++index) {
    reply.child_hashes.push_back(fingerprints.hash_range(range.get_child(index)));
  }
}

}  // namespace

Reconciliation::Reconciliation(const Context& context, Neighbor neighbor,
                               std::function<void(Outcome)> on_done)
    : context_(context),
      on_done_(std::move(on_done)),
      outcome_{neighbor, context.environment.now()},
      timer_(context.environment.scheduler, [this] { send_request(); }) {
  context.environment.counters.increment("directory.reconciliation");
  request_ = {context.draw_nonce(), context.get_fingerprints().get_root_hash()};
  send_request();
}

void Reconciliation::on_reply(Neighbor sender, const SyncReply& reply,
                              std::size_t new_record_count) {
  if (sender != outcome_.neighbor || reply.nonce != request_.nonce) return;
  if (!outcome_.summary) outcome_.summary = reply.summary;
  outcome_.new_record_count += new_record_count;

  const FingerprintSet& local = context_.get_fingerprints();
  for (const Fingerprint fingerprint : reply.fingerprints) {
    if (!local.contains(fingerprint)) missing_fingerprints_.push_back(fingerprint);
  }
  const bool is_range_list = request_.fingerprints.empty() && reply.child_hashes.empty() &&
                             reply.summary.root_hash != request_.root_hash;
  if (is_range_list) {
    for (const Fingerprint fingerprint : local.list_range(request_.range)) {
      if (std::ranges::count(reply.fingerprints, fingerprint) == 0)
        outcome_.surplus_sum += fingerprint;
    }
  }
  for (std::size_t index = 0; index < reply.child_hashes.size(); ++index) {
    const FingerprintRange child = request_.range.get_child(index);
    if (local.hash_range(child) != reply.child_hashes[index])
      differing_ranges_.emplace_back(child, reply.child_hashes[index]);
  }
  if (differing_ranges_.size() + missing_fingerprints_.size() > kMaxRangeCount) {
    outcome_.summary.reset();
    return report_outcome();
  }
  if (!prepare_next_request()) return report_outcome();
  timer_.start_after(kDelayPerRecord * reply.records.size());
}

bool Reconciliation::is_bulk_transfer() const {
  return outcome_.new_record_count + differing_ranges_.size() + request_.fingerprints.size() >=
         kMinBulkRecordCount;
}

bool Reconciliation::prepare_next_request() {
  request_ = {context_.draw_nonce(), context_.get_fingerprints().get_root_hash()};
  attempt_count_ = 0;
  while (!missing_fingerprints_.empty() && request_.fingerprints.size() < kRecordsPerRequest) {
    request_.fingerprints.push_back(missing_fingerprints_.back());
    missing_fingerprints_.pop_back();
  }
  if (!request_.fingerprints.empty()) return true;
  while (!differing_ranges_.empty()) {
    const auto [range, hash] = differing_ranges_.back();
    differing_ranges_.pop_back();
    request_.range = range;
    if (context_.get_fingerprints().hash_range(range) != hash) return true;
  }
  return false;
}

void Reconciliation::send_request() {
  if (++attempt_count_ > kMaxAttemptCount) {
    outcome_.summary.reset();
    return report_outcome();
  }
  context_.send_message(outcome_.neighbor, request_);
  timer_.start_after(kRetryInterval * attempt_count_);
}

void Reconciliation::report_outcome() {
  const auto on_done = std::move(on_done_);
  on_done(outcome_);
}

SyncReply answer_sync_request(RecordStore& store, const SyncRequest& request) {
  SyncReply reply{.nonce = request.nonce};
  const FingerprintSet& fingerprints = store.get_index().get_fingerprints();
  if (request.subject != SyncSubject::records) {
    describe_ages(store, request, reply);
  } else if (request.fingerprints.empty() && request.root_hash != fingerprints.get_root_hash()) {
    describe_range(fingerprints, request.range, reply);
  }
  const std::size_t count = std::min(request.fingerprints.size(), kRecordsPerRequest);
  for (const Fingerprint fingerprint : std::span(request.fingerprints).first(count)) {
    const auto record = store.load_record(fingerprint);
    if (record && !try_append_records(reply.records, {*record})) {
      reply.fingerprints.push_back(fingerprint);
    }
  }
  return reply;
}

}  // namespace ridgecast::directory
