#pragma once

#include "testbed/tcp/congestion_window.hpp"
#include "testbed/tcp/tcp_header.hpp"
#include "testbed/tcp/tcp_settings.hpp"

namespace ridgecast::testbed {

struct TcpMessage {
  /// At least one. Each becomes one frame, so it must fit in the MTU beside kTcpHeaderSize.
  Slices slices;
  /// For airtime accounting: the index of the first slice of each enhancement layer.
  std::vector<std::size_t> layer_starts;
};

/// The sending half of a connection: the send buffer, and Linux's loss recovery (SACK, RACK, a
/// tail loss probe, retransmission timeouts and the undoing of spurious ones).
class TcpSender {
 public:
  void set_settings(const TcpSettings& settings) { settings_ = settings; }
  const TcpSettings& get_settings() const { return settings_; }
  void set_initial_window(std::size_t frame_count) { window_.set_frame_count(frame_count); }

  void append_message(TcpMessage message);
  bool can_send() const;
  /// Fills the `data` fields of `header` and returns the payload of the next frame, a lost one
  /// first. It requires can_send().
  const Buffer& take_frame(TcpHeader& header, TimePoint now);
  /// `ack` is a frame of type `ack` or `data`.
  void record_ack(const TcpHeader& ack, TimePoint now);
  void record_round_trip(Duration sample);

  /// Returns TimePoint::max() if no frame is in flight.
  TimePoint get_timer_expiry() const;
  /// Call at get_timer_expiry(). Linux retransmits no frame that is still in the host's queues, so
  /// with `are_frames_held` the timer only restarts.
  void on_timer(TimePoint now, bool are_frames_held);

  /// Returns what SIOCOUTQ would: the bytes after the last one that was acknowledged in order.
  std::size_t get_outstanding_bytes() const { return outstanding_bytes_; }
  /// Returns since when transmitted frames have waited with no new acknowledgement.
  std::optional<TimePoint> get_wait_start() const { return wait_start_; }

 private:
  enum class FrameState : std::uint8_t { unsent, in_flight, lost, acked };
  struct QueuedFrame {
    Buffer payload;
    std::uint32_t transmission_number = 0;
    FrameState state = FrameState::unsent;
    std::uint8_t layer = 0;
    bool is_message_end = false;
  };
  struct TimedTransmission {
    std::uint32_t number = 0;
    TimePoint time;
  };
  struct Recovery {
    /// The episode ends when this index is acknowledged.
    std::uint32_t end_index = 0;
    /// The last transmission before the episode.
    std::uint32_t transmission_number = 0;
    /// The first frame that was marked as lost, until it is acknowledged.
    std::optional<std::uint32_t> first_lost_index;
    bool is_timeout = false;
  };

  QueuedFrame& get_frame(std::uint32_t index) { return frames_[index - first_index_]; }
  std::size_t count_frames(FrameState state) const {
    return state_counts_[static_cast<std::size_t>(state)];
  }
  void set_state(QueuedFrame& frame, FrameState state);
  bool has_new_frame() const;
  /// Returns how many frames `ack` acknowledges for the first time.
  std::size_t mark_acked(const TcpHeader& ack);
  void release_acked_frames();
  /// Marks the frames in flight up to `transmission_number` as lost, and starts a recovery episode.
  void mark_lost(std::uint32_t transmission_number);
  void update_recovery(const TcpHeader& ack);
  Duration get_retransmission_timeout() const;
  Duration get_probe_timeout() const;

  TcpSettings settings_;
  /// From `first_index_`, which is at most `acked_end_`.
  std::vector<QueuedFrame> frames_;
  std::uint32_t first_index_ = 0;
  std::uint32_t acked_end_ = 0;
  std::uint32_t sent_end_ = 0;
  /// By FrameState, over the frames from `acked_end_`.
  std::array<std::uint32_t, 4> state_counts_{};
  std::size_t outstanding_bytes_ = 0;
  std::uint32_t transmission_count_ = 0;

  CongestionWindow window_;
  std::size_t peak_flight_count_ = 0;
  std::optional<Recovery> recovery_;
  std::optional<TimedTransmission> timed_transmission_;
  /// Frames up to this transmission that are still in flight at its time are lost.
  std::optional<TimedTransmission> reordering_deadline_;
  Duration round_trip_{};
  Duration round_trip_deviation_{};
  std::optional<TimePoint> wait_start_;
  TimePoint timer_start_;
  bool has_probed_ = false;
  /// The next frame ignores the congestion window.
  bool is_probe_due_ = false;
  unsigned timeout_count_ = 0;
};

}  // namespace ridgecast::testbed
