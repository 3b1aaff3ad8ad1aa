#pragma once

#include "base/identifiers.hpp"
#include "base/time.hpp"
#include "link/frame.hpp"

namespace ridgecast {

struct LinkProperties {
  /// Returns true on a radio that poles share, where some senders are hidden from others.
  bool is_backbone_radio() const { return is_backbone && !is_point_to_point; }

  /// Returns true on a backbone radio that a few base layers can fill.
  bool is_slow_backbone() const { return is_backbone_radio() && unicast_mbps < 30; }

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
  double unicast_mbps = 0;
  double broadcast_mbps = 0;
  std::size_t aggregation_frames = 1;
  std::size_t queue_frames = 256;
  /// The largest wire size of a frame.
  std::size_t mtu = 1500;
};

/// Cumulative driver counters, refreshed every 100 ms. They stay zero if the driver has none.
struct LinkStatistics {
  struct Station {
    LinkAddress address{};
    std::uint64_t attempt_count = 0;  ///< Unicast frame transmissions, retries included.
    std::uint64_t failure_count = 0;  ///< The attempts that were not acknowledged.
  };
  TimePoint sampled_at;
  Duration busy_time{};  ///< This radio's own transmissions included.
  std::vector<Station> stations;
};

/// A radio or tunnel, implemented by the driver. Its functions never call back into the node.
class LinkDevice {
 public:
  virtual ~LinkDevice() = default;
  virtual const LinkProperties& get_properties() const = 0;
  /// Queues `frame`, or drops it if the queue is full.
  virtual void send_frame(LinkAddress destination, Frame frame) = 0;
  /// Returns the number of frames not yet known to have left the queue. It rises inside
  /// send_frame(), except for a broadcast that is held for the next DTIM beacon. Each time it
  /// falls, the driver calls Node::on_queue_drained().
  virtual std::size_t get_queue_depth() const = 0;
  virtual const LinkStatistics& get_statistics() = 0;
};

}  // namespace ridgecast
