#pragma once

#include <cmath>

#include "content/stream.hpp"
#include "forwarder/tuning.hpp"
#include "link/channel_state.hpp"

namespace ridgecast {

using LayerValues = std::array<double, kMaxLayerCount>;

/// One stream that a face sends to a pole, to a browser, or to the phones that share its broadcast.
struct Demand {
  /// By layer, the frames a second of one copy; 0 for a layer that the stream lacks.
  LayerValues frame_rates{};
  /// By layer, what the receivers offer, in viewers.
  LayerValues bids{};
  /// How many frames each frame of the stream takes by unicast, and by broadcast if that can serve.
  double unicast_copy_count = 1;
  std::optional<double> broadcast_copy_count;
  /// By layer, the part of a unicast copy that is this flow's; see share_transmissions().
  LayerValues copy_shares{1, 1, 1, 1};
  /// How many layers the path upstream supplies. Higher ones take no airtime here.
  unsigned supplied_layer_count = kMaxLayerCount;
  /// How many it would probably supply if they were granted.
  unsigned expected_layer_count = kMaxLayerCount;
  /// How many layers are being sent, and how.
  unsigned used_layer_count = 1;
  bool is_broadcast = false;
  /// The flow's viewers are used to its layers, so a change would be visible.
  bool is_settled = false;
  /// How many layers have been granted and are being sent, or are expected from upstream.
  unsigned offered_layer_count = 1;
  /// The range within which the price may move the ceiling.
  unsigned min_ceiling = 1;
  unsigned max_ceiling = kMaxLayerCount;
};

struct Grant {
  unsigned ceiling = 1;
  bool is_broadcast = false;
  /// By layer, the part of the bid that this hop takes; above the bid if the layer does not fit.
  LayerValues charges{};
};

struct Allocation {
  std::vector<Grant> grants;  ///< One for each demand.
  /// The share of the channel for the enhancement layers of custody and downloads.
  double transfer_share = 1;
  /// The share for those that are marked as a hand-over.
  double handover_share = 1;
  /// The channel is below its target load, so urgent transfers may exceed `transfer_share`.
  bool has_idle_airtime = false;
  /// The unicast frames a second that the base layers leave. New viewers are refused beyond it.
  double spare_frame_rate = HUGE_VAL;
  /// Pauses are frequent enough to drop unpaid layers at once.
  bool is_paused = false;
  AirtimeReport report;
};

/// Divides one face's airtime. Base layers come first and are free. An enhancement layer passes if
/// the driver's queue has room for it and its bid covers the price of its airtime.
class AirtimeController {
 public:
  static Allocation compute_allocation(const ChannelState& channel, std::span<const Demand> demands,
                                       const Tuning& tuning);

 private:
  /// Frames a second by unicast (index 0) and by broadcast.
  using FrameRates = std::array<double, 2>;
  struct Plan {
    std::vector<Grant> grants;
    FrameRates base_rates{};
    FrameRates rates{};
    double value = 0;
  };

  AirtimeController(const ChannelState& channel, std::span<const Demand> demands,
                    const Tuning& tuning)
      : channel_(channel), demands_(demands), tuning_(tuning) {}

  Allocation allocate_airtime();
  /// Returns the demands that take less airtime by broadcast, from the largest saving down.
  std::vector<std::size_t> list_broadcast_candidates() const;
  void set_prices(AirtimeReport& report);
  /// Returns the highest busy ratio among the radios that this face's transmissions delay. Where
  /// they are beyond the neighbours, it spreads through the reports and falls with each hop.
  double estimate_peak_busy_ratio() const;
  Plan plan_layers(std::span<const std::size_t> broadcast_indices) const;
  double compute_transfer_share(const AirtimeReport& report) const;
  /// Returns the factor, from 0.01 to 1, by which heavy base layers and pauses shrink both shares.
  double compute_slack_factor(const AirtimeReport& report) const;
  /// Returns the paused share of the time that counts as load. In a fast mesh, none counts while
  /// all nearby channels have idle time: the long path of any new branch causes pauses too.
  double compute_pause_ratio() const;
  double compute_pause_load() const;
  bool is_paused() const { return pause_ratio_ > tuning_.max_pause_ratio; }
  /// Returns true in a dense mesh in which one more layer adds little load: its links are fast, and
  /// most senders that would relay the layer are out of interference range.
  bool is_fast_mesh() const;
  double compute_airtime(const FrameRates& rates) const;
  double compute_utilization(const FrameRates& rates, bool is_broadcast) const;
  /// Returns the utilization up to which `layer` of `demand` may fill its queue.
  double compute_max_utilization(const Demand& demand, unsigned layer, bool is_broadcast) const;
  double compute_price(const FrameRates& rates) const;
  /// Returns the charge for a layer at a price of 1.
  double compute_unit_charge(const Demand& demand, unsigned layer, bool is_broadcast) const;
  /// Returns the multiple of the price that a layer pays. It is the loop's hysteresis.
  double compute_price_factor(const Demand& demand, unsigned layer) const;
  double get_raise_margin(const Demand& demand) const {
    return demand.is_settled ? tuning_.raise_margin : 0;
  }

  const ChannelState& channel_;
  std::span<const Demand> demands_;
  const Tuning& tuning_;
  double sender_count_ =
      std::min(1 + static_cast<double>(channel_.neighbor_count), tuning_.max_sender_count);
  double pause_ratio_ = compute_pause_ratio();
  double transfer_airtime_ = channel_.unicast.transfer_rate * channel_.unicast.frame_seconds;
  /// The measured airtime that the allocation replaces.
  double replaced_airtime_ = 0;
  /// The airtime of the layers in use, the channel's load with them, and the price at that load.
  double used_airtime_ = 0;
  double load_ = 0;
  double price_ = 0;
  /// The multiples of the price that a layer in use pays, and a new one because of others' load.
  double keep_factor_ = 1;
  double foreign_factor_ = 1;
};

}  // namespace ridgecast
