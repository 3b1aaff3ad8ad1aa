#pragma once

#include <boost/container/flat_set.hpp>

#include "base/environment.hpp"
#include "device/beacon_detector.hpp"
#include "device/device_kernel.hpp"
#include "device/socket_backlog.hpp"
#include "link/busy_time_meter.hpp"

namespace ridgecast {

/// The LinkDevice of the daemon, the simulator and the emulator. See docs/reference/devices.md.
///
/// A frame counts as queued while SIOCOUTQ includes it. A frame that SIOCOUTQ never includes (on a
/// wire, in a tunnel, or with a driver that releases buffers early) counts until its nominal
/// transmission time has passed.
class SocketDevice : public LinkDevice {
 public:
  /// `kernel` and `counters` outlive the device. `on_queue_drained` runs when any depth falls.
  SocketDevice(DeviceKernel& kernel, const LinkProperties& properties, Scheduler& scheduler,
               Counters& counters, std::function<void()> on_queue_drained);

  const LinkProperties& get_properties() const final { return properties_; }
  void send_frame(LinkAddress destination, Frame frame, AccessCategory category) final;
  std::size_t get_queue_depth(AccessCategory category) const final {
    return get_socket_depth(static_cast<SocketIndex>(category));
  }
  std::size_t get_broadcast_queue_depth() const final { return get_socket_depth(kMulticastSocket); }
  std::optional<BeaconSchedule> get_beacon_schedule() const final {
    return beacon_detector_.get_schedule(scheduler_.now());
  }
  const LinkStatistics& get_statistics() final { return kernel_.get_radio_sample(); }

  void set_capture_filter(const std::optional<CaptureFilter>& filter) final;
  void set_capture_handler(CaptureHandler&& handler) final {
    capture_handler_ = std::move(handler);
  }
  double get_capture_rate() const final;

  std::optional<AccessPointId> get_access_point_id() const final {
    return kernel_.read_access_point_id();
  }
  void request_station_move(LinkAddress station, std::span<const AccessPointId> candidates) final {
    kernel_.send_transition_request(
        station, candidates.first(std::min(candidates.size(), kMaxMoveCandidates)));
  }
  void request_beacon_report(LinkAddress station,
                             std::span<const std::uint16_t> channel_ids) final {
    if (channel_ids.empty()) return;
    kernel_.send_beacon_request(
        station, channel_ids.first(std::min(channel_ids.size(), kMaxReportChannels)));
  }
  void set_beacon_report_handler(BeaconReportHandler&& handler) final {
    beacon_report_handler_ = std::move(handler);
  }
  void disassociate_station(LinkAddress station) final { kernel_.send_disassociation(station); }
  std::size_t get_station_count() const final { return stations_.size(); }
  void set_station_event_handler(StationEventHandler&& handler) final {
    station_event_handler_ = std::move(handler);
  }

  void set_properties(const LinkProperties& properties) { properties_ = properties; }
  /// The kernel has queued SO_WIFI_STATUS reports. Until the first call, the device only polls.
  void on_transmit_status();
  /// A frame has passed the capture filter.
  void on_frame_captured(LinkAddress sender, LinkAddress addressee, const Frame& frame);
  /// Decodes `wire` first, and counts a drop if it is malformed.
  void on_bytes_captured(LinkAddress sender, LinkAddress addressee, ByteSpan wire);
  /// hostapd has reported `event`. The disassociation of an unknown station is ignored.
  void on_station_event(const StationEvent& event);
  void on_beacon_report(LinkAddress station, std::span<const HeardAccessPoint> access_points) {
    if (beacon_report_handler_) beacon_report_handler_(station, access_points);
  }

 private:
  struct PacedFrame {
    std::chrono::steady_clock::time_point departure;
    SocketIndex socket = 0;
  };

  std::size_t get_socket_depth(SocketIndex socket) const {
    return backlogs_[socket].get_frame_count() + paced_counts_[socket];
  }
  void poll_kernel();
  double measure_idle_ratio();
  /// Both return true if a depth has fallen, and start `poll_timer_` if frames remain.
  bool poll_socket(SocketIndex socket, double idle_ratio);
  bool release_paced_frames();
  void pace_frame(SocketIndex socket, std::size_t wire_size);
  void record_multicast_wait(TimePoint start);
  void park_stalled_frames(SocketIndex socket);
  Duration get_poll_interval(SocketIndex socket) const;
  Duration get_power_save_poll_interval(const BeaconSchedule& schedule) const;
  Duration estimate_backlog_time(SocketIndex socket) const;
  double estimate_frame_seconds(SocketIndex socket, std::size_t wire_size) const;

  DeviceKernel& kernel_;
  LinkProperties properties_;
  Scheduler& scheduler_;
  Counters& counters_;
  std::function<void()> on_queue_drained_;
  std::array<SocketBacklog, kSocketCount> backlogs_;
  std::array<std::uint32_t, kSocketCount> paced_counts_{};
  std::vector<PacedFrame> paced_frames_;  ///< By departure.
  std::chrono::steady_clock::time_point last_departure_;
  BeaconDetector beacon_detector_;
  /// Frames have left the multicast socket since it was last empty.
  bool is_multicast_draining_ = false;
  bool has_transmit_status_ = false;
  BusyTimeMeter busy_time_;
  /// hostapd's station table bounds its size.
  boost::container::flat_set<LinkAddress> stations_;
  StationEventHandler station_event_handler_;
  BeaconReportHandler beacon_report_handler_;
  CaptureHandler capture_handler_;
  /// The frames captured in the period `capture_period_index_`, and in the one before it.
  std::array<std::uint32_t, 2> capture_counts_{};
  std::int64_t capture_period_index_ = 0;
  Timer poll_timer_;
};

}  // namespace ridgecast
