#pragma once

#include "base/environment.hpp"
#include "forwarder/flow.hpp"
#include "forwarder/options.hpp"
#include "forwarder/stream_table.hpp"

namespace ridgecast {

struct FlowKey {
  StreamId stream{};
  FlowKind kind = FlowKind::audience;
  /// The link address of a pole, or the identifier of a browser.
  std::uint64_t receiver = 0;

  auto operator<=>(const FlowKey&) const = default;
};

/// The flows of one face, and the latest allocation of its airtime.
class FlowTable {
 public:
  static constexpr std::size_t kMaxFlowCount = 2048;
  using ChannelSource = std::function<const ChannelState&()>;

  FlowTable(Environment& environment, const StreamTable& streams, const ForwarderOptions& options,
            ChannelSource get_channel)
      : environment_(environment),
        streams_(streams),
        options_(options),
        get_channel_(std::move(get_channel)) {}

  /// Counts one segment request, and returns its flow's grant.
  Grant admit_request(FlowKey key, const StreamPtr& stream, const FlowRequest& request);
  void record_broadcast(StreamId stream, double redundancy);
  /// Ages the flows and allocates again. Call it once every SegmentRate::kInterval.
  void advance_interval();
  /// Sets the most layers that any flow gets.
  void set_max_layer_count(unsigned layer_count) { max_layer_count_ = layer_count; }

  bool is_empty() const { return flows_.empty(); }
  const Flow* find_flow(FlowKey key) const;
  /// Returns null if there is no such flow.
  ListenerState* find_listener_state(FlowKey key);
  const Allocation& get_allocation() const { return allocation_; }
  /// Returns how many phones and browsers watch through this face.
  double count_viewers() const;
  /// Returns true if any flow goes to a node rather than to a browser.
  bool has_node_flows() const {
    return std::ranges::any_of(
        flows_, [](const auto& item) { return item.first.kind != FlowKind::browser; });
  }
  /// Returns the frames a second that browsers' base layers need.
  double sum_browser_base_rates() const;
  /// Returns the frames a second that one copy of each flow's base layer needs.
  double sum_base_rates() const;
  bool has_flow(StreamId stream) const;
  bool has_pole_flow(StreamId stream) const;
  /// Returns true if `stream` is a running feed that can take over the capacity of a flow of
  /// another version of its name, whose live viewers move to it.
  bool can_replace_flow(const Stream& stream) const;
  /// Returns the most layers of `stream` that a browser which has just roamed here was getting.
  unsigned count_arriving_layers(StreamId stream) const;
  /// Returns what is left of the bids for `stream` once this hop is paid. `is_last_hop` raises
  /// those for a clip; see Tuning::max_clip_bid.
  LayerValues compute_upstream_bids(StreamId stream, bool is_last_hop) const;

 private:
  /// Returns how many segments a new branch gets with the base layer alone.
  double count_catch_up_segments(const Stream& stream) const;
  void update_allocation();

  Environment& environment_;
  const StreamTable& streams_;
  const ForwarderOptions& options_;
  ChannelSource get_channel_;
  std::map<FlowKey, Flow> flows_;
  unsigned max_layer_count_ = kMaxLayerCount;
  Allocation allocation_;
};

}  // namespace ridgecast
