#pragma once

#include <deque>

#include "base/memory_storage.hpp"
#include "routing/router.hpp"

namespace ridgecast::routing::test {

struct Position {
  double x = 0;
  double y = 0;
};

struct SentMessage {
  LinkAddress sender{};
  LinkAddress destination{};
  MessageType type{};
  Bytes body;
};

/// The single channel of a RouterMesh. Messages are lost independently and never collide.
struct MeshOptions {
  std::uint64_t seed = 1;
  double range_m = 90;
  double broadcast_loss = 0;
  /// The loss that remains after the radio's retries.
  double unicast_loss = 0;
  Duration delay = 1ms;
  /// A random extra delay of up to this much, which reorders messages.
  Duration jitter = 0ms;
  /// Above zero, poles' broadcasts wait for the next multiple of this period.
  Duration dtim_period = 0ms;
  double broadcast_mbps = 54;
  bool is_point_to_point = false;
};

/// A backbone at peak load: half of the broadcasts collide or fade.
inline constexpr MeshOptions kLoadedMesh{
    .broadcast_loss = 0.5, .unicast_loss = 0.08, .jitter = 6ms};

class RouterMesh;

/// A router with its own clock, trust store and one radio.
class RouterNode : public MessageLink {
 public:
  RouterNode(RouterMesh& mesh, LinkAddress address, Position position,
             std::optional<Identity> identity);

  Router& get_router();
  TrustStore& get_trust_store() { return *trust_; }
  Environment& get_environment() { return environment_; }
  const Identity& get_identity() const { return *identity_; }
  NodeId get_id() const { return identity_->get_id(); }
  LinkAddress get_address() const { return properties_.local_address; }
  Neighbor to_neighbor() const { return {0, get_address()}; }
  std::uint64_t get_counter(std::string_view name) const;
  bool is_running() const { return !handlers_.empty() && !is_paused_; }
  bool has_running_timer() const { return scheduler_.get_next_expiry() != TimePoint::max(); }

  /// Returns true if `other` has restarted since this node last authenticated it.
  bool has_stale_session(const RouterNode& other) const;

  /// Starts a new router with no state.
  void start_router();
  void kill_router();
  void set_paused(bool is_paused);
  void receive_message(const SentMessage& message);

  Position position;
  Duration airtime{};
  ChannelState channel;
  std::map<Neighbor, bool> lossy_flags;
  /// Recorded, but not applied.
  MessageFilter message_filter;

 private:
  std::size_t get_face_count() const override { return 1; }
  const LinkProperties& get_properties(FaceId) const override { return properties_; }
  const LinkStatistics& get_statistics(FaceId) override { return statistics_; }
  const ChannelState& get_channel(FaceId) override { return channel; }
  void send_message(Neighbor destination, MessageType type, ByteSpan body) override;
  void set_handler(MessageType type, Handler handler) override;
  void set_message_filter(const MessageFilter& filter) override { message_filter = filter; }
  void set_link_lossy(Neighbor neighbor, bool is_lossy) override {
    lossy_flags[neighbor] = is_lossy;
  }
  void set_contenders(FaceId, ContenderEstimate contenders) override {
    channel.contenders = contenders;
  }
  void run_timers();

  RouterMesh& mesh_;
  std::optional<Identity> identity_;
  LinkProperties properties_;
  LinkStatistics statistics_;
  Scheduler scheduler_;
  MemoryStorage storage_{scheduler_};
  NodeObserver observer_;
  Environment environment_;
  std::optional<TrustStore> trust_;
  std::map<MessageType, Handler> handlers_;
  std::unique_ptr<Router> router_;
  TimePoint started_at_;
  std::map<Neighbor, TimePoint> authentication_times_;
  bool is_paused_ = false;
  Timer wakeup_timer_;
};

/// Routers on a lossy unit-disk graph, in virtual time.
class RouterMesh {
 public:
  explicit RouterMesh(const MeshOptions& initial_options = {});

  RouterNode& add_node(Position position, std::optional<Identity> identity);
  RouterNode& add_pole(Position position);
  RouterNode& add_publisher(Position position);
  RouterNode& add_phone(Position position) { return add_node(position, std::nullopt); }
  /// Adds poles 50 m apart, each displaced by up to 10 m.
  void add_grid(int column_count, int row_count);
  /// Adds poles 80 m apart on the x axis.
  void add_chain(int pole_count);

  TimePoint now() const { return scheduler.now(); }
  void run_for(Duration duration) { scheduler.run_until(now() + duration); }
  /// Returns false if `condition` is still false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  void transmit_message(const SentMessage& message);
  RouterNode& get_node(LinkAddress address) { return nodes[static_cast<std::size_t>(address)]; }
  std::uint64_t sum_counter(std::string_view name) const;
  /// Returns the highest airtime used within 130 m of any node, and resets all airtimes.
  Duration take_peak_airtime();

  /// Returns the nodes on the path from `source`. It ends at `destination`, at a node that is not
  /// running or has no next hop, or at the second visit to a node.
  std::vector<RouterNode*> trace_path(RouterNode& source, NodeId destination,
                                      std::optional<StreamId> stream = std::nullopt);
  /// Returns true if the path from each running pole ends at `destination`.
  bool is_reachable_everywhere(RouterNode& destination);
  /// Returns true if each running node has a route to each other running node, and to no others.
  bool has_converged();

  MeshOptions options;
  Scheduler scheduler;
  SeededRandom random;
  Identity site;
  std::deque<RouterNode> nodes;
  /// Sees, and may alter, each transmitted message. It drops the message by returning false.
  std::function<bool(SentMessage&)> filter_message = [](SentMessage&) { return true; };

 private:
  void deliver_next_message();

  std::multimap<TimePoint, SentMessage> in_flight_;
  Timer delivery_timer_{scheduler, [this] { deliver_next_message(); }};
};

}  // namespace ridgecast::routing::test
