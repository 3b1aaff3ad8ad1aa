#include "testbed/radio/transmit_queue.hpp"

#include <utility>

namespace ridgecast::testbed {

bool TransmitQueue::push_frame(ModelFrame&& frame, std::size_t capacity) {
  if (frames_.size() - (is_head_from_dtim_buffer_ ? 1 : 0) >= capacity) {
    drained_.add_frame(frame);
    return false;
  }
  frames_.push_back(std::move(frame));
  return true;
}

void TransmitQueue::hold_broadcast(ModelFrame&& frame) {
  if (held_.size() == kDtimBufferFrames) {
    drained_.add_frame(held_.front());
    held_.erase(held_.begin());
    if (released_count_ > 0) --released_count_;
  }
  held_.push_back(std::move(frame));
}

void TransmitQueue::select_frames(std::size_t max_count) {
  if (released_count_ > 0 && !is_head_from_dtim_buffer_) {
    frames_.insert(frames_.begin(), std::move(held_.front()));
    held_.erase(held_.begin());
    --released_count_;
    is_head_from_dtim_buffer_ = true;
  }
  const NodeIndex destination = frames_.front().destination;
  if (destination == kAllNodes) max_count = 1;
  selected_indices_.clear();
  for (std::uint32_t index = 0; index < frames_.size() && get_selected_count() < max_count;
       ++index) {
    if (frames_[index].destination == destination) selected_indices_.push_back(index);
  }
}

void TransmitQueue::remove_finished_frames() {
  std::erase_if(frames_, [this](const ModelFrame& frame) {
    if (!frame.contents) drained_.add_frame(frame);
    return !frame.contents;
  });
  is_head_from_dtim_buffer_ = false;
}

}  // namespace ridgecast::testbed
