#pragma once

#include <map>

#include "forwarder/channel_budget.hpp"

namespace ridgecast {

/// One stream as one face sends it: to one backbone neighbour, or to all phones together.
struct FlowKey {
  StreamId stream{};
  /// kBroadcastAddress stands for the phones, and any poles that share their radio.
  LinkAddress receiver{};
  /// Copies for phones that joined after a live segment was broadcast.
  bool is_catch_up = false;

  auto operator<=>(const FlowKey&) const = default;
};

/// Sets a ceiling for each flow of one face. A layer passes if its viewers' bid covers the price of
/// its airtime, and what is left of the bid goes upstream. So a layer reaches a branch of the tree
/// only if the viewers there outweigh all the hops that it would take.
class LayerAdmission {
 public:
  static constexpr std::size_t kMaxFlowCount = 2048;
  static constexpr Duration kUpdateInterval = 500ms;

  LayerAdmission(ForwarderContext& context, Face& face)
      : context_(context), face_(face), budget_(context, face) {}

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
  /// Records that a phone lacks a base layer that is nearly due. Collisions at a phone cause no
  /// queueing delay, so this is the only sign of them.
  void record_late_receiver(LinkAddress phone);
  void add_report(LinkAddress neighbor, const AirtimeReport& report) {
    budget_.add_report(neighbor, report);
  }
  /// Recomputes the ceilings, and returns the report for the neighbours. It runs once every
  /// kUpdateInterval.
  AirtimeReport update_ceilings(bool has_transfer_backlog);

  /// Returns the channel time of delivering one full frame by unicast, retries included.
  double get_unicast_frame_seconds() const;
  double get_viewer_count(FlowKey key) const;
  double get_phone_viewer_count() const;
  /// See ChannelBudget.
  bool are_enhancements_paused() const { return are_enhancements_paused_; }
  bool is_overloaded() const { return budget_.is_overloaded(); }
  double get_transfer_share() const {
    return context_.options.use_transfer_pacing ? budget_.get_transfer_share() : 1;
  }

 private:
  static constexpr Duration kMinRaiseDelay = 2s;

  /// A quantity for each segment duration, averaged over the last few.
  class SegmentRate {
   public:
    void add_amount(double amount) { amounts_[0] += static_cast<float>(amount); }
    void advance_interval();
    double get_rate(unsigned max_segment_count = 4) const;

   private:
    std::array<float, 17> amounts_{};
    unsigned interval_count_ = 0;
  };
  /// The highest layer count of about the last segment duration.
  class RecentMaximum {
   public:
    void add_sample(unsigned layer_count, TimePoint now);
    unsigned get_value() const { return value_; }

   private:
    unsigned value_ = kMaxLayerCount;
    /// By layer, when a sample last included it.
    std::array<TimePoint, kMaxLayerCount> seen_at_{};
  };
  struct Flow {
    StreamPtr stream;
    bool is_for_pole = false;
    LayerBids bids{};
    TimePoint created_at;
    /// By requesting pole, with one item for all the phones.
    BidTable requester_bids;
    SegmentRate viewers;
    SegmentRate frame_seconds;
    RecentMaximum available_layer_count;
    unsigned ceiling = 1;
    /// How many layers both this hop and the path upstream last offered.
    unsigned supplied_layer_count = 1;
    TimePoint last_request_at;
    RecentMaximum requested_layer_count;
    TimePoint raised_at;
    TimePoint next_raise_at;
    TimePoint next_drop_at;
    /// Grows with each drop, so that a layer that does not fit is tried ever more rarely.
    Duration raise_delay = kMinRaiseDelay;
    /// The consecutive updates in which the top layer was not paid for.
    unsigned excess_count = 0;
  };

  /// Returns the share of the channel that the lowest `layer_count` layers of `flow` take.
  double get_airtime(const Flow& flow, unsigned layer_count) const;
  /// Returns the channel time of all the copies of one frame.
  double get_frame_seconds(const Flow& flow) const;
  unsigned get_used_layer_count(const Flow& flow) const;
  /// Returns how many layers pay the keep price: those in use, and those just offered.
  unsigned get_established_layer_count(const Flow& flow) const;
  unsigned get_upstream_ceiling(const Flow& flow) const;
  /// Returns what is left of the bid for the top one of `layer_count` layers, once this hop is
  /// paid.
  double get_surplus(const Flow& flow, unsigned layer_count,
                     unsigned established_layer_count) const;
  void forward_bids(FlowKey key, const Flow& flow);
  void adjust_ceilings(std::vector<Flow*> flows);
  void lower_ceiling(Flow& flow);
  /// `moved_layer_count` is how many layers the flow had on another link.
  void raise_ceiling(Flow& flow, unsigned moved_layer_count);

  ForwarderContext& context_;
  Face& face_;
  ChannelBudget budget_;
  std::map<FlowKey, Flow> flows_;
  SegmentRate base_seconds_;
  double viewer_count_ = 0;
  Lateness lateness_;
  std::vector<LinkAddress> late_receivers_;
  bool are_enhancements_paused_ = false;
};

}  // namespace ridgecast
