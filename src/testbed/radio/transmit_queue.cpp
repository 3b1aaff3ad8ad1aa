#include "testbed/radio/transmit_queue.hpp"

namespace ridgecast::testbed {

void TransmitQueue::push_frame(QueueIndex queue, ModelFrame&& frame, std::size_t capacity) {
  if (get_frame_count() >= capacity) return drained_.add_frame(frame);
  queues_[queue].push_back(std::move(frame));
}

std::size_t TransmitQueue::get_frame_count() const {
  std::size_t count = 0;
  for (const FrameBatch& frames : std::span(queues_).first(kAccessCategoryCount))
    count += frames.size();
  return count;
}

std::size_t TransmitQueue::count_released_frames() const {
  std::size_t count = 0;
  for (const FrameBatch& frames : queues_)
    count += std::ranges::count_if(frames, [](const ModelFrame& frame) { return frame.was_held; });
  return count;
}

FrameBatch TransmitQueue::take_frames(QueueIndex queue, NodeIndex destination) {
  FrameBatch taken;
  for (ModelFrame& frame : std::exchange(queues_[queue], {}))
    (frame.destination == destination ? taken : queues_[queue]).push_back(std::move(frame));
  return taken;
}

void TransmitQueue::drop_all_frames() {
  for (FrameBatch& frames : queues_) {
    for (const ModelFrame& frame : std::exchange(frames, {})) drained_.add_frame(frame);
  }
}

ModelFrame TransmitQueue::mark_held(ModelFrame frame) {
  frame.was_held = true;
  if (frame.socket >= kSocketCount) {
    drained_.add_frame(frame);
    frame.socket = kNoSocket;
  }
  return frame;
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
