#include "forwarder/miss_limiter.hpp"

#include <boost/range/algorithm_ext/erase.hpp>
#include <utility>

namespace ridgecast {

class MissLimiter::Lookup final : public Operation {
 public:
  Lookup(StreamQueue& queue, const HolderQuery& query, std::function<void()> on_granted)
      : queue_(&queue),
        position_(queue.lookups.insert(queue.lookups.end(), this)),
        query_(query),
        on_granted_(std::move(on_granted)) {}
  ~Lookup() override { leave_queue(); }

  /// The newest segment of a feed comes before all others.
  auto get_rank() const {
    return std::tuple(query_.layer_count, query_.key.segment != kAnySegment, query_.key.segment);
  }

  const HolderQuery& get_query() const { return query_; }

  /// Returns the distance in segments to the nearest miss of no more layers, and how many misses
  /// have followed that one. Of those that are far from all misses, the lowest is the greatest.
  std::pair<std::pair<SegmentNumber, std::size_t>, SegmentNumber> get_miss_distance() const {
    std::pair nearest(kMaxMissDistance, kMissHistorySize);
    std::size_t later_count = queue_->misses.size();
    for (const HolderQuery& miss : queue_->misses) {
      --later_count;
      if (miss.layer_count > query_.layer_count) continue;
      const auto [low, high] = std::minmax(miss.key.segment, query_.key.segment);
      if (high - low < kMaxMissDistance) nearest = std::min(nearest, {high - low, later_count});
    }
    return {nearest, ~query_.key.segment};
  }

  void grant_token() {
    leave_queue();
    std::exchange(on_granted_, {})();
  }

 private:
  void leave_queue() {
    if (queue_ != nullptr) std::exchange(queue_, nullptr)->lookups.erase(position_);
  }

  StreamQueue* queue_;
  std::list<Lookup*>::iterator position_;
  HolderQuery query_;
  std::function<void()> on_granted_;
};

bool MissLimiter::try_acquire_token(const HolderQuery& query) {
  StreamQueue& queue = queues_[query.key.stream];
  timer_.start_no_later_than(scheduler_.now() + kTransportTuning.selection_interval);
  if (!queue.lookups.empty() || !has_token(queue.tokens) || !has_token(node_tokens_)) return false;
  consume_token(queue, query);
  return true;
}

OperationHandle MissLimiter::wait_for_token(const HolderQuery& query,
                                            std::function<void()> on_granted) {
  timer_.start_no_later_than(scheduler_.now() + kTransportTuning.selection_interval);
  return std::make_unique<Lookup>(queues_[query.key.stream], query, std::move(on_granted));
}

void MissLimiter::return_token(const HolderQuery& query) {
  node_tokens_.consume_tokens(-1, scheduler_.now());
  if (const auto found = queues_.find(query.key.stream); found != queues_.end()) {
    found->second.tokens.consume_tokens(-1, scheduler_.now());
    boost::remove_erase(found->second.misses, query);
  }
  timer_.start_after(0s);
}

bool MissLimiter::has_token(const TokenBucket& tokens) const {
  return tokens.get_token_count(scheduler_.now()) >= 1;
}

void MissLimiter::consume_token(StreamQueue& queue, const HolderQuery& query) {
  queue.misses.push_back(query);
  queue.granted_at = scheduler_.now();
  queue.tokens.consume_tokens(1, queue.granted_at);
  node_tokens_.consume_tokens(1, queue.granted_at);
}

MissLimiter::StreamQueue* MissLimiter::select_queue() {
  if (!has_token(node_tokens_)) return nullptr;
  StreamQueue* selected = nullptr;
  for (auto& [stream, queue] : queues_) {
    if (!queue.lookups.empty() && has_token(queue.tokens) &&
        (selected == nullptr || queue.granted_at < selected->granted_at))
      selected = &queue;
  }
  return selected;
}

void MissLimiter::grant_tokens() {
  while (StreamQueue* queue = select_queue()) {
    Lookup* lookup = queue->should_grant_farthest
                         ? *std::ranges::max_element(queue->lookups, {}, &Lookup::get_miss_distance)
                         : *std::ranges::min_element(queue->lookups, {}, &Lookup::get_rank);
    queue->should_grant_farthest = !queue->should_grant_farthest;
    consume_token(*queue, lookup->get_query());
    lookup->grant_token();
  }
  const TimePoint now = scheduler_.now();
  std::erase_if(queues_, [&](const auto& item) {
    return item.second.lookups.empty() &&
           item.second.tokens.get_token_count(now) >=
               kTransportTuning.stream_miss_limit.get_token_count(now);
  });
  if (!queues_.empty()) timer_.start_after(kTransportTuning.selection_interval);
}

}  // namespace ridgecast
