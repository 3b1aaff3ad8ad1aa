#include "cell/cell_balancer.hpp"

#include <cmath>

#include "cell/tuning.hpp"
#include "link/site_limits.hpp"

namespace ridgecast::cell {
namespace {

/// The weight of a neighbour to which no phone has moved, beside one to which many have.
constexpr double kUnknownOverlap = 0.1;

double select_load(CellLoad load, bool is_playing) {
  return is_playing ? load.current : load.potential;
}

bool is_full(CellLoad load) { return load.get_min_current() + kTuning.load_margin > kTuning.start_load; }

}  // namespace

void CellBalancer::record_report(const CellReport& report, std::size_t departure_count,
                                 TimePoint now) {
  std::erase_if(neighbors_,
                [&](const auto& item) { return now >= item.second.expiry + kTuning.memory_time; });
  const LinkAddress address = report.access_point.address;
  if (neighbors_.size() >= kMaxNearbyNodeCount && !neighbors_.contains(address)) return;
  if (departure_count > 0 || !neighbors_.contains(address)) return_count_ = 0;
  NeighborCell& neighbor = neighbors_[address];
  neighbor = {report.access_point, report.load, now + kTuning.report_timeout,
              std::clamp(neighbor.overlap + kUnknownOverlap * static_cast<double>(departure_count),
                         kUnknownOverlap, 1.0),
              std::clamp(report.load.potential - report.shared_load, 0.0, 1.0)};
  neighbor.is_exposed = std::ranges::any_of(neighbors_, [&](const auto& item) {
    const auto& [other_address, other] = item;
    return other_address != address && now < other.expiry && other.overlap > kUnknownOverlap &&
           other.access_point.channel_id == report.access_point.channel_id &&
           other.busy_ratio > kTuning.spreading_load;
  });
  neighbor.is_exposed |= report.access_point.channel_id == own_channel_id_;
}

bool CellBalancer::has_overlapping_neighbor() const {
  return std::ranges::any_of(
      neighbors_, [](const auto& item) { return item.second.overlap > kUnknownOverlap; });
}

bool CellBalancer::is_load_needed(CellLoad load, TimePoint now) const {
  const double min_load = kTuning.spreading_load;
  return load.potential > min_load || std::ranges::any_of(neighbors_, [&](const auto& item) {
           return now < item.second.expiry && item.second.load.potential > min_load;
         });
}

bool CellBalancer::has_neighbor_with_capacity(TimePoint now) const {
  return std::ranges::any_of(neighbors_, [&](const auto& item) {
    return now < item.second.expiry && item.second.overlap > kUnknownOverlap &&
           item.second.load.get_min_potential() < kTuning.start_load - kTuning.load_margin;
  });
}

bool CellBalancer::has_neighbor_on_channel(std::uint16_t channel_id) const {
  return std::ranges::any_of(neighbors_, [&](const auto& item) {
    return item.second.access_point.channel_id == channel_id;
  });
}

double CellBalancer::compute_shared_load(std::uint16_t channel_id, double starvation,
                                         TimePoint now) const {
  double busy_ratio = 0;
  for (const auto& [address, neighbor] : neighbors_) {
    if (now < neighbor.expiry && neighbor.access_point.channel_id == channel_id)
      busy_ratio += neighbor.busy_ratio;
  }
  // As in pure ALOHA, a hidden pole costs twice its airtime, and its phones and retries add half of
  // that.
  return 3 * busy_ratio * starvation;
}

Move CellBalancer::choose_move(CellLoad load, MoveSubject phone, Random& random,
                               TimePoint now) const {
  Move move = choose_departure(load, phone, random, now);
  const auto previous =
      phone.previous_pole ? neighbors_.find(*phone.previous_pole) : neighbors_.end();
  const double min_load = std::clamp(load.potential, kTuning.spreading_load, kTuning.steering_load);
  move.is_renewal = move.candidates.empty() && !move.is_forced && previous != neighbors_.end() &&
                    now < previous->second.expiry && previous->second.load.potential > min_load &&
                    random.draw_fraction() < kTuning.renewal_probability;
  return move;
}

Move CellBalancer::choose_departure(CellLoad load, MoveSubject phone, Random& random,
                                    TimePoint now) const {
  const bool is_playing = phone.is_playing;
  const double own_load = select_load(load, is_playing);
  if (own_load <= kTuning.spreading_load) return {};
  // The remaining moves find the phones that do have another pole.
  if (is_isolated() && random.draw_fraction() * static_cast<double>(return_count_) > 1) return {};

  struct Candidate {
    double rank;
    double excess;
    AccessPointId access_point;
  };
  std::vector<Candidate> candidates;
  double overlap_sum = 0;
  for (const auto& [address, neighbor] : neighbors_) {
    if (now >= neighbor.expiry) continue;
    overlap_sum += neighbor.overlap;
    const double neighbor_load =
        std::max(select_load(neighbor.load, is_playing) / phone.airtime_ratio,
                 neighbor.is_exposed ? kTuning.exposed_load : 0);
    const double margin = kTuning.request_margin_ratio * neighbor_load + kTuning.request_margin;
    const double excess = own_load - std::max(neighbor_load + margin, kTuning.spreading_load);
    // The lowest exponential variates are a weighted sample without replacement.
    if (excess > 0 && !is_full(neighbor.load)) {
      candidates.push_back({-std::log(1 - random.draw_fraction()) / (neighbor.overlap * excess),
                            excess, neighbor.access_point});
    }
  }
  if (candidates.empty()) return {};

  std::ranges::sort(candidates, {}, &Candidate::rank);
  candidates.resize(std::min(candidates.size(), kMaxMoveCandidates));
  const double forced_excess =
      phone.may_disassociate ? compute_excess(load, phone, kTuning.disassociation_load, now) : 0;
  // Unless its way back is known, a phone may hear none of the neighbours, or only a full one.
  const double forced_gain = phone.previous_pole
                                 ? kTuning.return_gain
                                 : kTuning.disassociation_gain * std::min(1.0, overlap_sum);
  const double variate = phone.is_move_planned ? 0 : random.draw_fraction();
  Move move{.is_forced = variate < forced_gain * forced_excess / own_load};
  if (!move.is_forced && !phone.is_request_due) return {};
  const double threshold =
      move.is_forced ? 0 : random.draw_fraction() * own_load / kTuning.request_gain;
  for (const Candidate& candidate : candidates) {
    if (candidate.excess > threshold) move.candidates.push_back(candidate.access_point);
  }
  return move;
}

double CellBalancer::compute_excess(CellLoad load, MoveSubject phone, double min_load,
                                    TimePoint now) const {
  const bool is_playing = phone.is_playing;
  const auto previous =
      phone.previous_pole ? neighbors_.find(*phone.previous_pole) : neighbors_.end();
  const bool is_known = previous != neighbors_.end() && now < previous->second.expiry;
  double overlap_sum = 0;
  double full_overlap_sum = 0;
  double weighted_load = 0;
  double weighted_current_load = 0;
  for (const auto& [address, neighbor] : neighbors_) {
    if (now >= neighbor.expiry || (is_known && address != phone.previous_pole)) continue;
    overlap_sum += neighbor.overlap;
    if (is_full(neighbor.load)) full_overlap_sum += neighbor.overlap;
    weighted_current_load += neighbor.overlap * neighbor.load.get_min_current();
    weighted_load += neighbor.overlap * select_load(neighbor.load, is_playing);
  }
  if (overlap_sum == 0) return 0;
  if (min_load > 0 && weighted_current_load / overlap_sum > kTuning.start_load) return 0;
  // Above its capacity, this pole would shed a viewer instead.
  if (min_load > 0 && is_playing && load.get_min_current() <= kTuning.start_load &&
      full_overlap_sum > kTuning.max_full_pole_probability * overlap_sum)
    return 0;
  return select_load(load, is_playing) -
         std::max(weighted_load / overlap_sum + kTuning.load_margin, min_load);
}

}  // namespace ridgecast::cell
