#include "custody/surplus_releaser.hpp"

#include "custody/segment_keys.hpp"
#include "routing/jitter.hpp"

namespace ridgecast::custody {
namespace {

/// The number is the format version.
constexpr std::string_view kSurplusPrefix = "surplus/1/";
constexpr Duration kReleasePassInterval = 10s;
/// A pole that is only briefly in reach causes no release, and hence no new copy.
constexpr Duration kMinReachableTime = 15s;
/// Each pole that is asked reads this many segments.
constexpr std::size_t kReleaseBatchSize = 16;
constexpr Duration kReleaseTimeout = 10s;
/// Bounds the audits that a long series of releases causes.
constexpr Duration kReleaseNoticeInterval = 20s;

}  // namespace

SurplusReleaser::SurplusReleaser(const CustodyContext& context, Ledger& ledger,
                                 Replicator& replicator, std::function<void()> on_released)
    : context_(context),
      ledger_(ledger),
      replicator_(replicator),
      released_(context.environment, kSurplusPrefix),
      batch_timer_(context.environment.scheduler, [this] { start_next_batch(); }),
      notice_timer_(context.environment.scheduler, [this, on_released = std::move(on_released)] {
        next_notice_at_ = context_.environment.now() + kReleaseNoticeInterval;
        on_released();
      }) {
  context.directory.add_custody_listener(std::bind_front(&SurplusReleaser::review_stream, this));
  for (const StreamId stream : released_.list_streams()) review_stream(stream);
  if (!ledger.had_size_record()) release_evicted_segments();
  batch_timer_.start_after(kReleasePassInterval);
}

void SurplusReleaser::release_evicted_segments() {
  const std::set<SegmentKey> stored_keys = context_.store.list_segments();
  for_each_version(context_.directory, [&](StreamId id, const VersionHistory& version) {
    if (version.state != VersionState::withdrawn || context_.directory.is_custody_ended(id)) return;
    SegmentSet segments(SegmentInterval(0, kAnySegment));
    for (const SegmentKey key : get_stream_range(stored_keys, id)) segments -= key.segment;
    released_.set_segments(id, std::move(segments));
    const auto obligations = get_stream_range(ledger_.get_obligations(), id);
    for (auto next = obligations.begin(); next != obligations.end();) {
      const auto& [key, obligation] = *next++;
      if (context_.store.get_segment_bytes(obligation.stored_key) == 0)
        ledger_.erase_obligation(key);
    }
    released_.commit_changes();
  });
}

void SurplusReleaser::review_stream(StreamId stream) {
  if (context_.directory.is_custody_ended(stream)) released_.erase_stream(stream);
}

bool SurplusReleaser::is_released(SegmentKey key) const {
  return !ledger_.find_obligation(key) &&
         boost::icl::contains(released_.get_segments(key.stream), key.segment);
}

void SurplusReleaser::forget_release(SegmentKey key) {
  released_.remove_segments(key.stream, key.segment, key.segment + 1);
}

bool SurplusReleaser::is_pole_stable(NodeId pole) {
  if (!context_.routes.find_route(pole)) {
    reachable_since_.erase(pole);
    return false;
  }
  // Only probes show that it responds again, or that its battery has recovered.
  replicator_.watch_pole(pole);
  const TimePoint now = context_.environment.now();
  const PeerTable& peers = replicator_.get_peers();
  return now >= reachable_since_.try_emplace(pole, now).first->second + kMinReachableTime &&
         !peers.is_battery_low(pole) && !peers.is_unresponsive(pole);
}

std::vector<NodeId> SurplusReleaser::list_candidates(const Obligation& obligation) {
  std::vector<NodeId> poles = obligation.list_possible_holders();
  for (const Copy& copy : obligation.copies) {
    std::erase(poles, copy.pole);
    if (!copy.is_reported || copy.layer_count >= obligation.layer_count) poles.push_back(copy.pole);
  }
  std::erase(poles, context_.identity.get_id());
  if (poles.size() < kCustodyCopyCount) return {};
  std::erase_if(poles, [&](NodeId pole) { return !is_pole_stable(pole); });
  return poles;
}

void SurplusReleaser::start_next_batch() {
  const bool had_batch = cursor_.has_value();
  attempts_.clear();
  std::map<NodeId, std::vector<Offer::Item>> items;
  const auto& obligations = ledger_.get_obligations();
  for (auto next = cursor_ ? obligations.upper_bound(*cursor_) : obligations.begin();
       next != obligations.end() && attempts_.size() < kReleaseBatchSize; ++next) {
    const auto& [key, obligation] = *next;
    if (!obligation.is_releasable) continue;
    const std::vector<NodeId> poles = list_candidates(obligation);
    if (poles.size() < kCustodyCopyCount) continue;
    cursor_ = key;
    attempts_[key].pending_poles.insert(poles.begin(), poles.end());
    for (const NodeId pole : poles) {
      // The poles that stay may not know of each other yet.
      std::vector<NodeId> others = poles;
      std::erase(others, pole);
      others.resize(std::min(others.size(), kMaxOtherCustodianCount));
      items[pole].push_back({.key = key, .other_custodians = std::move(others)});
    }
  }
  if (attempts_.empty()) {
    cursor_.reset();
    // The jitter separates two poles whose attempts have ended each other's.
    return batch_timer_.start_after(
        had_batch ? routing::add_jitter(context_.environment.random, kReleasePassInterval)
                  : kReleasePassInterval);
  }
  nonce_ = context_.environment.random.draw_bits();
  batch_timer_.start_after(kReleaseTimeout);
  for (auto& [pole, pole_items] : items) {
    replicator_.transmit_offer(
        pole, {.nonce = nonce_, .items = std::move(pole_items), .is_release = true});
  }
}

bool SurplusReleaser::on_receipt_received(NodeId source, const Receipt& receipt) {
  if (!cursor_ || receipt.nonce != nonce_) return false;
  replicator_.apply_receipt(source, receipt);
  std::vector<SegmentKey> stored_keys;
  for (const Receipt::Item& item : receipt.items) {
    const auto found = attempts_.find(item.key);
    Obligation* obligation = ledger_.find_obligation(item.key);
    if (found == attempts_.end() || !obligation) continue;
    Attempt& attempt = found->second;
    if (attempt.pending_poles.erase(source) == 0) continue;
    if (item.layer_count < obligation->layer_count) obligation->record_lacking_holder(source);
    if (!receipt.is_battery_low) attempt.confirmed_counts.push_back(item.layer_count);
    const SegmentKey stored_key = obligation->stored_key;
    const bool is_released = try_release_copy(item.key, attempt);
    if (is_released) stored_keys.push_back(stored_key);
    if (is_released || attempt.pending_poles.empty()) attempts_.erase(found);
  }
  if (attempts_.empty()) batch_timer_.start_after(0s);
  if (stored_keys.empty()) return true;
  // In this order, a power loss leaves nothing that looks like a lost copy.
  released_.commit_changes();
  ledger_.commit_changes();
  context_.store.discard_segments(stored_keys);
  notice_timer_.start_no_later_than(std::max(context_.environment.now(), next_notice_at_));
  return true;
}

bool SurplusReleaser::try_release_copy(SegmentKey key, const Attempt& attempt) {
  const Obligation& obligation = *ledger_.find_obligation(key);
  const auto confirmed_count = std::ranges::count_if(
      attempt.confirmed_counts, [&](unsigned count) { return count >= obligation.layer_count; });
  if (!obligation.is_releasable || confirmed_count < kCustodyCopyCount) return false;
  context_.environment.counters.increment("custody.copies_released");
  mark_released(key);
  ledger_.erase_obligation(key);
  return true;
}

}  // namespace ridgecast::custody
