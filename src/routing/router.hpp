#pragma once

#include "base/environment.hpp"
#include "link/message_authenticator.hpp"
#include "routing/sleep_roster.hpp"
#include "security/trust_store.hpp"

namespace ridgecast {

/// A neighbour that has proved that it owns a pole's or publisher's certificate.
struct NeighborInfo {
  Neighbor neighbor;
  NodeId id{};
  CertificatePtr certificate;
  double loss_ratio = 0;
  std::uint32_t link_cost = 0;
  /// The neighbour's broadcasts since the adjacency began.
  std::uint64_t received_broadcast_count = 0;
  std::uint64_t missed_broadcast_count = 0;
};

struct RouteInfo {
  NodeId destination{};
  bool is_pole = false;
  Neighbor next_hop;
  std::uint32_t cost = 0;
  /// The destination routes, but cannot read what it has stored; see
  /// NodeConfig::has_fallback_store.
  bool has_fallback_store = false;
};

struct HolderQuery {
  SegmentKey key;
  unsigned layer_count = 1;

  auto operator<=>(const HolderQuery&) const = default;
};

struct FoundHolder {
  NodeId id{};
  /// At least that of the query. The holder has not verified the further layers.
  std::uint8_t layer_count = 0;
  /// The holder lies behind lossy or jammed links.
  bool is_degraded = false;
};

/// A segment's position in the order of all that one node has published.
struct PublishedPosition {
  NodeId origin{};
  std::uint64_t version = 0;
  SegmentNumber segment = 0;

  auto operator<=>(const PublishedPosition&) const = default;  // NOLINT(modernize-use-nullptr)
};

/// Returns the poles that have advertised custody of a segment.
using AdvertisedHolderLister = std::function<std::vector<NodeId>(PublishedPosition)>;
/// Gets the body of a neighbouring pole's broadcast_advertisement().
using AdvertisementHandler = std::function<void(NodeId sender, ByteSpan body)>;

/// Gets each degraded holder that is the best so far, while a search goes on.
using DegradedHolderHandler = std::function<void(const FoundHolder&)>;
/// Returns how many layers this node holds, or 0 unless those of the query are intact.
using HeldLayerCounter = std::function<unsigned(const HolderQuery&)>;
/// Reads what the HeldLayerCounter needs from disk; see Storage::prefetch_values().
using HolderPrefetcher =
    std::function<OperationHandle(const HolderQuery&, const std::function<void()>& on_ready)>;

enum class DatagramPort : std::uint8_t {
  custodian,
  publisher,
  telemetry,
  inventory,
  /// The inventories that requests for missing names cause. Its datagrams get only spare airtime.
  coverage,
  distant_copy,
  night,
};

/// The authenticated nodes one hop away.
class NeighborView {
 public:
  virtual ~NeighborView() = default;

  /// Returns the authenticated, reachable backbone neighbours.
  virtual std::vector<NeighborInfo> list_neighbors() const = 0;
  /// Returns the role that `neighbor` has proved. It is cheap enough to call for each frame.
  virtual std::optional<KeyRole> get_neighbor_role(Neighbor neighbor) const = 0;
  /// `listener` runs when a backbone neighbour appears or restarts, or a phone's pole changes.
  virtual void add_neighbor_listener(std::function<void(const NeighborInfo&)> listener) = 0;
  /// On a phone, returns its authenticated pole. With none, it solicits one at a limited rate;
  /// a phone that never calls this function transmits and verifies nothing.
  virtual std::optional<Neighbor> find_pole() = 0;
};

/// Takes the data plane's evidence of whether a neighbour is alive.
class LivenessObserver {
 public:
  virtual ~LivenessObserver() = default;

  /// Reports a request that `neighbor` must answer at once. If it does not, it is probed.
  virtual void expect_reply(Neighbor /*neighbor*/) {}
  /// Reports that repeated requests to `neighbor` got no reply. It is avoided until it answers
  /// a probe or solicitation. Repeated reports raise the cost of its link.
  virtual void report_silence(Neighbor neighbor) = 0;
  /// Reports a valid reply from `neighbor`.
  virtual void report_reply(Neighbor neighbor) = 0;
  /// Reports that `neighbor` answers requests but does not deliver `stream`. A phone then prefers
  /// another pole, and on the backbone repeated reports raise the cost of the link.
  virtual void report_delivery_failure(Neighbor /*neighbor*/, StreamId /*stream*/) {}
};

/// The routes to poles and publishers. A phone has none.
class RouteView {
 public:
  virtual ~RouteView() = default;

  virtual std::vector<RouteInfo> list_routes() const = 0;
  virtual std::optional<RouteInfo> find_route(NodeId /*destination*/) const { return std::nullopt; }
  /// Returns the number of poles and publishers that this node has or recently had a route to.
  virtual std::size_t get_destination_count() const = 0;
  /// Returns true if the route to `destination` costs as much as a link that loses most frames.
  virtual bool is_route_lossy(NodeId /*destination*/) const { return false; }
  /// Returns the channel time that one full frame takes on all hops from `source` together; zero
  /// with no route.
  virtual Duration estimate_path_airtime(NodeId /*source*/) const { return {}; }
  /// Returns over about how many more links a request to `source` would draw a copy: those to the
  /// tree of `stream` if it is given and has one, and otherwise the whole path. It is at least 1.
  virtual double count_added_links(NodeId /*source*/, std::optional<StreamId> /*stream*/) const {
    return 1;
  }

  SleepRoster sleep_roster;
};

/// Chooses the neighbour for a request, along stream trees where it can.
class NextHopPolicy {
 public:
  virtual ~NextHopPolicy() = default;

