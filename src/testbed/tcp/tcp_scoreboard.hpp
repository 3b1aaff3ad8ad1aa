#pragma once

#include <set>

#include "testbed/tcp/tcp_header.hpp"

namespace ridgecast::testbed {

/// The sender's record of one message: which frames are in flight, acknowledged or lost.
class TcpScoreboard {
 public:
  explicit TcpScoreboard(Slices slices = {});

  bool can_send() const;
  /// Fills the `data` fields of `header` and returns the payload of the next frame, a lost one
  /// first. It requires can_send().
  const Buffer& take_frame(TcpHeader& header);
  /// Returns true if `ack` acknowledges a frame for the first time.
  bool record_ack(const TcpHeader& ack);
  /// Marks as lost the frames that a later transmission has overtaken. If there are none, it marks
  /// the last unacknowledged one, as a tail loss probe.
  void record_timeout();

  /// Returns what SIOCOUTQ would: the bytes after the last one that was acknowledged in order.
  std::size_t get_outstanding_bytes() const { return outstanding_bytes_; }
  bool is_complete() const { return acked_end_ == slices_.size(); }

 private:
  struct FrameState {
    std::uint32_t transmission_number = 0;
    bool is_acked = false;
  };

  void mark_lost_before(std::uint32_t transmission_number);

  Slices slices_;
  /// One element for each frame that has been sent.
  std::vector<FrameState> frames_;
  std::set<std::uint32_t> lost_indices_;
  std::size_t outstanding_bytes_;
  std::uint32_t acked_end_ = 0;
  std::uint32_t acked_count_ = 0;
  std::uint32_t transmission_count_ = 0;
  std::uint32_t highest_acked_transmission_ = 0;
  /// The first transmission after the last timeout, until it or a later one is acknowledged.
  std::optional<std::uint32_t> probe_transmission_;
};

}  // namespace ridgecast::testbed
