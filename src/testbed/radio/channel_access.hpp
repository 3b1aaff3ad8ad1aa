#pragma once

#include "link/access_edca.hpp"
#include "testbed/radio/model_random.hpp"
#include "testbed/radio/transmit_queue.hpp"

namespace ridgecast::testbed {

inline constexpr RadioTime kSlotTime = 9us;

/// By QueueIndex.
using EdcaTable = std::array<EdcaParameters, kQueueCount>;

/// Rules 2 and 10: video, best effort, background, and broadcasts released at a DTIM beacon.
inline constexpr EdcaTable kDefaultEdca{{{1, 7, 15}, {2, 15, 1023}, {6, 15, 1023}, {2, 15, 15}}};

/// Rule 16.
struct AccessEdcaTables {
  constexpr explicit AccessEdcaTables(const AccessEdca& edca)
      : pole{edca.pole[0], edca.pole[1], edca.pole[2], kDefaultEdca[kDtimQueue]},
        phone{edca.phone, edca.phone, edca.phone, edca.phone} {}

  EdcaTable pole;
  EdcaTable phone;
};
inline constexpr AccessEdcaTables kAccessEdcaTables{get_access_edca(false)};
inline constexpr AccessEdcaTables kEtsiAccessEdcaTables{get_access_edca(true)};

/// One radio's carrier sense, and the EDCA backoff of each of its queues.
class ChannelAccess {
 public:
  /// `table` outlives this object.
  void set_parameters(const EdcaTable& table) { parameters_ = &table; }
  const EdcaTable& get_parameters() const { return *parameters_; }

  /// Only the countdowns of enabled queues pause. The best-effort queue is always enabled.
  void enable_queue(QueueIndex queue) {
    first_queue_ = std::min(first_queue_, queue);
    last_queue_ = std::max(last_queue_, queue);
  }

  /// Draws a backoff that counts from `time`. As in EDCA, a queue draws one after each of its
  /// transmissions, and counts it down whether or not it has another frame.
  void start_countdown(QueueIndex queue, RadioTime time, ModelRandom& random) {
    Backoff& backoff = backoffs_[queue];
    backoff.slots_start = std::max(time, get_deferral_end()) + get_idle_wait(queue);
    backoff.slot_count = static_cast<std::int32_t>(random.draw_bits() & get_window(queue));
  }
  /// Reports that `queue` has a frame at `time`. If its countdown has already ended, the frame
  /// waits only for the queue's idle time, unless it finds the channel busy.
  void request_access(QueueIndex queue, RadioTime time, ModelRandom& random) {
    if (get_countdown_end(queue) >= time) return;
    if (get_deferral_end() > time) return start_countdown(queue, time, random);
    Backoff& backoff = backoffs_[queue];
    backoff.slots_start = std::max(time, get_deferral_end() + get_idle_wait(queue));
    backoff.slot_count = 0;
  }
  /// Returns when the countdown ends if the channel stays idle. It never moves earlier.
  RadioTime get_countdown_end(QueueIndex queue) const {
    return backoffs_[queue].slots_start + backoffs_[queue].slot_count * kSlotTime;
  }

  /// Reports a transmission within interference range, or the radio's own, at most one slot after
  /// `start`. A second report with a later `end` extends it.
  void sense_transmission(RadioTime start, RadioTime end) {
    busy_time_ += std::max(end, busy_end_) - std::max(start, busy_end_);
    busy_end_ = std::max(end, busy_end_);
    pause_countdowns(start, end);
  }
  /// Rule 9: reports a CTS, which defers the radio but does not count as busy time.
  void silence_radio(RadioTime start, RadioTime end) {
    silence_end_ = std::max(end, silence_end_);
    pause_countdowns(start, end);
  }
  bool is_silenced(RadioTime time) const { return silence_end_ > time; }
  RadioTime get_busy_time(RadioTime now) const {
    return busy_time_ - std::max(busy_end_ - now, RadioTime{});
  }
  bool is_busy(RadioTime time) const { return busy_end_ > time; }

  void double_window(QueueIndex queue) {
    if (get_window(queue) < get_parameters()[queue].max_window) ++backoffs_[queue].doubling_count;
  }
  void reset_window(QueueIndex queue) { backoffs_[queue].doubling_count = 0; }

 private:
  struct Backoff {
    /// The end of the idle wait.
    RadioTime slots_start = -1ns;
    std::int32_t slot_count = 0;
    std::uint32_t doubling_count = 0;
  };

  std::uint32_t get_window(QueueIndex queue) const {
    return ((get_parameters()[queue].min_window + 1U) << backoffs_[queue].doubling_count) - 1;
  }
  RadioTime get_idle_wait(QueueIndex queue) const {
    return 16us + get_parameters()[queue].aifs_slot_count * kSlotTime;
  }
  RadioTime get_deferral_end() const { return std::max(busy_end_, silence_end_); }

  void pause_countdowns(RadioTime start, RadioTime end) {
    for (QueueIndex queue = first_queue_; queue <= last_queue_; ++queue) {
      // A countdown that ends in the same slot is not paused, and one that has ended is not in use.
      if (get_countdown_end(queue) < start + kSlotTime) continue;
      Backoff& backoff = backoffs_[queue];
      if (start >= backoff.slots_start) {
        backoff.slot_count -=
            static_cast<std::int32_t>((start - backoff.slots_start) / kSlotTime) + 1;
      }
      backoff.slots_start = std::max(backoff.slots_start, end + get_idle_wait(queue));
    }
  }

  const EdcaTable* parameters_ = &kDefaultEdca;
  RadioTime busy_end_{};
  RadioTime busy_time_{};  ///< Up to `busy_end_`.
  QueueIndex first_queue_ = kBestEffortQueue;
  QueueIndex last_queue_ = kBestEffortQueue;
  std::array<Backoff, kQueueCount> backoffs_{};
  RadioTime silence_end_{};
};

}  // namespace ridgecast::testbed
