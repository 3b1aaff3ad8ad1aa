#pragma once

#include <map>

#include "forwarder/base_distress.hpp"
#include "forwarder/flow.hpp"

namespace ridgecast {

/// Identifies a flow: to one backbone neighbour, or to all phones together.
struct FlowKey {
  StreamId stream{};
  /// kBroadcastAddress stands for the phones, and any poles that share their radio.
  LinkAddress receiver{};
  /// Copies for phones that joined after a live segment was broadcast.
  bool is_catch_up = false;

  auto operator<=>(const FlowKey&) const = default;
};

/// Owns the flows of one face, and passes what is left of their bids upstream. So a layer reaches a
/// branch of the tree only if the viewers there outweigh all the hops that it would take.
class LayerAdmission {
 public:
  static constexpr std::size_t kMaxFlowCount = 2048;
  static constexpr Duration kUpdateInterval = SegmentRate::kInterval;

  LayerAdmission(ForwarderContext& context, Face& face, BaseDistress& distress)
      : context_(context), face_(face), distress_(distress), budget_(context, face) {}

  /// Counts one segment request, and returns its ceiling. `requester` is kBroadcastAddress for a
  /// phone.
  unsigned admit_request(FlowKey key, LinkAddress requester, const StreamPtr& stream,
                         const BlockRequest& request);
  unsigned get_ceiling(FlowKey key) const;
  /// Counts one copy of a segment whose frames each take `frame_seconds`, and of which the path
  /// upstream supplies `available_layer_count` layers.
  void record_copy(FlowKey key, double frame_seconds, unsigned available_layer_count);
  /// Counts the channel time of base-layer unicasts, for playback and transfers alike.
  void record_base_airtime(double seconds) { base_seconds_.add_amount(seconds); }
  void record_queue_delay(unsigned layer, Duration delay);
  /// Counts the load as higher for a while, and pauses enhancement layers nearby.
  void record_base_distress();
  bool are_enhancements_paused() const { return distress_.are_enhancements_paused(face_); }
  /// Records that a phone lacks a base layer that is nearly due. Collisions at a phone cause no
  /// queueing delay, so this is the only sign of them.
  void record_late_receiver(LinkAddress phone);
  void add_report(LinkAddress neighbor, const AirtimeReport& report) {
    budget_.add_report(neighbor, report);
  }
  /// Recomputes the ceilings, and returns the report for the neighbours. It runs once every
  /// kUpdateInterval.
  AirtimeReport update_ceilings(bool has_transfer_backlog);

  double get_viewer_count(FlowKey key) const;
  double get_phone_viewer_count() const;

  /// See ChannelBudget for these.
  double get_unicast_frame_seconds() const { return budget_.get_unicast_frame_seconds(); }
  bool is_overloaded() const { return budget_.is_overloaded(); }
  double get_transfer_share() const {
    return context_.options.use_transfer_pacing ? budget_.get_transfer_share() : 1;
  }

 private:
  ForwarderContext& context_;
  Face& face_;
  BaseDistress& distress_;
  ChannelBudget budget_;
  std::map<FlowKey, Flow> flows_;
  SegmentRate base_seconds_;
  double viewer_count_ = 0;
  Lateness lateness_;
  std::vector<LinkAddress> late_receivers_;
  /// Limits the pauses that the claim of a single phone causes.
  TokenBucket unconfirmed_pause_limit_{10s, 12};
};

}  // namespace ridgecast
