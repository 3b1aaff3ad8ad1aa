#include "routing/repeating_broadcaster.hpp"

#include "routing/jitter.hpp"

namespace ridgecast::routing {
namespace {

constexpr std::size_t kMaxFrameSize = 1100;
constexpr std::size_t kSparseNeighborCount = 4;

}  // namespace

RepeatingBroadcaster::RepeatingBroadcaster(Environment& environment, SecureLink& link,
                                           const NeighborTable& neighbors)
    : environment_(environment),
      link_(link),
      neighbors_(neighbors),
      timer_(environment.scheduler, [this] { broadcast_frame(); }) {}

void RepeatingBroadcaster::enqueue_record(Bytes record, unsigned copy_count) {
  if (neighbors_.get_adjacencies().size() <= kSparseNeighborCount) copy_count *= 2;
  queue_.emplace(0, Entry{std::move(record), copy_count, environment_.now() + kRecordLifetime});
  if (queue_.size() > kMaxQueueLength) {
    queue_.erase(std::prev(queue_.end()));
    environment_.counters.increment("drop.search_queue_full");
  }
  if (!timer_.is_running()) timer_.start_after(draw_forwarding_delay(environment_.random));
}

void RepeatingBroadcaster::broadcast_frame() {
  Bytes records;
  decltype(queue_) repeated;
  while (!queue_.empty() && records.size() < kMaxFrameSize) {
    auto node = queue_.extract(queue_.begin());
    if (environment_.now() > node.mapped().expires_at) continue;
    ByteWriter(records).write_bytes(node.mapped().record);
    if (++node.key() < node.mapped().copy_count) repeated.insert(std::move(node));
  }
  if (!queue_.empty()) backlog_at_ = environment_.now();
  queue_.merge(repeated);
  if (!records.empty()) link_.broadcast_records(records);
  if (!queue_.empty()) timer_.start_after(draw_repetition_delay(environment_.random));
}

}  // namespace ridgecast::routing
