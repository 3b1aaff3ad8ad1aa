#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "link/capture_filter.hpp"
#include "testbed/radio/access_point.hpp"
#include "testbed/radio/channel_access.hpp"
#include "testbed/radio/link_loss.hpp"
#include "testbed/radio/radio_counters.hpp"
#include "testbed/radio/transmit_queue.hpp"

namespace ridgecast::testbed {

struct Radio;

// Rule 1.
inline constexpr RadioTime kPreambleTime = 20us;
inline constexpr RadioTime kAcknowledgementTime = 60us;

constexpr RadioTime compute_frame_time(std::size_t payload_size, double mbps) {
  constexpr std::size_t kFrameHeaderSize = 64;
  return compute_serialization_time(payload_size + kFrameHeaderSize, mbps);
}

/// Where and when a transmission occupies its channel.
struct Emission {
  Position position;
  RadioTime start{};
  RadioTime end{};
  const Radio* radio = nullptr;  ///< For comparison only: a jammer's can be destroyed.
};

inline bool is_within_range(Position from, Position to, double range_m) {
  return (from.x - to.x) * (from.x - to.x) + (from.y - to.y) * (from.y - to.y) <= range_m * range_m;
}

/// Rule 9. An RTS that is `unanswered` when its transmission ends has failed.
enum class Handshake : std::uint8_t { none, unanswered, succeeded };

/// A radio in range of a sender, with copies of what each broadcast needs to know about it.
struct BroadcastReceiver : Recipient {
  bool is_partitioned = false;
  const Radio* radio = nullptr;
};

/// Rule 17: the beacon request for which a phone is away from its channel.
struct BeaconRequest {
  NodeIndex pole = kNoPole;
  std::vector<std::uint16_t> channel_ids;
};

/// The state of one radio, which moves with it from channel to channel.
struct Radio : Port {
  /// Aligned so that sensing a transmission touches one cache line of a phone.
  alignas(64) ChannelAccess access;
  Position position;
  /// Rule 11: the radio exchanges frames only with `device.associated_pole`.
  bool is_limited_to_pole = false;
  bool is_transmitting = false;
  /// A browser's phone. It takes no broadcast and nothing reads its busy time, so it senses the
  /// channel only from when it has a frame until its next countdown has ended.
  bool senses_on_demand = false;
  bool is_sensing = false;
  /// While it has one, a phone neither transmits nor receives.
  std::unique_ptr<BeaconRequest> beacon_request;
  /// The time of the radio's valid countdown event, or the maximum if it has none.
  RadioTime countdown_event_time = RadioTime::max();
  TransmitQueue queue;
  RadioCounters counters;
  /// A phone shares that of its pole, while it has one. Null for a jammer.
  AirtimeAccountant* accountant = nullptr;
  RadioTime dtim_phase{};
  /// Null except on a pole's access radio.
  std::unique_ptr<AccessPoint> access_point;
  /// What a phone's pole has told it since the previous refresh: an 802.11v request, or to leave.
  std::optional<std::vector<AccessPointId>> move_candidates;
  bool is_disassociated = false;
  /// Rule 14. The filter is null unless the radio has a monitor interface and its node reads it.
  bool has_monitor = false;
  std::unique_ptr<CaptureFilter> capture_filter;

  /// Above 0, the radio is a `jam` fault's source of foreign traffic, and has no node of its own.
  double jam_rate = 0;
  RadioTime next_jam_time{};
  RadioTime jam_airtime{};  ///< Since the previous JamSample.

  /// The current or latest transmission, and the others that overlap it nearby.
  Emission emission;
  std::vector<Emission> interferers;
  double emission_mbps = 0;  ///< The rate of its frames.
  Handshake handshake = Handshake::none;
  /// The receiver that sent the CTS, if `handshake` has succeeded.
  Radio* handshake_peer = nullptr;
  /// Consecutive failures, by queue.
  std::array<std::uint8_t, kQueueCount> handshake_failure_counts{};

  /// The other radios within interference range and within range, as of `topology_version`, without
  /// those that sense on demand.
  std::vector<Radio*> sensing_radios;
  std::vector<BroadcastReceiver> receivers;
  std::uint64_t topology_version = 0;
  /// By receiver.
  boost::unordered_flat_map<NodeIndex, LinkState> links;

  bool is_jammer() const { return jam_rate > 0; }
  RadioTime get_handshake_time() const {
    return handshake == Handshake::succeeded ? kHandshakeTime : 0s;
  }
  bool accepts_peer(const Radio& peer) const {
    return !is_limited_to_pole || device.associated_pole == peer.node;
  }
};

inline bool can_exchange_frames(const Radio& first, const Radio& second) {
  return first.accepts_peer(second) && second.accepts_peer(first);
}

}  // namespace ridgecast::testbed
