#include "custody/scrubber.hpp"

namespace ridgecast::custody {
namespace {

/// One pass over a full 32 GB store takes about a day.
constexpr Duration kScrubInterval = 2s;

}  // namespace

Scrubber::Scrubber(const CustodyContext& context, Ledger& ledger, FetchQueue& fetch_queue)
    : context_(context),
      ledger_(ledger),
      fetch_queue_(fetch_queue),
      timer_(context.environment.scheduler, [this] { on_tick(); }) {
  // A random start covers the whole store even if the pole restarts every day.
  if (const auto& obligations = ledger.get_obligations(); !obligations.empty()) {
    const std::size_t index = context.environment.random.draw_index(obligations.size());
    cursor_ = std::next(obligations.begin(), index)->first;
  }
  context.store.set_corruption_listener(std::bind_front(&Scrubber::on_corruption, this));
  timer_.start_after(kScrubInterval);
}

void Scrubber::on_corruption(SegmentKey stored_key) {
  for (const auto& [key, obligation] : ledger_.get_obligations()) {
    if (obligation.stored_key == stored_key) damaged_keys_.insert(key);
  }
}

void Scrubber::on_tick() {
  timer_.start_after(kScrubInterval);
  verify_next_segment();
  if (fetch_queue_.has_storage_failed()) return;
  std::erase_if(damaged_keys_, [&](SegmentKey key) { return !request_repair(key); });
}

void Scrubber::verify_next_segment() {
  const auto& obligations = ledger_.get_obligations();
  if (obligations.empty() || prefetch_) return;
  auto next = obligations.upper_bound(cursor_);
  if (next == obligations.end()) next = obligations.begin();
  cursor_ = next->first;
  prefetch_ = context_.store.prefetch_segment(next->second.stored_key, next->second.layer_count,
                                              [this] { verify_current_segment(); });
  if (!prefetch_) verify_current_segment();
}

void Scrubber::verify_current_segment() {
  prefetch_.reset();
  const Obligation* obligation = ledger_.find_obligation(cursor_);
  if (!obligation) return;
  const auto stream = context_.directory.find_stream(obligation->stored_key.stream);
  if (stream && !context_.store.verify_segment(**stream, obligation->stored_key.segment,
                                               obligation->layer_count)) {
    damaged_keys_.insert(cursor_);
  }
}

bool Scrubber::request_repair(SegmentKey key) {
  const Obligation* obligation = ledger_.find_obligation(key);
  if (!obligation) return false;
  FetchQueue::Request request{
      .key = key,
      .layer_count = obligation->layer_count,
      .held_layer_count = context_.store.get_layer_count(obligation->stored_key),
      .on_stored = [](SegmentKey, unsigned) {}};
  if (request.held_layer_count >= request.layer_count) return false;
  if (const auto& copies = obligation->copies; !copies.empty()) {
    request.holder = copies[context_.environment.random.draw_index(copies.size())].pole;
  }
  fetch_queue_.add_request(std::move(request));
  return true;
}

}  // namespace ridgecast::custody
