#pragma once

#include "base/random.hpp"

namespace ridgecast {

/// Spaces out a phone's control transmissions. Hundreds of stations that contend at once carry
/// almost nothing, and every protocol's retries would then keep a crowd in that state.
///
/// As in RTCP, the phones of a cell share a fixed rate, so no loss can raise their load. A flash
/// crowd arrives before its pole has counted it, so each transmission that gets no reply also
/// doubles the wait before the next.
class FeedbackGate {
 public:
  TimePoint get_open_time() const { return std::max(share_available_at_, backoff_end_); }
  /// Returns when the phone's share of the cell's rate next allows a transmission.
  TimePoint get_share_time() const { return share_available_at_; }
  /// Returns the time in which each phone of the cell may transmit once.
  Duration get_share_interval() const;
  double get_crowd_size() const { return crowd_size_; }
  /// Takes the pole's count of its viewers from a beacon.
  void record_crowd_size(double viewer_count);
  void record_transmission(TimePoint now, double busy_ratio, Random& random);
  /// Refunds the last transmission, since a cell that carries replies has not collapsed.
  void record_reply();

 private:
  double crowd_size_ = 0;
  TimePoint share_available_at_;
  Duration backoff_{};
  TimePoint backoff_end_;
};

}  // namespace ridgecast
