#pragma once

#include <utility>

#include "testbed/radio/traffic.hpp"

namespace ridgecast::testbed {

/// An AccessCategory's value, or kDtimQueue.
using QueueIndex = std::uint8_t;
inline constexpr auto kVideoQueue = static_cast<QueueIndex>(AccessCategory::video);
inline constexpr auto kBestEffortQueue = static_cast<QueueIndex>(AccessCategory::best_effort);
/// The broadcasts that a DTIM beacon has released.
inline constexpr QueueIndex kDtimQueue = kAccessCategoryCount;
inline constexpr QueueIndex kQueueCount = kDtimQueue + 1;

/// Rules 7 and 10: a radio's FIFO queue for each access category, and the buffer in which
/// broadcasts wait for a DTIM beacon.
class TransmitQueue {
 public:
  static constexpr std::size_t kDtimBufferFrames = 128;

  /// Drops `frame` if the access categories together already have `capacity` frames.
  void push_frame(QueueIndex queue, ModelFrame&& frame, std::size_t capacity);
  /// Returns the number of frames of all access categories.
  std::size_t get_frame_count() const;
  /// Returns the number of queued frames with `was_held`.
  std::size_t count_released_frames() const;
  std::optional<NodeIndex> get_next_destination(QueueIndex queue) const {
    return queues_[queue].empty() ? std::nullopt : std::optional(queues_[queue][0].destination);
  }
  // Neither may be called during a transmission.
  FrameBatch take_frames(QueueIndex queue, NodeIndex destination);
  void drop_all_frames();
  /// Reports a frame that is dropped outside the queue.
  void record_drained(const ModelFrame& frame) { drained_.add_frame(frame); }
  /// Returns `frame` with `was_held`. A TCP frame counts as drained from now on, so that it takes
  /// no other socket's turn; a daemon's frame stays in its socket's SIOCOUTQ.
  ModelFrame mark_held(ModelFrame frame);

  /// Adds `frame` to the DTIM buffer, which drops its oldest frame if it is full.
  void hold_broadcast(ModelFrame&& frame);
  bool has_unreleased_broadcasts() const { return held_.size() > released_count_; }
  /// Lets the oldest `max_count` unreleased frames of the DTIM buffer be transmitted.
  void release_broadcasts(std::size_t max_count) {
    released_count_ = std::min(released_count_ + max_count, held_.size());
  }

  /// Returns true if `queue` may contend. Released broadcasts block the other queues.
  bool is_ready(QueueIndex queue) const {
    if (released_count_ > 0 || !queues_[kDtimQueue].empty()) return queue == kDtimQueue;
    return !queues_[queue].empty();
  }

  /// Selects the next transmission: one broadcast, or up to `max_count` frames for the receiver of
  /// the oldest frame. They keep their queue positions. Requires is_ready(`queue`).
  void select_frames(QueueIndex queue, std::size_t max_count);
  QueueIndex get_selected_queue() const { return selected_queue_; }
  std::size_t get_selected_count() const { return selected_indices_.size(); }
  ModelFrame& get_selected_frame(std::size_t index) {
    return queues_[selected_queue_][selected_indices_[index]];
  }
  /// Removes the selected frames with null `contents`.
  void remove_finished_frames();
  /// Returns the frames that were removed or dropped since the previous call.
  DrainedFrames take_drained_frames() { return std::exchange(drained_, {}); }

 private:
  std::size_t released_count_ = 0;
  /// The element for kDtimQueue has only the broadcast that is being transmitted.
  std::array<FrameBatch, kQueueCount> queues_;
  QueueIndex selected_queue_ = kBestEffortQueue;
  std::vector<std::uint32_t> selected_indices_;
  DrainedFrames drained_;
  FrameBatch held_;
};

}  // namespace ridgecast::testbed
