#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/container/deque.hpp>

#include "link/link_device.hpp"

namespace ridgecast {

/// Tracks what a face has in the driver's queue, from the queue's depth alone.
///
/// A radio repeats a whole aggregate up to eight times while its receiver is in a fade or hears a
/// hidden terminal. So a burst starts with an empty probe frame, and continues only once that frame
/// has left the queue promptly; a burst that stops draining is probed again. A receiver whose probe
/// was slow is left alone for a growing time, in which the face serves the others.
class TransmitWindow {
 public:
  void record_frame(double seconds, TimePoint now);
  void record_depth(std::size_t depth, TimePoint now);
  /// Marks the last recorded frame as a probe of `destination`, for a burst of `burst_time`.
  void start_probe(LinkAddress destination, Duration burst_time, TimePoint now);

  /// Returns the estimated channel time of the queued frames.
  double get_queued_seconds() const { return queued_seconds_; }
  bool is_probing() const { return probe_position_ > 0; }
  bool is_confirmed(LinkAddress destination, TimePoint now) const;
  /// Returns when `destination` may be probed again.
  TimePoint get_next_probe_time(LinkAddress destination) const;

 private:
  struct Backoff {
    LinkAddress destination{};
    unsigned failure_count = 0;
    TimePoint next_probe_at;
  };

  void finish_probe(TimePoint now);
  void extend_progress_deadline(TimePoint now);

  boost::container::deque<float> frame_seconds_;
  double queued_seconds_ = 0;
  /// How many frames have to drain before the probe has.
  std::size_t probe_position_ = 0;
  LinkAddress probed_destination_ = kBroadcastAddress;
  TimePoint probed_at_;
  Duration burst_time_{};
  /// How many more consecutive prompt probes the burst needs.
  unsigned missing_probe_count_ = 0;
  TimePoint progress_deadline_;
  /// How long the driver takes to report a frame that met no delay: about the quickest recent
  /// probe.
  Duration report_delay_ = 1ms;
  boost::circular_buffer_space_optimized<Backoff> backoffs_{16};
};

}  // namespace ridgecast
