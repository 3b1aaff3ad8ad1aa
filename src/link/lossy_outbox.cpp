#include "link/lossy_outbox.hpp"

#include "link/face.hpp"
#include "link/tuning.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kLossyQueueBytes = std::size_t{16} << 10;

}  // namespace

void LossyOutbox::set_lossy(LinkAddress neighbor, bool is_lossy) {
  if (is_lossy) {
    lossy_neighbors_.insert(neighbor);
  } else if (lossy_neighbors_.erase(neighbor) > 0) {
    for (auto entry = queues_.extract(neighbor); entry && !entry.mapped().empty();)
      face_.send_control_frame(neighbor, entry.mapped().pop_frame().frame);
  }
}

bool LossyOutbox::needs_retries(LinkAddress neighbor) const {
  if (is_lossy(neighbor)) return true;
  // A phone's feedback gate already limits its unanswered frames.
  return face_.get_properties().is_backbone_radio() && face_.get_gate() == nullptr &&
         face_.has_failed_since(neighbor, environment_.now() - kLinkTuning.failure_lifetime);
}

bool LossyOutbox::try_defer_frame(LinkAddress destination, Frame& frame) {
  const TimePoint now = environment_.now();
  if (!needs_retries(destination) || priority_limit_.try_consume(now)) return false;
  FrameQueue& queue = queues_.try_emplace(destination, kLossyQueueBytes).first->second;
  if (frame.fragment.empty() &&
      queue.merge_messages(destination, frame, face_.get_properties().mtu - kMaxCredentialSize))
    return true;
  if (!queue.push_frame(destination, std::move(frame), now + kLinkTuning.deferred_frame_lifetime))
    environment_.counters.increment("drop.control_queue_full");
  return true;
}

std::optional<Priority> LossyOutbox::select_batch() {
  selected_queue_ = nullptr;
  std::erase_if(queues_, [](const auto& item) { return item.second.empty(); });
  for (auto& [neighbor, queue] : queues_) {
    for (; !queue.empty() && queue.front().expiry < environment_.now(); queue.pop_frame())
      environment_.counters.increment("drop.control_expired");
    if (!queue.empty() &&
        (!selected_queue_ || queue.front().expiry < selected_queue_->front().expiry))
      selected_queue_ = &queue;
  }
  return selected_queue_ && face_.get_queue_depth() == 0 ? std::optional(Priority::layer_3)
                                                         : std::nullopt;
}

void LossyOutbox::send_batch(std::size_t /*max_frame_count*/) {
  FrameQueue::Item item = selected_queue_->pop_frame();
  face_.transmit_frame(item.destination, std::move(item.frame));
}

}  // namespace ridgecast