  /// Returns a loop-free next hop to `destination` that is not in `excluded`. With `stream`, the
  /// choice is stable and minimises the airtime added to that stream's distribution tree.
  virtual std::optional<Neighbor> select_next_hop(NodeId destination,
                                                  std::optional<StreamId> stream,
                                                  std::span<const Neighbor> excluded) = 0;
  /// Returns this node's parent in the tree of `stream`, or else its route's next hop. Unlike
  /// select_next_hop(), it changes nothing.
  virtual std::optional<Neighbor> find_tree_parent(StreamId /*stream*/, NodeId /*origin*/) const {
    return std::nullopt;
  }
  /// Returns true if `neighbor` is one of the next hops that select_next_hop() chooses among, and
  /// no other has a lower penalty for outages.
  virtual bool is_successor(NodeId destination, Neighbor neighbor) const = 0;
  /// `listener` runs when a neighbour becomes suspect, or a link's cost or the route to a
  /// publisher changes.
  virtual void set_successor_listener(std::function<void()> listener) = 0;
  /// Records that this node receives or originates `stream`. The record lasts a few seconds.
  virtual void mark_stream_carried(StreamId stream, NodeId origin) = 0;
  /// Records that phones or local clients watch `stream` here, so that this node stays in the tree
  /// whatever its backbone neighbours choose. The record lasts a few seconds.
  virtual void mark_stream_watched(StreamId stream, NodeId origin) = 0;
  /// Sets the number of viewers that get `stream` through this node, and the number of layers that
  /// it receives (0 if unknown).
  virtual void set_stream_demand(StreamId stream, NodeId origin, double viewer_count,
                                 unsigned layer_count) = 0;
  /// While `is_listener` is true, this node can share a parent's transmissions with its siblings.
  virtual void set_listener(bool /*is_listener*/) {}
};

/// Finds the poles that hold a segment, and answers their searches.
class HolderLocator {
 public:
  virtual ~HolderLocator() = default;

  /// Finds another reachable pole that holds the data, by a merged, rate-limited expanding search.
  [[nodiscard]] virtual OperationHandle find_holder(HolderQuery query,
                                                    Callback<FoundHolder> on_done,
                                                    DegradedHolderHandler on_degraded_holder) = 0;
  virtual void set_held_layer_counter(HeldLayerCounter count_layers) = 0;
  /// `count_layers` is consulted in the last ring of a search, which no custodian has answered.
  virtual void set_cached_layer_counter(const HeldLayerCounter& /*count_layers*/) {}
  virtual void set_holder_prefetcher(const HolderPrefetcher& /*prefetch*/) {}

  /// Sends `body` once to the neighbours. Returns false if the control budget has no room.
  virtual bool broadcast_advertisement(ByteSpan /*body*/) { return false; }
  virtual void set_advertisement_handler(const AdvertisementHandler& /*handler*/) {}
  /// What a pole has advertised may be outdated, so a search must follow if those poles refuse.
  AdvertisedHolderLister list_advertised_holders = [](PublishedPosition) {
    return std::vector<NodeId>();
  };
};

/// Advertises this node's load to its neighbours, and receives theirs.
class LoadReportExchange {
 public:
  virtual ~LoadReportExchange() = default;

  /// Sets the number of phones that watch through this pole. A phone prefers the pole in range with
  /// the most viewers, because phones on one pole share its broadcasts.
  virtual void set_viewer_count(std::size_t viewer_count) = 0;
  /// Sets the opaque bytes that this node's authenticated hellos carry on backbone `face`. An
  /// urgent report is also broadcast at once.
  virtual void set_airtime_report(FaceId face, Bytes report, bool is_urgent) = 0;
  /// `handler` gets each fresh report of a backbone neighbour.
  virtual void set_airtime_report_handler(MessageLink::Handler handler) = 0;
  /// Each hello carries the opaque bytes of `create_report`, unless they are empty, to the
  /// neighbours' `on_report`.
  virtual void set_cell_report_exchange(std::function<Bytes()> create_report,
                                        std::function<void(ByteSpan)> on_report) = 0;
};

/// Small messages between any two poles or publishers.
class DatagramTransport {
 public:
  virtual ~DatagramTransport() = default;

  /// Sends up to 1,200 bytes to a pole or publisher over any number of hops, unreliably. Only
  /// authenticated neighbours are relayed; `source` is not authenticated end to end.
  virtual void send_datagram(NodeId destination, DatagramPort port, ByteSpan body) = 0;
  virtual void set_datagram_handler(DatagramPort port,
                                    std::function<void(NodeId source, ByteSpan)> handler) = 0;
  /// Inside a handler, returns how many links its datagram has crossed.
  virtual unsigned get_datagram_hop_count() const { return 0; }
};

/// All of a node's routing, as its owner sees it; other clients take only the interfaces above that
/// they use. Poles and publishers run a distance vector over node identifiers (publishers carry no
/// transit traffic). A phone only tracks its pole.
class Router : public NeighborView,
               public LivenessObserver,
               public RouteView,
               public NextHopPolicy,
               public HolderLocator,
               public LoadReportExchange,
               public DatagramTransport {
 public:
  virtual MessageAuthenticator& get_message_authenticator() = 0;
  virtual void on_retune(FaceId face) = 0;
  /// Broadcasts an empty message on the backbone, which gives the neighbours one sample of loss.
  virtual void broadcast_loss_probe() {}
  /// While `is_low` is true, routes through this pole cost more.
  virtual void set_battery_low(bool is_low) = 0;
  /// Sets RouteInfo::has_fallback_store in all routes to this node, until it restarts.
  virtual void advertise_fallback_store() {}
};

/// `identity` is absent on a phone.
std::unique_ptr<Router> create_router(Environment& environment, MessageLink& link,
                                      TrustStore& trust, const std::optional<Identity>& identity);

}  // namespace ridgecast
