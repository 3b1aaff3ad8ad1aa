#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/container/flat_map.hpp>

#include "link/busy_time_meter.hpp"
#include "link/channel_state.hpp"
#include "link/station_monitor.hpp"

namespace ridgecast {

enum class TransmitMode : std::uint8_t { unicast, broadcast };
/// See QueueState.
enum class FrameUse : std::uint8_t { allocated, transfer, base_layer };

/// What is outstanding in a driver.
struct QueueDepths {
  std::size_t unicast_count = 0;
  std::size_t broadcast_count = 0;
  /// Zero unless broadcasts wait for DTIM beacons.
  Duration beacon_period{};
};

/// Turns a driver's samples, a face's transmissions and the neighbours' reports into a
/// ChannelState.
class ChannelEstimator {
 public:
  /// mac80211 holds 128 broadcasts for a DTIM beacon, and control frames need a few of them.
  static constexpr std::size_t kMaxHeldFrameCount = 124;

  void add_statistics(const LinkStatistics& statistics);
  /// Call it whenever a depth may have changed. A rise counts as frames sent.
  void record_depths(const QueueDepths& depths, TimePoint now);
  /// Counts the start of unicasts to another receiver. Their last aggregate and its retries are
  /// partial, so small bursts would otherwise make each further frame seem slow.
  void record_burst(const LinkProperties& link) {
    totals_.queues[0].frame_count += static_cast<double>(link.aggregation_frames) / 2;
  }
  /// Classifies `frame_count` of the frames that were sent.
  void record_use(TransmitMode mode, FrameUse use, double frame_count);
  /// Counts playback that the gateway's TCP, which bypasses the face, has delivered. If it kept the
  /// radio saturated meanwhile, `saturated_time` is how long that took.
  void record_tcp_delivery(double frame_count, std::optional<Duration> saturated_time);
  /// Counts a phone that gets far less than the others. That is the only sign of a pole on this
  /// channel that phones hear and this one does not, and each of the two must leave the other room.
  /// `was_paused` is true if enhancement layers were paused throughout its transfer.
  void record_starved_station(bool was_paused = false);
  /// Sets whether a neighbouring pole's access radio uses this channel.
  void set_cochannel_neighbor(bool exists) { has_cochannel_neighbor_ = exists; }
  /// Returns true if a neighbour's report or a recently starved phone shows that another pole
  /// uses this channel.
  bool is_channel_shared() const;
  /// Returns 0 if no station has lately starved during a pause, and 1 if they do all the time.
  double get_starvation() const;
  /// Counts the time for which a wire has been receiving. It has no busy time.
  void record_reception_time(double seconds) { totals_.reception_seconds += seconds; }
  /// Counts the channel time of a frame that this face has passed to the driver.
  void record_transmission_time(double seconds) { totals_.transmission_seconds += seconds; }
  void set_contenders(ContenderEstimate contenders) { state_.contenders = contenders; }
  const ContenderEstimate& get_contenders() const { return state_.contenders; }
  void add_report(LinkAddress neighbor, const AirtimeReport& report, TimePoint now);
  /// Takes the total time for which enhancement layers have been paused.
  void record_pause_time(Duration total) { totals_.pause_seconds = to_seconds(total); }
  void set_congested(bool is_congested) { state_.is_congested = is_congested; }

  /// Returns zero unless broadcasts have been seen to wait for DTIM beacons.
  Duration get_beacon_period() const { return depths_.beacon_period; }
  StationMonitor& get_stations() { return stations_; }
  /// The result can be 100 ms old.
  const ChannelState& get_state(const LinkProperties& link, TimePoint now);

 private:
  struct QueueTotals {
    double frame_count = 0;
    std::array<double, 3> use_counts{};  ///< By FrameUse.
    double backlog_seconds = 0;
  };
  struct Totals {
    TimePoint time;
    double busy_seconds = 0;
    double reception_seconds = 0;
    double transmission_seconds = 0;
    double pause_seconds = 0;
    std::array<QueueTotals, 2> queues;  ///< By TransmitMode.
  };
  /// Decaying sums over the times in which TCP saturated the radio.
  struct TcpTotals {
    double frame_count = 0;
    double seconds = 0;

    void apply_decay(double factor);
    /// Uses `prior_frame_seconds` for the time by which `seconds` is below `min_seconds`.
    double estimate_frame_seconds(double prior_frame_seconds, double min_seconds) const;
  };

  void advance_window(const Totals& totals);
  QueueState compute_queue_state(TransmitMode mode, double frame_seconds, double elapsed) const;
  void sum_reports(TimePoint now);

  StationMonitor stations_;
  BusyTimeMeter busy_time_;
  QueueDepths depths_;
  /// The least broadcast depth since the newest item of `window_`.
  std::size_t min_broadcast_depth_ = 0;
  double frames_per_beacon_ = kMaxHeldFrameCount;
  TcpTotals tcp_totals_;
  TcpTotals recent_tcp_totals_;
  /// The airtime that is left to hidden poles, for each second that TCP takes.
  double hidden_load_ = 0;
  /// The same from only the stations that starved during a pause.
  double base_hidden_load_ = 0;
  bool has_cochannel_neighbor_ = false;
  Totals totals_;
  boost::circular_buffer_space_optimized<Totals> window_{9};
  boost::container::flat_map<LinkAddress, std::pair<AirtimeReport, TimePoint>> reports_;
  std::optional<Totals> previous_totals_;
  ChannelState state_;
};

}  // namespace ridgecast
