#include "custody/scrubber.hpp"

namespace ridgecast::custody {
namespace {

/// One pass over a full 32 GB store takes about a day.
constexpr Duration kScrubInterval = 2s;
constexpr std::size_t kMaxLostKeyCount = 1 << 16;
constexpr Duration kLostKeyLifetime = 10min;
constexpr Duration kUnreadableDiskTimeout = 30s;

}  // namespace

Scrubber::Scrubber(const CustodyContext& context, Ledger& ledger, FetchQueue& fetch_queue,
                   std::function<void()> on_damage)
    : context_(context),
      ledger_(ledger),
      fetch_queue_(fetch_queue),
      on_damage_(std::move(on_damage)),
      timer_(context.environment.scheduler, [this] { on_tick(); }) {
  // A random start covers the whole store even if the pole restarts every day.
  if (const auto& obligations = ledger.get_obligations(); !obligations.empty()) {
    const std::size_t index = context.environment.random.draw_index(obligations.size());
    cursor_ = std::next(obligations.begin(), index)->first;
  }
  for (const auto& [key, obligation] : ledger.get_obligations()) {
    // The ledger has yet to suspend the obligations of ended video, which may have been evicted.
    if (context.store.get_layer_count(obligation.stored_key) < obligation.layer_count &&
        context.directory.get_custody_state(key) == CustodyState::required) {
      mark_damaged(key);
    }
  }
  context.store.set_corruption_listener(std::bind_front(&Scrubber::on_corruption, this));
  timer_.start_after(kScrubInterval);
}

void Scrubber::on_corruption(SegmentKey stored_key) {
  for (const auto& [key, obligation] : ledger_.get_obligations()) {
    if (obligation.stored_key == stored_key) mark_damaged(key);
  }
}

void Scrubber::mark_damaged(SegmentKey key) {
  if (!damaged_keys_.insert(key).second) return;
  record_loss(key);
  on_damage_();
}

void Scrubber::record_loss(SegmentKey key) {
  if (lost_keys_.size() == kMaxLostKeyCount || !lost_keys_.insert(key).second) return;
  last_loss_at_ = context_.environment.now();
  ++unreported_count_;
}

bool Scrubber::is_disk_unreadable() const {
  return failing_since_ && context_.environment.now() > *failing_since_ + kUnreadableDiskTimeout;
}

void Scrubber::report_losses() {
  if (context_.environment.now() > last_loss_at_ + kLostKeyLifetime) lost_keys_.clear();
  if (unreported_count_ == 0) return;
  context_.environment.counters.increment(kLostSegmentCounter, unreported_count_);
  context_.environment.observer.on_custody_lost(std::exchange(unreported_count_, 0));
}

void Scrubber::on_tick() {
  timer_.start_after(kScrubInterval);
  verify_next_segment();
  report_losses();
  if (fetch_queue_.has_storage_failed()) return;
  std::erase_if(damaged_keys_, [&](SegmentKey key) { return !request_repair(key); });
}

void Scrubber::verify_next_segment() {
  if (prefetch_) return;
  const auto& obligations = ledger_.get_obligations();
  const auto is_stored = [&](const auto& item) {
    return context_.store.get_layer_count(item.second.stored_key) > 0;
  };
  const TimePoint now = context_.environment.now();
  // Random samples tell a damaged region from a disk that has failed.
  const bool is_sample =
      !obligations.empty() && failing_since_ && now > *failing_since_ + kUnreadableDiskTimeout / 2;
  const auto first = is_sample
                         ? std::next(obligations.begin(),
                                     context_.environment.random.draw_index(obligations.size()))
                         : obligations.upper_bound(cursor_);
  auto next = std::find_if(first, obligations.end(), is_stored);
  if (next == obligations.end()) next = std::ranges::find_if(obligations, is_stored);
  // Receipts already report every copy as lost.
  if (next == obligations.end()) return failing_since_.reset();
  const SegmentKey key = next->first;
  if (!is_sample) cursor_ = key;
  failing_since_ = failing_since_.value_or(now);
  prefetch_ = context_.store.prefetch_segment(next->second.stored_key, next->second.layer_count,
                                              [this, key] { verify_segment(key); });
  if (!prefetch_) verify_segment(key);
}

void Scrubber::verify_segment(SegmentKey key) {
  prefetch_.reset();
  const Obligation* obligation = ledger_.find_obligation(key);
  const SegmentKey stored_key = obligation ? obligation->stored_key : key;
  const auto stream = context_.directory.find_stored_stream(stored_key.stream);
  if (obligation && stream) {
    if (!context_.store.verify_segment(**stream, stored_key.segment, obligation->layer_count))
      mark_damaged(key);
    if (context_.store.get_layer_count(stored_key) == 0) return;
  }
  failing_since_.reset();
}

bool Scrubber::request_repair(SegmentKey key) {
  const Obligation* obligation = ledger_.find_obligation(key);
  if (!obligation) return false;
  FetchQueue::Request request{
      .key = key,
      .layer_count = obligation->layer_count,
      .held_layer_count = context_.store.get_layer_count(obligation->stored_key),
      .fetch_class = FetchClass::repair,
      .on_stored = [](SegmentKey, unsigned) {}};
  if (request.held_layer_count >= request.layer_count) return false;
  if (const auto& copies = obligation->copies; !copies.empty()) {
    request.holder = copies[context_.environment.random.draw_index(copies.size())].pole;
  }
  fetch_queue_.add_request(std::move(request));
  return true;
}

}  // namespace ridgecast::custody
