// The part of Ledger that follows the directory's CustodyState.
#include <utility>

#include "custody/ledger.hpp"
#include "custody/segment_keys.hpp"

namespace ridgecast::custody {
namespace {

constexpr Duration kPruneInterval = 60s;

}  // namespace

void Ledger::review_all_streams() {
  std::set<StreamId> streams = list_streams();
  // A crash may have interrupted the erasure of segments that have no obligation.
  for (const StreamId stream : context_.store.list_streams()) streams.insert(stream);
  for (const StreamId stream : streams) review_stream(stream);
}

void Ledger::review_stream(StreamId stream) {
  const Directory& directory = context_.directory;
  for (const SegmentKeyRange& range : directory.list_erased_ranges(stream)) release_range(range);
  if (const auto source = directory.find_cut_source(stream)) schedule_source_review(*source);
  // The required segments of a stream are consecutive. Suspended ones precede them, and erased ones
  // that a cut keeps follow them.
  while (const auto active = get_stream_range(obligations_, stream)) {
    const bool is_first_required =
        directory.get_custody_state(active.front().first) == CustodyState::required;
    const SegmentKey key = (is_first_required ? active.back() : active.front()).first;
    if (directory.get_custody_state(key) == CustodyState::required) break;
    suspend_obligation(key);
  }
  std::vector<SegmentKey> required_keys;
  for (const auto& item : get_reversed_stream_range(suspended_obligations_, stream)) {
    const CustodyState state = directory.get_custody_state(item.first);
    if (state == CustodyState::suspended) break;
    if (state == CustodyState::required) required_keys.push_back(item.first);
  }
  for (const SegmentKey key : required_keys) resume_obligation(key);
  review_evicted_segments(stream);
}

void Ledger::schedule_source_review(StreamId source) {
  changed_sources_.insert(source);
  // A review reads every cut of the source, so one covers all changes of an interval.
  constexpr Duration kSourceReviewInterval = 1s;
  source_timer_.start_no_later_than(context_.environment.now() + kSourceReviewInterval);
}

void Ledger::review_cut_sources() {
  for (const StreamId source : std::exchange(changed_sources_, {})) {
    context_.environment.counters.increment("custody.cut_source_reviews");
    for (const SegmentKeyRange& range : context_.directory.list_erased_ranges(source))
      release_range(range);
  }
}

void Ledger::review_evicted_segments(StreamId stream) {
  const auto found = evicted_segments_.find(stream);
  if (found == evicted_segments_.end()) return;
  const CustodyState state = context_.directory.get_custody_state({stream, found->second});
  if (state == CustodyState::suspended && context_.directory.is_stream_known(stream)) return;
  evicted_segments_.erase(found);
  if (state == CustodyState::required) eviction_listener_();
}

void Ledger::suspend_obligation(SegmentKey key) {
  if (find_obligation(key)->is_handed_over) return erase_obligation(key);
  const SegmentKey stored_key = find_obligation(key)->stored_key;
  if (suspended_obligations_.insert(obligations_.extract(key)).inserted) {
    context_.store.retain_segment(stored_key, get_custody_end(key));
  }
  context_.store.unpin_segment(stored_key);
  prune_timer_.start_no_later_than(context_.environment.now() + kPruneInterval);
}

void Ledger::resume_obligation(SegmentKey key) {
  Obligation obligation = suspended_obligations_[key];
  const bool is_stored = context_.store.get_segment_bytes(obligation.stored_key) > 0;
  erase_suspended_obligation(key);
  if (!is_stored) return eviction_listener_();
  // The other custodians may have needed the space.
  obligation.discard_receipts();
  add_obligation(key, obligation.stored_key) = obligation;
  resume_listener_(key);
}

void Ledger::erase_suspended_obligation(SegmentKey key) {
  const SegmentKey stored_key = suspended_obligations_.extract(key).mapped().stored_key;
  context_.store.release_segment(stored_key);
  schedule_write(key, stored_key);
}

TimePoint Ledger::get_custody_end(SegmentKey key) const {
  return context_.environment.now() - context_.directory.get_time_since_custody(key);
}

void Ledger::reorder_suspended_segments() {
  std::map<SegmentKey, TimePoint> end_times;
  for (const auto& [key, obligation] : suspended_obligations_) {
    TimePoint& time = end_times.try_emplace(obligation.stored_key, TimePoint::min()).first->second;
    time = std::max(time, get_custody_end(key));
  }
  for (const auto& [key, time] : end_times) context_.store.set_custody_end(key, time);
}

void Ledger::prune_suspended_obligations() {
  for (auto next = suspended_obligations_.begin(); next != suspended_obligations_.end();) {
    const auto& [key, obligation] = *next++;
    if (context_.store.get_segment_bytes(obligation.stored_key) > 0) continue;
    SegmentNumber& last_evicted = evicted_segments_[key.stream];
    last_evicted = std::max(last_evicted, key.segment);
    erase_suspended_obligation(key);
  }
  if (!suspended_obligations_.empty()) prune_timer_.start_after(kPruneInterval);
}

}  // namespace ridgecast::custody
