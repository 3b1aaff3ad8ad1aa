#pragma once

#include <deque>
#include <map>

#include "base/memory_storage.hpp"
#include "node/node.hpp"
#include "support/test_seed.hpp"

namespace ridgecast::test {

/// Returns seeded, incompressible layer payloads of the given sizes.
std::vector<Bytes> make_payloads(std::uint64_t seed, const std::vector<std::size_t>& sizes = {
                                                         8000, 12000, 20000, 70000});

/// Whole nodes on one virtual clock, joined by lossy links with a fixed delay and no contention,
/// retries or statistics. Experiments that depend on airtime belong in the simulator.
class TestMesh {
 public:
  /// Sees each frame that crosses a link. It may alter `wire`, and returns false to drop it.
  using FrameFilter = std::function<bool(std::size_t sender, std::size_t receiver, Bytes& wire)>;

  explicit TestMesh(std::uint64_t seed = get_test_seed());
  ~TestMesh();

  /// Starts a node and returns its index. The mesh sets the role, the site certificate and, unless
  /// a relay has one, the identity.
  std::size_t add_node(NodeRole role, NodeConfig config = {}, Strategy strategy = {});
  /// Adds a publisher and `relay_count` relays, each linked to the one before.
  std::vector<std::size_t> add_chain(std::size_t relay_count, double loss_ratio = 0);
  /// Links two nodes: by the access radio if either is a phone. Loss 1 cuts the link.
  void set_link(std::size_t first, std::size_t second, double loss_ratio = 0);
  /// Changes only what the node's backbone device reports. `frame_filter` decides what it hears.
  void set_backbone_channel(std::size_t index, std::uint16_t channel_id, std::uint16_t width_mhz);

  /// Gives the node a monitor interface. It loses `loss_ratio` of its neighbours' unicasts to
  /// others.
  void enable_capture(std::size_t index, double loss_ratio = 0);
  /// Passes `frame` to the monitor interface of `receiver`, as if `sender` had sent it to another.
  void inject_captured_frame(std::size_t sender, std::size_t receiver, const Frame& frame);
  /// Passes `event` to the node, as if the hostapd of its access radio had reported it.
  void inject_station_event(std::size_t index, const StationEvent& event);

  /// Cuts the node's power. Its operation handles must have been destroyed.
  void kill_node(std::size_t index);
  void start_node(std::size_t index);
  Node& get_node(std::size_t index);
  /// A change takes effect at the node's next start.
  NodeConfig& get_config(std::size_t index);
  MemoryStorage& get_storage(std::size_t index);
  /// Returns how many symbols the node has passed to its backbone device.
  std::size_t get_sent_symbol_count(std::size_t index) const;
  std::uint64_t get_counter(std::size_t index, std::string_view name);
  Identity create_publisher(std::string_view prefix = "/site");

  void run_for(Duration duration) { scheduler.run_until(scheduler.now() + duration); }
  /// Returns false if `condition` is still false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 30s);

  /// Calls `start(callback)` and runs the mesh until the operation completes.
  template <typename Value, typename Start>
  Result<Value> await_result(Start start) {
    std::optional<Result<Value>> result;
    const OperationHandle operation =
        start([&](Result<Value> value) { result = std::move(value); });
    run_until([&] { return result.has_value(); });
    return result.value();
  }
  Result<StreamPtr> resolve_name(std::size_t index, std::string_view name);
  Result<Segment> fetch_segment(std::size_t index, const FetchRequest& request);

  std::unique_ptr<Publication> start_publication(std::size_t index, std::string_view name,
                                                 StreamKind kind);
  /// Publishes `segments` as a clip, and runs the mesh until the other nodes can know of it.
  StreamPtr publish_clip(std::size_t index, std::string_view name,
                         const std::vector<std::vector<Bytes>>& segments);

  Scheduler scheduler{TimePoint{1s}};
  SeededRandom random;
  Identity site;
  Duration link_delay = 2ms;
  std::size_t mtu = 1500;
  double unicast_mbps = 150;
  std::uint16_t access_channel_id = 0;
  std::uint16_t backbone_channel_id = 0;
  std::uint16_t backbone_width_mhz = 0;
  FrameFilter frame_filter;
  bool drops_broadcasts = false;

 private:
  class Device;
  struct Host;
  struct Transmission {
    TimePoint arrival;
    std::size_t sender;
    std::size_t receiver;
    Bytes wire;
    bool is_captured = false;
  };

  bool is_access_link(std::size_t first, std::size_t second) const;
  void transmit_frame(std::size_t sender, bool is_access, LinkAddress destination,
                      const Frame& frame);
  void deliver_frames();

  std::vector<std::unique_ptr<Host>> hosts_;
  std::deque<Transmission> transmissions_;
  Timer delivery_timer_;
};

}  // namespace ridgecast::test
