#pragma once

#include "link/link_device.hpp"
#include "link/send_socket.hpp"

namespace ridgecast {

/// What a SocketDevice needs from the operating system: Linux, or the testbed's model of it. The
/// defaults describe a link that reports nothing.
class DeviceKernel {
 public:
  virtual ~DeviceKernel() = default;

  /// Adds `frame` to the next batch of the socket that select_socket() returns.
  virtual void write_frame(LinkAddress destination, Frame&& frame, AccessCategory category) = 0;
  /// Sends the batches. Returns false while a stream socket holds back earlier frames.
  virtual bool flush_frames() { return true; }
  /// Returns SIOCOUTQ: the buffer bytes of the frames that the driver has not released.
  virtual std::size_t read_outstanding_bytes(SocketIndex /*socket*/) { return 0; }
  /// Returns the driver's latest counters, without blocking.
  virtual const LinkStatistics& get_radio_sample() const {
    static const LinkStatistics kNoStatistics;
    return kNoStatistics;
  }
  /// Returns the configured time between DTIM beacons, or zero unless this is an access point.
  virtual Duration get_dtim_period() const { return {}; }
  /// Returns the ratio of real to nominal transmission time, for frames that SIOCOUTQ never shows.
  virtual double get_slowdown(bool /*is_broadcast*/) const { return 1; }
  /// SO_ATTACH_FILTER on the monitor interface's socket, if there is one. `filter` is within its
  /// limits; an absent one drops every frame.
  virtual void attach_capture_filter(const std::optional<CaptureFilter>& /*filter*/) {}

  // hostapd. See the corresponding functions of LinkDevice.
  virtual std::optional<AccessPointId> read_access_point_id() const { return std::nullopt; }
  /// `candidates` has at most kMaxMoveCandidates elements.
  virtual void send_transition_request(LinkAddress /*station*/,
                                       std::span<const AccessPointId> /*candidates*/) {}
  /// `channel_ids` has 1 to kMaxReportChannels elements.
  virtual void send_beacon_request(LinkAddress /*station*/,
                                   std::span<const std::uint16_t> /*channel_ids*/) {}
  virtual void send_disassociation(LinkAddress /*station*/) {}
};

}  // namespace ridgecast
