#pragma once

#include <utility>

#include "testbed/radio/traffic.hpp"

namespace ridgecast::testbed {

/// Rule 7: a radio's FIFO queue, and the buffer in which broadcasts wait for a DTIM beacon.
class TransmitQueue {
 public:
  static constexpr std::size_t kDtimBufferFrames = 128;

  /// Returns false, and drops `frame`, if the queue already has `capacity` frames.
  bool push_frame(ModelFrame&& frame, std::size_t capacity);
  /// Adds `frame` to the DTIM buffer, which drops its oldest frame if it is full.
  void hold_broadcast(ModelFrame&& frame);
  bool has_unreleased_broadcasts() const { return held_.size() > released_count_; }
  /// Lets the frames now in the DTIM buffer be transmitted, ahead of the queue.
  void release_broadcasts() { released_count_ = held_.size(); }

  bool has_ready_frame() const { return !frames_.empty() || released_count_ > 0; }

  /// Selects the next transmission: one broadcast, or up to `max_count` frames for the receiver of
  /// the oldest frame. They keep their queue positions. Requires has_ready_frame().
  void select_frames(std::size_t max_count);
  std::size_t get_selected_count() const { return selected_indices_.size(); }
  ModelFrame& get_selected_frame(std::size_t index) { return frames_[selected_indices_[index]]; }
  /// Removes the frames with null `contents`.
  void remove_finished_frames();
  /// Returns the frames that were removed or dropped since the previous call.
  DrainedFrames take_drained_frames() { return std::exchange(drained_, {}); }

 private:
  FrameBatch frames_;
  std::vector<std::uint32_t> selected_indices_;
  DrainedFrames drained_;
  FrameBatch held_;
  std::size_t released_count_ = 0;
  /// The first of `frames_` came from `held_`, and does not count towards the depth.
  bool is_head_from_dtim_buffer_ = false;
};

}  // namespace ridgecast::testbed
