#pragma once

#include "forwarder/channel_load.hpp"
#include "forwarder/context.hpp"
#include "forwarder/price_curve.hpp"
#include "forwarder/transfer_share.hpp"

namespace ridgecast {

/// Shares one face's channel with the neighbours. Each node prices the load that it hears, and a
/// sender pays the mean of its own and its neighbours' prices. So demand is limited over two hops,
/// hidden terminals included.
class ChannelBudget {
 public:
  ChannelBudget(ForwarderContext& context, Face& face)
      : context_(context), face_(face), load_(face), transfer_share_(face, context.config.role) {}

  void add_report(LinkAddress neighbor, const AirtimeReport& report);
  /// Takes this node's load from `report`, and fills in its price.
  void update_budget(AirtimeReport& report, Lateness lateness);

  /// Returns the channel time of delivering one full frame by unicast, retries included.
  double get_unicast_frame_seconds() const;
  /// Returns the bid that a layer needs for each unit of airtime to be kept.
  double get_keep_price() const;
  /// Returns the same for adding a layer that takes `airtime`, at the load that it would cause.
  double get_add_price(double airtime) const;
  /// Sets the highest price that a refused layer would pay. A large layer never raises the load, so
  /// much less valuable ones would otherwise keep the airtime that it needs.
  void set_refused_price(double price) { refused_price_ = price; }
  /// Records a change of this face's airtime that the reports and the busy time do not show yet.
  void record_change(double airtime) { planned_load_ += get_load_change(airtime); }
  /// Returns true if the price is so high that layers of average value must go.
  bool is_overloaded() const { return is_overloaded_; }
  /// Returns the viewers of this face's and the neighbours' flows.
  double get_viewer_count() const { return viewer_count_; }
  std::ptrdiff_t get_neighbor_count() const { return std::ssize(reports_); }
  /// Returns the share of the channel for the enhancement layers of this node's transfers.
  double get_transfer_share() const { return transfer_share_.get_share(); }

 private:
  struct ReceivedReport : AirtimeReport {
    TimePoint received_at;
  };

  PriceCurve get_curve() const { return {face_.get_properties(), reports_.size()}; }
  double get_load_change(double airtime) const;
  void erase_expired_reports();
  PlaybackLoad sum_loads(PlaybackLoad own_load) const;
  double average_prices(double own_price) const;
  void update_growth_surcharge(double viewer_count);
  std::size_t count_transfer_backlogs() const;

  ForwarderContext& context_;
  Face& face_;
  boost::container::flat_map<LinkAddress, ReceivedReport> reports_;
  ChannelLoad load_;
  double smoothed_load_ = 0;
  double planned_load_ = 0;
  double viewer_count_ = 0;
  double earlier_viewer_count_ = 0;
  double price_ = 0;
  double refused_price_ = 0;
  double growth_surcharge_ = 0;
  bool is_overloaded_ = false;
  TimePoint first_add_at_;
  TransferShare transfer_share_;
};

}  // namespace ridgecast
