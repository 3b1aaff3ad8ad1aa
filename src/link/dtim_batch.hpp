#pragma once

#include "base/random.hpp"
#include "link/link_device.hpp"

namespace ridgecast {

/// The data broadcasts that wait for an access point's next DTIM beacon.
///
/// The driver sends them ahead of its queue, with the contention window of any unicast that it is
/// retrying, which can slow them eightfold. So a face pauses unicasts shortly before each beacon,
/// and hands the batch over once the driver's queue is empty.
///
/// No driver reports the time of the beacon. But no unicast completes while a batch is on the air,
/// so each one that does excludes the phases just before it. The estimate is the first that
/// remains.
class DtimBatch {
 public:
  /// hostapd's defaults. Its buffer holds 128 frames, of which control frames need a few.
  static constexpr Duration kPeriod = 204800us;
  static constexpr std::size_t kMaxFrameCount = 120;

  bool is_full() const { return frames_.size() >= kMaxFrameCount; }
  bool is_in_use(TimePoint now) const {
    return !frames_.empty() || (submitted_airtime_ > 0s && now < submitted_at_ + 10 * kPeriod);
  }
  /// While `is_colliding`, a batch with room to spare skips half of its beacons, at random.
  void set_colliding(bool is_colliding) { is_colliding_ = is_colliding; }
  void add_frame(Frame frame, TimePoint now);
  /// Records that a unicast has left the driver's queue.
  void record_drain(TimePoint now);
  /// Passes the batch to `device` if it is time to.
  void submit_frames(LinkDevice& device, Random& random, TimePoint now);

  bool are_unicasts_paused(TimePoint now) const;
  /// Returns when the pause next starts or ends, if it will.
  std::optional<TimePoint> get_next_event_time(TimePoint now) const;

 private:
  /// On a quiet channel, most unicasts succeed or are dropped within this time.
  static constexpr Duration kMinPauseLead = 24ms;

  void skip_missed_beacons(TimePoint now);

  std::vector<Frame> frames_;
  /// The estimated time of the beacon for which `frames_` wait.
  TimePoint beacon_at_;
  /// The pause starts this long before the beacon. Each missed beacon doubles it.
  Duration pause_lead_ = kMinPauseLead;
  TimePoint paused_until_;
  bool is_colliding_ = false;
  /// When the previous batch was handed over, and the least channel time that it needs.
  TimePoint submitted_at_;
  Duration submitted_airtime_{};
  /// By phase within the period.
  std::vector<TimePoint> excluded_until_;
};

}  // namespace ridgecast
