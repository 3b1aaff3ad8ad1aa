#pragma once

#include "testbed/radio/radio.hpp"

namespace ridgecast::testbed {

/// Rule 14 on one channel: which frames of a unicast the poles with a monitor interface receive.
/// It has its own random stream, and the channel calls it only while is_active().
class CaptureModel {
 public:
  /// `settings` and `loss` outlive the model.
  CaptureModel(const RadioSettings& settings, const LossModel& loss, std::uint64_t seed)
      : settings_(settings), loss_(loss), random_(seed) {}

  /// Does nothing unless `radio` has a monitor interface.
  void set_filter(Radio& radio, std::optional<CaptureFilter> filter);
  /// Returns true if any radio has a filter.
  bool is_active() const { return filter_count_ > 0; }

  /// Records the CTS and the acknowledgement with which `addressee` answers the emission of
  /// `sender`, once its end is known. `transmitters` are all radios that are transmitting.
  void add_responses(const Radio& sender, const Radio& addressee,
                     std::span<Radio* const> transmitters);

  /// Adds a notification at `time` for each radio that receives frames of the unicast which
  /// `sender` has just ended. `addressee` is null if it is not on the channel.
  void capture_aggregate(Radio& sender, const Radio* addressee, Duration time,
                         NotificationSink& sink);

 private:
  /// One frame of the aggregate. The preamble counts as part of the first.
  struct FrameSlot {
    RadioTime start{};
    RadioTime end{};
    /// What a filter compares; absent for TCP, which is not on the daemon's port.
    std::optional<ByteSpan> fields;
    /// Every filter decides for it as for the previous frame.
    bool repeats_verdict = false;
  };
  /// The frames that one radio has received, of the kMaxCaptureBatch from `first_index` on.
  struct Capture {
    Recipient recipient;
    std::size_t first_index = 0;
    std::uint64_t frame_mask = 0;
  };

  /// Sets `slots_` and `nearby_emissions_`.
  void prepare_aggregate(Radio& sender);
  /// Appends to `captures_`. `chance_factor` scales each frame's chance of arriving.
  void draw_captures(Radio& sender, const BroadcastReceiver& overhearer, double chance_factor);
  bool has_collision(RadioTime start, RadioTime end) const;
  void notify_captures(Radio& sender, Duration time, NotificationSink& sink) const;

  const RadioSettings& settings_;
  const LossModel& loss_;
  ModelRandom random_;
  std::size_t filter_count_ = 0;
  /// Of all filters so far.
  std::size_t max_prefix_size_ = 0;
  /// At the addressees' positions.
  std::vector<Emission> responses_;
  /// The size of `responses_` at which those that no transmission overlaps are removed.
  std::size_t response_limit_ = 0;

  std::vector<FrameSlot> slots_;
  /// What overlaps the aggregate: at any overhearer, and at the current one.
  std::vector<Emission> nearby_emissions_;
  std::vector<Emission> audible_emissions_;
  std::vector<Capture> captures_;
};

}  // namespace ridgecast::testbed
