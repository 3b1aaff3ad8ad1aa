#pragma once

#include "audience/ledger.hpp"
#include "cell/cell.hpp"
#include "consumer/consumer.hpp"
#include "consumer/layer_policy.hpp"
#include "content/segment_archive.hpp"
#include "custody/inventory.hpp"
#include "directory/directory.hpp"
#include "forwarder/transport_context.hpp"
#include "interest/interest_plane.hpp"
#include "node/local_announcements.hpp"
#include "producer/producer.hpp"

namespace ridgecast {

namespace night {
class SleepController;
}

struct NodeConfig {
  NodeRole role = NodeRole::phone;
  CertificatePtr site_certificate;
  /// A pole's or publisher's key; absent on a phone.
  std::optional<Identity> identity;
  std::size_t cache_bytes = std::size_t{64} << 20;
  std::uint64_t custody_bytes = std::uint64_t{32} << 30;
  std::size_t pending_limit = 4096;
  /// The most that a phone sends to other phones; 0 turns sharing off.
  std::uint32_t sharing_kbps = 8000;
  /// For the operator's map, and for the areas of safety announcements.
  std::optional<SitePosition> position;
  /// Poles that the site key is known to have certified. They count as missing even if this node
  /// has never had a route to them.
  std::set<NodeId> issued_poles;
  /// The node cannot open its own store and runs on another. It answers no inventory query, so that
  /// it counts as a silent pole, which may have any video.
  bool has_fallback_store = false;
  /// Each viewer gets its own live delay. If false, all pages play 6.9 s behind the camera, which
  /// is the reference for what a short delay costs (journal/adaptive-delay.md).
  bool has_adaptive_delay = true;
};

/// The policies that a baseline replaces. An empty function selects Ridgecast's own.
struct Strategy {
  std::function<std::unique_ptr<SegmentTransport>(const TransportContext&)> create_transport;
  std::function<std::unique_ptr<LayerPolicy>(Environment&, const StreamPtr&)> create_layer_policy;
};

/// A relay, phone or publisher: a single-threaded state machine that does no I/O of its own.
class Node {
 public:
  /// `devices[i]` becomes face i. The devices and `environment` outlive the node.
  /// With `is_custody_deferred`, a pole forwards and plays video, but until start_custody() it
  /// reads no stored segment or ledger, and is as silent about them as a dead pole.
  Node(NodeConfig config, Environment& environment, const std::vector<LinkDevice*>& devices,
       const Strategy& strategy = {}, bool is_custody_deferred = false);
  ~Node();

  /// Has no effect unless custody is deferred.
  void start_custody();

  // Driver events.
  void on_frame_received(Neighbor sender, const Frame& frame);
  /// Decodes `wire` first, and counts a drop if it is malformed.
  void on_bytes_received(Neighbor sender, ByteSpan wire);
  void on_queue_drained(FaceId face);
  /// The radio of `face` has finished tuning to another channel.
  void on_retune(FaceId face);
  /// `fraction` is the state of charge, from 0 to 1; absent if it cannot be read.
  void set_battery_level(std::optional<double> fraction);

  /// Calls Consumer::start_session(), and counts the session in the site's audience figures.
  [[nodiscard]] OperationHandle start_session(const ndn::Name& name, SessionObserver& observer);

  const NodeConfig& get_config() const;
  Environment& get_environment();
  Consumer& get_consumer();
  /// Returns null on a phone, and while custody is deferred.
  Producer* get_producer();
  Directory& get_directory();
  LocalAnnouncements& get_announcements();
  audience::AudienceLedger& get_audience();
  InventoryService& get_inventory_service();
  Router& get_router();
  TrustStore& get_trust_store();
  SegmentTransport& get_transport();
  LinkLayer& get_link_layer();
  /// Returns null unless this is a pole with an access radio.
  cell::Cell* get_cell();
  InterestPlane& get_interest_plane();
  /// The node is not a phone.
  night::SleepController& get_sleep_controller();
  std::optional<double> get_battery_level() const;
  bool is_battery_low() const;
  std::uint64_t get_custody_used_bytes() const;
  /// Returns by how much the disk is too small for `write_bytes` more, after free_disk_space().
  std::uint64_t get_missing_disk_bytes(std::uint64_t write_bytes);
  /// Evicts stored video that is not in custody, until `write_bytes` more fit on the disk.
  void free_disk_space(std::uint64_t write_bytes);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace ridgecast
