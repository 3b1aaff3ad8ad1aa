#include "testbed/radio/transmit_queue.hpp"

namespace ridgecast::testbed {

void TransmitQueue::push_frame(QueueIndex queue, ModelFrame&& frame, std::size_t capacity) {
  std::size_t frame_count = 0;
  for (const FrameBatch& frames : std::span(queues_).first(kAccessCategoryCount)) {
    frame_count += frames.size();
  }
  if (frame_count >= capacity) return drained_.add_frame(frame);
  queues_[queue].push_back(std::move(frame));
}

void TransmitQueue::hold_broadcast(ModelFrame&& frame) {
  if (held_.size() == kDtimBufferFrames) {
    drained_.add_frame(held_.front());
    held_.erase(held_.begin());
    if (released_count_ > 0) --released_count_;
  }
  held_.push_back(std::move(frame));
}

void TransmitQueue::select_frames(QueueIndex queue, std::size_t max_count) {
  selected_queue_ = queue;
  FrameBatch& frames = queues_[queue];
  if (queue == kDtimQueue && frames.empty()) {
    frames.push_back(std::move(held_.front()));
    held_.erase(held_.begin());
    --released_count_;
  }
  const NodeIndex destination = frames.front().destination;
  if (destination == kAllNodes) max_count = 1;
  selected_indices_.clear();
  for (std::uint32_t index = 0; index < frames.size() && get_selected_count() < max_count;
       ++index) {
    if (frames[index].destination == destination) selected_indices_.push_back(index);
  }
}

void TransmitQueue::remove_finished_frames() {
  std::erase_if(queues_[selected_queue_], [this](const ModelFrame& frame) {
    if (!frame.contents) drained_.add_frame(frame);
    return !frame.contents;
  });
}

}  // namespace ridgecast::testbed
