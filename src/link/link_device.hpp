#pragma once

#include <functional>

#include "base/identifiers.hpp"
#include "base/time.hpp"
#include "link/access_category.hpp"
#include "link/capture_filter.hpp"
#include "link/frame.hpp"

namespace ridgecast {

struct LinkProperties {
  /// Returns true on a radio that poles share, where some senders are hidden from others.
  bool is_backbone_radio() const { return is_backbone && !is_point_to_point; }

  LinkAddress local_address{};
  /// Poles and publishers are on this link.
  bool is_backbone = false;
  /// Phones are on this link. A device's only radio can be both backbone and access.
  bool is_access = false;
  /// A wire or tunnel to one peer, with no contention. A broadcast reaches that peer.
  bool is_point_to_point = false;
  /// The radio has one queue for each AccessCategory.
  bool has_access_categories = false;
  /// A unicast transmission of more payload bytes than this starts with RTS/CTS; 0 means never.
  std::size_t rts_threshold = 0;
  /// Equal for radios on one channel; on Linux, the frequency in MHz.
  std::uint16_t channel_id = 0;
  double unicast_mbps = 0;
  double broadcast_mbps = 0;
  std::size_t aggregation_frames = 1;
  std::size_t queue_frames = 256;
  /// The largest wire size of a frame.
  std::size_t mtu = 1500;
  /// 0 if unknown.
  std::uint16_t channel_width_mhz = 0;
};

/// Cumulative driver counters, refreshed every 100 ms. They stay zero if the driver has none.
struct LinkStatistics {
  struct Station {
    LinkAddress address{};
    std::uint64_t attempt_count = 0;  ///< Unicast frame transmissions, retries included.
    std::uint64_t failure_count = 0;  ///< The attempts that were not acknowledged.
    double link_mbps = 0;             ///< The rate of the latest unicast to it, or 0 if unknown.
  };
  TimePoint sampled_at;
  Duration busy_time{};  ///< This radio's own transmissions included.
  std::vector<Station> stations;
};

/// When an access point releases the broadcasts that it holds for sleeping stations.
struct BeaconSchedule {
  Duration period{};
  /// The latest beacon up to now. It is when the first held frame is seen to leave, which is 1 to
  /// 3 ms after the beacon itself.
  TimePoint last_beacon;
};

/// What an 802.11v candidate list says about one access point. Poles exchange it as an opaque
/// value.
struct AccessPointId {
  /// On Linux, the modified EUI-64 form of the BSSID.
  LinkAddress address{};
  /// As LinkProperties::channel_id.
  std::uint16_t channel_id = 0;

  auto operator<=>(const AccessPointId&) const = default;
};

/// An 802.11v request names at most this many access points.
inline constexpr std::size_t kMaxMoveCandidates = 3;

/// An 802.11k beacon request names at most this many channels.
inline constexpr std::size_t kMaxReportChannels = 16;

/// An access point in a station's 802.11k beacon report. Nothing has verified it.
struct HeardAccessPoint {
  AccessPointId id;
  /// From the station, to the nearest 10 m; a real report has only the signal strength.
  std::uint16_t distance_m = 0;

  bool operator==(const HeardAccessPoint&) const = default;
};
using BeaconReportHandler =
    std::function<void(LinkAddress station, std::span<const HeardAccessPoint>)>;

/// hostapd's AP-STA-CONNECTED or AP-STA-DISCONNECTED. A station that moves to another access point
/// causes no event until hostapd's inactivity timer expires, and one that returns before then is
/// reported as associated a second time.
struct StationEvent {
  LinkAddress station{};
  bool is_associated = false;
};
using StationEventHandler = std::function<void(const StationEvent&)>;

/// Receives a unicast frame from `sender` to `addressee` that the radio has overheard. Nothing has
/// authenticated either address, and each retry of a frame can arrive again.
using CaptureHandler = std::function<void(LinkAddress sender, LinkAddress addressee, const Frame&)>;

/// A radio or tunnel. Its functions never call back into the node. A depth rises only inside
/// send_frame(), and each time one falls the driver calls Node::on_queue_drained().
class LinkDevice {
 public:
  virtual ~LinkDevice() = default;
  /// The values can change when a network interface appears or is reconfigured.
  virtual const LinkProperties& get_properties() const = 0;
  /// Queues `frame`, or drops it if the queue is full.
  virtual void send_frame(LinkAddress destination, Frame frame, AccessCategory category) = 0;
  /// Returns the number of unicast frames of `category` that the kernel still holds, apart from
  /// those that seem to wait for a sleeping or absent station.
  virtual std::size_t get_queue_depth(AccessCategory category) const = 0;
  /// Returns the number of outstanding broadcasts, those held for the DTIM beacon included.
  virtual std::size_t get_broadcast_queue_depth() const { return 0; }
  /// Returns a value while broadcasts are seen to wait for the DTIM beacon.
  virtual std::optional<BeaconSchedule> get_beacon_schedule() const { return std::nullopt; }
  virtual const LinkStatistics& get_statistics() = 0;

  // A backbone radio's monitor interface. No function reports whether the radio has one.

  /// Replaces the filter; with none, nothing is captured. The device widens a filter that exceeds
  /// its limits, and frames that passed the previous one can still arrive.
  virtual void set_capture_filter(const std::optional<CaptureFilter>& /*filter*/) {}
  /// Replaces the handler, which the driver calls.
  virtual void set_capture_handler(CaptureHandler&& /*handler*/) {}
  /// Returns the frames captured in each of the last few seconds. It is for display only.
  virtual double get_capture_rate() const { return 0; }

  // hostapd's control interface. The defaults describe a device that is not an access point.

  /// Returns what neighbouring poles pass to request_station_move() to name this access point.
  virtual std::optional<AccessPointId> get_access_point_id() const { return std::nullopt; }
  /// Asks `station` to move to one of the first kMaxMoveCandidates of `candidates` (802.11v). The
  /// request can be lost or ignored, and its outcome is not reported.
  virtual void request_station_move(LinkAddress /*station*/,
                                    std::span<const AccessPointId> /*candidates*/) {}
  /// Asks `station` which access points it hears on the first kMaxReportChannels of `channel_ids`
  /// (802.11k). A station that answers is away for 110 ms for each channel. The request and the
  /// report can be lost or ignored.
  virtual void request_beacon_report(LinkAddress /*station*/,
                                     std::span<const std::uint16_t> /*channel_ids*/) {}
  /// Replaces the handler, which the driver calls.
  virtual void set_beacon_report_handler(BeaconReportHandler&& /*handler*/) {}
  /// Frees the slot of `station`, and drops the frames that are held or queued for it.
  virtual void disassociate_station(LinkAddress /*station*/) {}
  /// Includes the stations that have left but still hold a slot.
  virtual std::size_t get_station_count() const { return 0; }
  /// Replaces the handler. The driver calls it, after get_station_count() reflects the event.
  virtual void set_station_event_handler(StationEventHandler&& /*handler*/) {}

  std::size_t get_unicast_queue_depth() const {
    return get_queue_depth(AccessCategory::video) + get_queue_depth(AccessCategory::best_effort) +
           get_queue_depth(AccessCategory::background);
  }
};

}  // namespace ridgecast
