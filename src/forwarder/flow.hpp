#pragma once

#include "base/random.hpp"
#include "forwarder/airtime_controller.hpp"
#include "forwarder/listener_state.hpp"
#include "forwarder/segment_rate.hpp"

namespace ridgecast {

enum class FlowKind : std::uint8_t {
  pole,        ///< One backbone neighbour.
  audience,    ///< All the nodes on an access radio. One broadcast can serve them.
  latecomers,  ///< The phones that need a copy of their own, because they missed a broadcast.
  browser,     ///< One client of the gateway.
};

/// One request for a segment of a flow.
struct FlowRequest {
  /// How many viewers' copies it stands for; 0 for a repeated request, or for a first segment.
  double copy_count = 0;
  LayerValues bids{};
  /// How many layers the requester has been getting, perhaps over another link.
  unsigned established_layer_count = 0;
  /// How many layers of the segment this node holds.
  unsigned cached_layer_count = 0;
  /// See BlockRequest.
  bool is_listener = false;
  bool is_relay = false;
};

/// One stream as one face sends it. It measures the flow's Demand, and keeps its Grant.
class Flow {
 public:
  Flow(StreamPtr stream, FlowKind kind) : stream_(std::move(stream)), kind_(kind) {}

  /// Returns true if the demand has changed so much that the allocation is outdated.
  bool record_request(const FlowRequest& request, TimePoint now);
  /// Counts the broadcast of one segment, with `redundancy` symbols for each packet.
  void record_broadcast(double redundancy) { broadcast_copies_.add_amount(redundancy); }
  /// Grants only the base layer of the next `segment_count` segments.
  void start_catch_up(double segment_count) { catch_up_count_ = segment_count; }
  void advance_interval();
  /// `upstream_ceiling` is what the path to this node admits.
  Demand compute_demand(unsigned upstream_ceiling, double redundancy, TimePoint now) const;
  /// `is_paused` is true if pauses are frequent enough to drop layers at once.
  void apply_grant(const Demand& demand, const Grant& grant, bool is_paused, const Tuning& tuning,
                   Random& random, TimePoint now);

  const Stream& get_stream() const { return *stream_; }
  const Grant& get_grant() const { return grant_; }
  ListenerState& get_listener_state() { return listener_; }
  const ListenerState& get_listener_state() const { return listener_; }
  TimePoint get_request_time() const { return requested_at_; }
  double get_copy_count() const { return copies_.get_rate(); }
  LayerValues get_bids() const;
  /// Returns the base layer's Demand::copy_shares.
  double get_base_share() const { return base_share_; }
  /// Returns how many layers a new flow had over another link, and 0 once it is no longer new.
  unsigned get_initial_layer_count(TimePoint now) const {
    return now < created_at_ + kSegmentDuration ? initial_layer_count_ : 0;
  }

 private:
  /// Lowers a browser's ceiling to what its last segment had, if that was less than the one before
  /// for the second time in a short while. Its cause affects a whole crowd, and is recurring.
  void record_received_layers(const FlowRequest& request, TimePoint now);

  StreamPtr stream_;
  FlowKind kind_;
  TimePoint created_at_;
  unsigned initial_layer_count_ = 0;
  TimePoint requested_at_;
  ListenerState listener_;
  SegmentRate copies_;
  SegmentRate broadcast_copies_;
  /// The mean bids for one copy.
  LayerValues unit_bids_{};
  unsigned cached_layer_count_ = 0;
  unsigned received_layer_count_ = 0;
  /// The layer count has not risen since the last miss.
  bool is_falling_ = false;
  TimePoint missed_at_ = TimePoint::min();
  /// Set from record_received_layers() until the next grant.
  bool has_missed_layer_ = false;
  double catch_up_count_ = 0;
  bool is_catching_up_ = false;

  double base_share_ = 1;
  Grant grant_;
  /// The demand's first bid when it got `grant_`; nothing until then.
  std::optional<double> granted_bid_;
  /// When the unpaid layers go, unless the top one is paid for again.
  TimePoint drop_at_ = TimePoint::max();
  TimePoint raise_at_;
  TimePoint raised_at_;
  /// When the latest series of drops began.
  TimePoint dropped_at_ = TimePoint::min();
};

}  // namespace ridgecast
