#include "routing/repeating_broadcaster.hpp"

#include "routing/jitter.hpp"

namespace ridgecast::routing {

RepeatingBroadcaster::RepeatingBroadcaster(Environment& environment, SecureLink& link,
                                           const NeighborTable& neighbors)
    : environment_(environment),
      link_(link),
      neighbors_(neighbors),
      timer_(environment.scheduler, [this] { broadcast_frame(); }) {}

void RepeatingBroadcaster::enqueue_record(Bytes record, unsigned copy_count,
                                          ControlClass first_copy_class) {
  if (neighbors_.get_adjacencies().size() <= kTuning.sparse_neighbor_count) copy_count *= 2;
  queue_.emplace(0, Entry{std::move(record), copy_count, first_copy_class,
                          environment_.now() + kTuning.flood_lifetime});
  if (queue_.size() > kMaxQueueLength) {
    queue_.erase(std::prev(queue_.end()));
    environment_.counters.increment("drop.search_queue_full");
  }
  if (!timer_.is_running()) timer_.start_after(draw_forwarding_delay(environment_.random));
}

void RepeatingBroadcaster::broadcast_frame() {
  Bytes records;
  decltype(queue_) sent;
  ControlClass control_class = ControlClass::background;
  while (!queue_.empty() && records.size() < kTuning.max_records_size) {
    auto node = queue_.extract(queue_.begin());
    if (environment_.now() > node.mapped().expires_at) continue;
    if (node.key() == 0) control_class = std::min(control_class, node.mapped().first_copy_class);
    ByteWriter(records).write_bytes(node.mapped().record);
    sent.insert(std::move(node));
  }
  const bool is_refused = !records.empty() && !link_.broadcast_records(records, control_class);
  if (is_refused || !queue_.empty()) backlog_at_ = environment_.now();
  while (!sent.empty()) {
    auto node = sent.extract(sent.begin());
    if (is_refused || ++node.key() < node.mapped().copy_count) queue_.insert(std::move(node));
  }
  if (!queue_.empty()) timer_.start_after(draw_repetition_delay(environment_.random));
}

}  // namespace ridgecast::routing
