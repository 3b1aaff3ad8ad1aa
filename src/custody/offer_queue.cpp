#include "custody/offer_queue.hpp"

namespace ridgecast::custody {
namespace {

/// Shorter than the time after which a pole that acknowledges nothing new is replaced.
constexpr Duration kSegmentStallTimeout = 20s;

}  // namespace

void OfferQueue::set_queued(SegmentKey key, bool is_queued) {
  if (is_queued) {
    positions_.insert(get_position(key, entries_[key]));
  } else if (const auto node = entries_.extract(key)) {
    positions_.erase(get_position(key, node.mapped()));
  }
}

void OfferQueue::defer_key(SegmentKey key) {
  if (!contains_key(key)) return;
  set_queued(key, false);
  entries_[key].deferral = ++deferral_count_;
  set_queued(key, true);
}

void OfferQueue::record_offer(SegmentKey key, TimePoint now) {
  if (!contains_key(key)) return;
  TimePoint& first_offered_at = entries_[key].first_offered_at;
  first_offered_at = std::min(first_offered_at, now);
  if (now - first_offered_at > kSegmentStallTimeout) defer_key(key);
}

void OfferQueue::record_progress(SegmentKey key) {
  if (contains_key(key)) entries_[key].first_offered_at = TimePoint::max();
}

StreamId OfferQueue::get_next_stream(StreamId stream) const {
  const auto next = entries_.upper_bound({stream, kAnySegment});
  return (next == entries_.end() ? entries_.begin() : next)->first.stream;
}

void OfferQueue::add_window_keys(StreamId stream, std::size_t max_count,
                                 std::set<SegmentKey>& window) const {
  auto next = positions_.lower_bound({stream, 0, 0});
  for (std::size_t count = 0; count < max_count; ++count, ++next) {
    if (next == positions_.end() || std::get<StreamId>(*next) != stream) break;
    window.insert({stream, ~std::get<2>(*next)});
  }
}

std::set<SegmentKey> OfferQueue::list_oldest_keys(StreamId stream, std::size_t count) const {
  std::set<SegmentKey> keys;
  auto position = positions_.lower_bound({stream, 1, 0});
  while (keys.size() < count) keys.insert({stream, ~std::get<2>(*--position)});
  return keys;
}

bool OfferQueue::has_backlog(StreamId stream, std::size_t count) const {
  const auto end = positions_.lower_bound({stream, 1, 0});
  return std::ranges::next(positions_.lower_bound({stream, 0, 0}), count, end) != end;
}

}  // namespace ridgecast::custody
