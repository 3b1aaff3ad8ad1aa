#pragma once

#include "forwarder/channel_budget.hpp"
#include "forwarder/segment_statistics.hpp"

namespace ridgecast {

/// One stream as one face sends it, and its ceiling. A layer passes if the receivers' bid covers
/// the price of its airtime.
class Flow {
 public:
  Flow(ForwarderContext& context, ChannelBudget& budget, StreamPtr stream, bool is_for_pole);

  /// `requester` has the address kBroadcastAddress for a phone.
  void record_request(Neighbor requester, const BlockRequest& request);
  /// Counts one copy of a segment whose frames each take `frame_seconds`.
  void record_copy(double frame_seconds, unsigned available_layer_count);
  void advance_interval();
  /// Sets the ceiling of a new flow, which had `moved_layer_count` layers on another link.
  void set_first_ceiling(unsigned moved_layer_count);
  /// Each of these two runs once in each interval.
  void drop_unpaid_layer();
  void add_paid_layers();

  unsigned get_ceiling() const { return ceiling_; }
  bool is_active() const;
  bool has_expired() const;
  double get_phone_count() const { return phones_.get_rate(); }
  double get_viewer_count() const { return bids_[0]; }
  /// Returns the share of the channel that the layers in use take.
  double get_used_airtime() const { return get_airtime(get_used_layer_count()); }
  /// Returns the bid for each unit of airtime of the top layer in use.
  double get_value() const { return bids_[get_used_layer_count() - 1] / get_used_airtime(); }
  /// Returns the price that the first layer above the ceiling would pay.
  double get_refused_price() const;
  /// Returns what is left of the bids once this hop is paid, times `factor`.
  LayerBids compute_upstream_bids(double factor) const;

 private:
  /// Returns the channel time of all the copies of one frame.
  double get_frame_seconds() const;
  double get_airtime(unsigned layer_count) const;
  double get_charged_airtime(unsigned layer_count) const;
  unsigned get_used_layer_count() const;
  /// Returns how many layers pay the keep price: those in use, and those just offered.
  unsigned get_established_layer_count() const;
  /// Returns the bid for the top one of `layer_count` layers, less its price.
  double compute_surplus(unsigned layer_count, unsigned established_layer_count) const;
  void offer_layers(unsigned moved_layer_count);

  ForwarderContext& context_;
  ChannelBudget& budget_;
  StreamPtr stream_;
  bool is_for_pole_;
  TimePoint created_at_;
  TimePoint last_request_at_;

  /// By requesting pole, with one item for all the phones; `bids_` is their sum.
  BidTable requester_bids_;
  LayerBids bids_{};
  SegmentRate phones_;
  SegmentRate frame_seconds_;
  RecentLayerCount requested_layer_count_;
  RecentLayerCount available_layer_count_;

  unsigned ceiling_ = 1;
  /// How many layers both this hop and the path upstream last offered.
  unsigned supplied_layer_count_ = 1;
  TimePoint raised_at_;
  TimePoint next_raise_at_;
  TimePoint next_drop_at_;
  /// Grows with each drop, so that a layer that does not fit is tried ever more rarely.
  Duration raise_delay_;
  /// The consecutive intervals in which the top layer was not paid for.
  unsigned unpaid_count_ = 0;
};

}  // namespace ridgecast
