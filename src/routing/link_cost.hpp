#pragma once

#include "link/channel_state.hpp"
#include "link/link_device.hpp"
#include "routing/flap_damper.hpp"

namespace ridgecast::routing {

/// Microseconds of airtime to deliver one full frame, retries included.
using Cost = std::uint32_t;
inline constexpr Cost kInfiniteCost = 1U << 30;

constexpr Cost add_costs(Cost left, Cost right) { return std::min(left + right, kInfiniteCost); }

inline Cost read_cost(ByteReader& reader) {
  return std::min<std::uint64_t>(reader.read_var_number(), kInfiniteCost);
}

/// Estimates one link's loss and cost. Loss in the usual range (drift, and collisions under load)
/// leaves the cost at its nominal value, so that routes do not follow their own traffic.
class LinkCostEstimator {
 public:
  explicit LinkCostEstimator(const LinkProperties& properties);

  /// Records one received broadcast that followed `missed_count` lost ones.
  void record_broadcast(std::uint64_t missed_count);
  /// Records the driver's cumulative unicast counters for the neighbour.
  void record_unicasts(const LinkStatistics::Station& station);
  /// Takes this node's channel and the neighbour's. Call it several times a second. It can raise
  /// the cost at once.
  void record_channel(const ChannelState& channel, double peer_busy_ratio, TimePoint now);
  /// Takes the neighbour's latest compute_load_factor().
  void set_reported_load_factor(double factor);
  /// Records that the neighbour did not answer requests or probes.
  void record_outage() { damper_.record_outage(); }
  /// Ages the samples and recomputes the cost. Call it once a second.
  void update_cost();

  /// Returns the time within which the neighbour answers, on a channel that is not congested.
  Duration get_reply_timeout() const;
  double get_loss_ratio() const;
  std::uint64_t get_received_count() const { return received_count_; }
  std::uint64_t get_missed_count() const { return missed_count_; }
  /// Returns true if the measured loss is in the range that drift and collisions explain.
  bool has_ordinary_loss() const;
  /// Returns true while loss has raised the cost.
  bool has_heavy_loss() const;
  /// As has_heavy_loss(), unless this node's own unicasts show that only the reverse direction has
  /// it.
  bool has_heavy_send_loss() const { return has_heavy_loss() && !is_sending_reliably_; }
  /// Returns the cost of this link with ordinary loss and no outages.
  Cost get_nominal_cost() const { return nominal_cost_; }
  Cost get_cost() const;
  /// Returns a lower bound on the cost that this link would have with heavy loss.
  Cost get_min_lossy_cost() const;

  /// Returns the cost weighted by the current loss and the sender's load. It changes continuously,
  /// so it only ranks next hops that are already loop-free.
  Cost get_loaded_cost() const { return loaded_cost_; }

  /// Returns the weight of the neighbour's load in get_loaded_cost().
  double get_load_factor() const { return load_factor_; }

  /// Returns a value above 1 while repeated outages or heavy loss multiply the costs.
  unsigned get_penalty_factor() const;

 private:
  double frame_airtime_us_;
  double transmission_count_;
  FlapDamper damper_;
  Cost nominal_cost_ = get_cost();
  Cost loaded_cost_ = nominal_cost_;
  double load_factor_ = 1;
  std::optional<double> reported_load_factor_;
  double busy_ratio_ = 0;
  double latest_busy_ratio_ = 0;
  double saturated_busy_ratio_ = kTuning.saturated_busy_ratio;
  std::optional<TimePoint> unsaturated_at_;
  bool is_overloaded_ = false;
  double sample_weight_;
  double loss_weight_;
  /// The totals of record_broadcast().
  std::uint64_t received_count_ = 0;
  std::uint64_t missed_count_ = 0;
  bool is_sending_reliably_ = false;
  double attempt_weight_ = 0;
  double failure_weight_ = 0;
  std::optional<LinkStatistics::Station> previous_station_;
};

}  // namespace ridgecast::routing
