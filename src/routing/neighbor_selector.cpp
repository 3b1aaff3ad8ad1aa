#include "routing/neighbor_selector.hpp"

#include <cmath>
#include <utility>

#include "link/site_limits.hpp"
#include "routing/hello.hpp"

namespace ridgecast::routing {
namespace {

/// Orders link addresses alike on all nodes, and independently of how they were assigned.
std::uint64_t compute_hub_key(Neighbor neighbor) {
  const std::uint64_t key = static_cast<std::uint64_t>(neighbor.address) * 0x9e3779b97f4a7c15;
  return (key ^ key >> 31) * 0xbf58476d1ce4e5b9;
}

}  // namespace

NeighborSelector::NeighborSelector(Environment& environment, MessageLink& link,
                                   NeighborTable& neighbors, const RouteTable& routes,
                                   Authenticator& authenticator, ControlBudget& budget)
    : environment_(environment),
      link_(link),
      neighbors_(neighbors),
      routes_(routes),
      authenticator_(authenticator),
      budget_(budget),
      usages_(link.get_face_count()),
      maintenance_timer_(environment.scheduler, [this] { update_estimates(); }) {
  neighbors.add_observer([this](AdjacencyEvent /*event*/, const Adjacency& adjacency) {
    strangers_.erase(adjacency.neighbor);
    update_contender_count(adjacency.neighbor.face);
  });
  maintenance_timer_.start_after(kTuning.maintenance_interval);
}

void NeighborSelector::on_unauthenticated_message(Neighbor sender, bool is_pole, ByteSpan records) {
  const TimePoint now = environment_.now();
  if (!neighbors_.find_adjacency(sender)) record_stranger(sender);
  if (authenticator_.has_begun_handshake(sender)) {
    authenticator_.start_handshake(sender);
    return;
  }
  if (!budget_.has_room(sender.face, ControlClass::discovery)) return;
  // One handshake at a time, so that a site that starts at once slows down with its channel.
  if (now < handshake_deadline_ && strangers_.contains(chosen_stranger_)) return;
  const std::size_t rank = compute_hub_rank(sender);
  // Further neighbours only improve paths, so they wait for all other control traffic.
  const bool is_preferred = 2 * rank < kTuning.preferred_neighbor_count ||
                            (rank < kTuning.preferred_neighbor_count &&
                             budget_.has_room(sender.face, ControlClass::background));
  const bool is_needed = is_preferred || !is_pole || !routes_.is_pole() || is_shortcut(records);
  if (!is_needed || !authenticator_.start_handshake(sender)) return;
  chosen_stranger_ = sender;
  handshake_deadline_ = now + kTuning.round_trip_timeout;
}

void NeighborSelector::record_stranger(Neighbor neighbor) {
  if (strangers_.size() >= kMaxNearbyNodeCount && !strangers_.contains(neighbor)) {
    strangers_.erase(
        std::ranges::min_element(strangers_, {}, [](const auto& entry) { return entry.second; }));
  }
  if (strangers_.insert_or_assign(neighbor, environment_.now()).second)
    update_contender_count(neighbor.face);
}

bool NeighborSelector::is_table_complete() const {
  return environment_.now() >= table_grew_at_ + kTuning.route_settling_time;
}

bool NeighborSelector::is_shortcut(ByteSpan records) const {
  std::optional<ByteReader> header = find_record(records, RecordType::hello_header);
  if (!header || !is_table_complete()) return false;
  const Route* route = routes_.find_route(read_hello_header(*header).sender);
  // Unlike the cost, the feasibility distance has no penalties for recent outages.
  return !route || !route->next_hop ||
         route->distance.cost > 3 * route->next_hop->estimator.get_nominal_cost();
}

void NeighborSelector::update_contender_count(FaceId face) {
  const double stranger_count = static_cast<double>(std::ranges::count_if(
      strangers_, [&](const auto& entry) { return entry.first.face == face; }));
  const auto adjacency_count = static_cast<double>(neighbors_.count_adjacencies(face));
  const double node_count =
      link_.get_properties(face).is_point_to_point ? 0 : adjacency_count + stranger_count;
  const double area_ratio = std::pow(kTuning.interference_range_ratio, 2);
  double other_count = node_count * area_ratio;
  // The site's size is also what bounds the effect of forged addresses.
  if (has_known_site_size_)
    other_count = std::min(other_count, static_cast<double>(routes_.get_routes().size()));
  // Publishers are far fewer than poles, so few nodes send what one of them does.
  budget_.set_contender_count(
      face, 1 + (routes_.is_pole() ? other_count : std::min(node_count, other_count)));
  const ChannelUsage& usage = usages_[face];
  const bool is_measured = usage.busy_ratio > 0 && usage.transmit_ratio > 0;
  const double count = is_measured ? usage.busy_ratio / usage.transmit_ratio : other_count;
  link_.set_contenders(face, {other_count, std::min(count, other_count)});
}

void NeighborSelector::record_channel_usage(FaceId face) {
  if (!link_.get_properties(face).is_backbone) return;
  const ChannelState& channel = link_.get_channel(face);
  double transmit_ratio = channel.transmit_ratio;
  double sender_count = 1;
  for (const auto& [neighbor, adjacency] : neighbors_.get_adjacencies()) {
    if (neighbor.face != face || !adjacency.is_reachable()) continue;
    transmit_ratio += adjacency.transmit_ratio;
    ++sender_count;
  }
  ChannelUsage& usage = usages_[face];
  usage.busy_ratio = kTuning.sample_decay * usage.busy_ratio + channel.busy_ratio;
  usage.transmit_ratio =
      kTuning.sample_decay * usage.transmit_ratio + transmit_ratio / sender_count;
}

std::size_t NeighborSelector::compute_hub_rank(Neighbor stranger) const {
  const std::uint64_t key = compute_hub_key(stranger);
  const auto precedes = [&](const auto& entry) {
    return entry.first.face == stranger.face && compute_hub_key(entry.first) < key;
  };
  return std::ranges::count_if(strangers_, precedes) +
         std::ranges::count_if(neighbors_.get_adjacencies(), precedes);
}

void NeighborSelector::update_estimates() {
  std::erase_if(strangers_, [&](const auto& entry) {
    return environment_.now() > entry.second + kTuning.neighbor_timeout;
  });
  const std::size_t route_count = routes_.get_routes().size();
  if (std::exchange(route_count_, route_count) < route_count) table_grew_at_ = environment_.now();
  has_known_site_size_ |= is_table_complete();
  for (std::size_t face = 0; face < link_.get_face_count(); ++face) {
    record_channel_usage(face);
    update_contender_count(face);
  }
  maintenance_timer_.start_after(kTuning.maintenance_interval);
}

}  // namespace ridgecast::routing
