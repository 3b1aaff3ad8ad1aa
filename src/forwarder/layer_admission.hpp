#pragma once

#include <map>

#include "forwarder/channel_budget.hpp"

namespace ridgecast {

/// One stream as one face sends it: to one backbone neighbour, or to all phones together.
struct FlowKey {
  StreamId stream{};
  /// kBroadcastAddress stands for the phones.
  LinkAddress receiver{};
  /// Copies for phones that joined after a live segment was broadcast.
  bool is_catch_up = false;

  auto operator<=>(const FlowKey&) const = default;
};

/// Sets a ceiling for each flow of one face. It values each layer by the flow's viewers for each
/// unit of airtime, and admits the layers whose value reaches the channel's thresholds.
class LayerAdmission {
 public:
  static constexpr std::size_t kMaxFlowCount = 2048;
  static constexpr Duration kUpdateInterval = 500ms;

  LayerAdmission(ForwarderContext& context, Face& face)
      : context_(context), face_(face), budget_(context, face) {}

  /// Counts one segment request, and returns its ceiling.
  unsigned admit_request(FlowKey key, const StreamPtr& stream, const BlockRequest& request);
  /// Counts one copy of a segment whose frames each take `frame_seconds`, and of which the path
  /// upstream supplies `available_layer_count` layers.
  void record_copy(FlowKey key, double frame_seconds, unsigned available_layer_count);
  void record_queue_delay(unsigned layer, Duration delay);
  /// Records that a phone lacks a base layer that is nearly due. Collisions at a phone cause no
  /// queueing delay, so this is the only sign of them.
  void record_late_receiver(LinkAddress phone);
  void add_report(LinkAddress neighbor, AirtimeReport report) {
    budget_.add_report(neighbor, std::move(report));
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
  struct Flow {
    StreamPtr stream;
    /// A fixed random factor in the value, so that equal flows do not all change together.
    double tie_breaker = 1;
    SegmentRate viewers;
    SegmentRate frame_seconds;
    unsigned available_layer_count = kMaxLayerCount;
    unsigned ceiling = 1;
    TimePoint last_request_at;
    /// The most layers that a receiver has recently asked for.
    unsigned requested_layer_count = kMaxLayerCount;
    TimePoint requested_until;
    TimePoint raised_at;
    TimePoint next_raise_at;
    /// Grows with each drop, so that a layer that does not fit is tried ever more rarely.
    Duration raise_delay = kMinRaiseDelay;
    /// The consecutive updates in which the top layer was below its threshold.
    unsigned excess_count = 0;
  };

  /// Returns the share of the channel that the lowest `layer_count` layers of `flow` take.
  double get_airtime(const Flow& flow, unsigned layer_count) const;
  ValueLevel get_level(const Flow& flow, unsigned layer_count, bool is_incumbent) const;
  unsigned get_used_layer_count(const Flow& flow) const;
  void add_demand(const Flow& flow, AirtimeReport& report) const;
  void adjust_ceiling(Flow& flow);
  void set_first_ceiling(Flow& flow, unsigned established_layer_count);
  bool can_keep(const Flow& flow, unsigned layer_count) const;
  bool can_add(const Flow& flow, unsigned layer_count) const;

  ForwarderContext& context_;
  Face& face_;
  ChannelBudget budget_;
  std::map<FlowKey, Flow> flows_;
  Lateness lateness_;
  std::vector<LinkAddress> late_receivers_;
  Thresholds thresholds_;
  double admitted_airtime_ = 0;
  bool are_enhancements_paused_ = false;
};

}  // namespace ridgecast
