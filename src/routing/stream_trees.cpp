#include "base/knob.hpp"
#include "routing/stream_trees.hpp"

#include <boost/container/flat_set.hpp>
#include <cmath>

#include "link/site_limits.hpp"

namespace ridgecast::routing {
namespace {

constexpr std::uint8_t kListenerFlag = 0x80;

/// Returns the share of a link's cost that a listener adds to `sibling_count` others.
double compute_listener_share(unsigned sibling_count) {
  return std::lerp(kTuning.min_listener_share, 1.0, std::pow(1.0 + sibling_count, -2));
}

std::pair<NodeId, std::uint32_t> to_tree_key(StreamId stream, NodeId origin) {
  return {origin, static_cast<std::uint32_t>(stream)};
}

}  // namespace

StreamTrees::StreamTrees(Environment& environment, MessageLink& link, SecureLink& secure_link,
                         NeighborTable& neighbors, const RouteTable& table)
    : environment_(environment), link_(link), table_(table) {
  secure_link.set_handler(RecordType::tree_offers, std::bind_front(&StreamTrees::on_offers, this));
  neighbors.add_observer([this](AdjacencyEvent event, const Adjacency& adjacency) {
    if (event == AdjacencyEvent::removed || !adjacency.is_reachable())
      remove_offers(adjacency.neighbor);
  });
}

Neighbor StreamTrees::select_parent(StreamId stream, const Route& route,
                                    std::span<const Candidate> successors) {
  Tree* tree = find_or_create_tree(to_tree_key(stream, route.destination));
  if (!tree) return select_cheapest(route, successors).neighbor;
  const TimePoint now = environment_.now();
  if (now >= tree->carried_until) tree->parent.reset();
  tree->carried_until = now + kTuning.mark_lifetime;

  const std::vector<Option> options = list_options(*tree, successors);
  const Option* parent = find_parent(*tree, options);
  const Option& best = find_cheapest(options);
  if (!parent && KNOB(STICK, 0) > 0) {
    for (const Option& option : options) {
      if (option.adjacency->neighbor == tree->offered_parent && option.score < best.score + KNOB(STICK, 0) * best.link_cost) return *(tree->parent = option.adjacency->neighbor);
    }
  }
  if (parent && parent->adjacency->estimator.get_penalty_factor() <=
                    best.adjacency->estimator.get_penalty_factor()) {
    const double saving = parent->score - best.score;
    const double hysteresis =
        (is_listener_ ? kTuning.min_listener_share : kTuning.min_saved_link_count) *
        best.link_cost * estimate_relative_rate(tree->viewer_count);
    if (!confirm_change(*tree, saving > hysteresis)) return *tree->parent;
  }
  if (tree->parent) environment_.counters.increment("routing.parent_changes");
  tree->parent = best.adjacency->neighbor;
  tree->change_parent_at.reset();
  return *tree->parent;
}

std::optional<Neighbor> StreamTrees::find_current_parent(StreamId stream, NodeId origin) const {
  const auto tree = trees_.find(to_tree_key(stream, origin));
  if (tree == trees_.end() || environment_.now() >= tree->second.carried_until) return std::nullopt;
  return tree->second.parent;
}

bool StreamTrees::confirm_change(Tree& tree, bool has_saving) {
  if (!has_saving) {
    tree.change_parent_at.reset();
    return false;
  }
  if (!tree.change_parent_at) {
    tree.change_parent_at =
        environment_.now() + environment_.random.draw_duration(from_seconds(KNOB(CMIN, 1)), from_seconds(KNOB(CMAX, 6)));
  }
  return environment_.now() >= *tree.change_parent_at;
}

double StreamTrees::count_added_links(NodeId origin, std::optional<StreamId> stream) const {
  const Route* route = table_.find_route(origin);
  if (route == nullptr || route->next_hop == nullptr) return 1;
  const LinkCostEstimator& first_link = route->next_hop->estimator;
  double link_count = static_cast<double>(route->distance.cost) / first_link.get_nominal_cost();
  const auto tree = stream ? trees_.find(to_tree_key(*stream, origin)) : trees_.end();
  if (tree != trees_.end()) {
    for (const Option& option : list_options(tree->second, table_.list_successors(*route, {}))) {
      if (!option.has_offer) continue;
      // A query for the live edge marks its path too, but draws no video.
      const auto junction = std::ranges::find_if(
          option.path, [](const TreeHop& hop) { return hop.is_carried && hop.viewer_count > 0; });
      link_count = std::min(link_count, static_cast<double>(junction - option.path.begin()));
    }
  }
  return std::max(link_count, 1.0);
}

void StreamTrees::mark_carried(StreamId stream, NodeId origin) {
  if (Tree* tree = find_or_create_tree(to_tree_key(stream, origin))) {
    tree->carried_until = environment_.now() + kTuning.mark_lifetime;
  }
}

void StreamTrees::mark_watched(StreamId stream, NodeId origin) {
  if (Tree* tree = find_or_create_tree(to_tree_key(stream, origin))) {
    tree->watched_until = environment_.now() + kTuning.mark_lifetime;
  }
}

void StreamTrees::set_demand(StreamId stream, NodeId origin, double viewer_count,
                             unsigned layer_count) {
  if (Tree* tree = find_or_create_tree(to_tree_key(stream, origin))) {
    tree->viewer_count = viewer_count;
    tree->layer_count = layer_count;
  }
}

void StreamTrees::append_offers(Bytes& records) {
  remove_unused_trees();
  std::vector<std::pair<TreeKey, Offer>> offers;
  for (auto& [key, tree] : trees_) {
    if (const auto offer = compute_offer(key.first, tree)) offers.emplace_back(key, *offer);
  }

  // The nearest trees come first, and of those the ones with the most viewers.
  std::ranges::stable_sort(offers, {}, [](const auto& entry) {
    const TreePath& path = entry.second.path;
    return std::pair(std::ranges::count(path, false, &TreeHop::is_carried),
                     path.empty() ? -HUGE_VAL : -path.front().viewer_count);
  });
  Bytes value;
  ByteWriter writer(value);
  for (const auto& [key, offer] : offers) {
    if (records.size() + value.size() > kTuning.max_records_size) break;
    writer.write_integer(key.first);
    writer.write_integer(key.second);
    write_path(writer, offer.path);
    writer.write_integer(offer.parent);
    writer.write_var_number(offer.transit_penalty);
    writer.write_integer<std::uint8_t>((is_listener_ && (offer.path.empty() || offer.path.front().is_carried) ? kListenerFlag : 0) |
                                       count_listeners(trees_.at(key)));
  }
  append_record(records, RecordType::tree_offers, value);
}

StreamTrees::Tree* StreamTrees::find_or_create_tree(TreeKey key) {
  if (trees_.size() < kMaxFeedCount || trees_.contains(key)) return &trees_[key];
  environment_.counters.increment("drop.tree_table_full");
  return nullptr;
}

std::pair<StreamTrees::TreeKey, StreamTrees::Offer> StreamTrees::read_offer(ByteReader& reader) {
  const TreeKey key{reader.read_integer<NodeId>(), reader.read_integer<std::uint32_t>()};
  Offer offer{read_path(reader), reader.read_integer<ShortId>(), read_cost(reader)};
  const auto listeners = reader.read_integer<std::uint8_t>();
  offer.is_listener = (listeners & kListenerFlag) != 0;
  offer.listener_count = listeners & ~kListenerFlag;
  return {key, offer};
}

void StreamTrees::remove_offers(Neighbor sender) {
  for (auto& [key, tree] : trees_) tree.offers.erase(sender);
}

void StreamTrees::on_offers(const Adjacency& sender, ByteReader& value) {
  // The list is complete. An offer that outlived its branch would attract new ones.
  remove_offers(sender.neighbor);
  while (value.has_more()) {
    const auto [key, offer] = read_offer(value);
    if (!sender.is_pole() && key.first != sender.get_id())
      return environment_.counters.increment("drop.route_unauthorized");
    Tree* tree = value.is_valid() ? find_or_create_tree(key) : nullptr;
    if (tree) tree->offers[sender.neighbor] = offer;
  }
}

std::vector<StreamTrees::Option> StreamTrees::list_options(
    const Tree& tree, std::span<const Candidate> successors) const {
  std::vector<Option> options;
  options.reserve(successors.size());
  for (const Candidate& successor : successors) {
    const Adjacency& adjacency = *successor.adjacency;
    const auto found = tree.offers.find(adjacency.neighbor);
    const bool has_offer = found != tree.offers.end();
    Offer offer = has_offer ? found->second : Offer{};
    // A neighbour with no offer would join the tree at the origin.
    if (!has_offer && successor.cost > 0) {
      offer.path.push_back(
          {.receiver = to_short_id(adjacency.get_id()),
           .cost = static_cast<float>(successor.cost * adjacency.estimator.get_load_factor())});
    }
    const Cost link_cost = add_costs(adjacency.estimator.get_loaded_cost(), offer.transit_penalty);
    const bool is_counted = offer.listener_count > 0 && adjacency.neighbor == tree.parent &&
                            environment_.now() < tree.carried_until;
    const double share =
        is_listener_ ? compute_listener_share(offer.listener_count - (is_counted ? 1 : 0)) : 1;
    const TreeHop hop{.receiver = to_short_id(table_.get_local_id()),
                      .cost = static_cast<float>(
                          link_cost - (1 - share) * adjacency.estimator.get_loaded_cost())};
    options.push_back(
        {&adjacency, has_offer, extend_path(hop, offer.path), static_cast<float>(link_cost)});
  }
  const Option* parent = find_parent(tree, options);
  const TreePath current_path = parent ? parent->path : TreePath{};
  float link_cost = kInfiniteCost;
  for (const Option& option : options) link_cost = std::min(link_cost, option.link_cost);
  for (Option& option : options) {
    const PathEstimate estimate =
        evaluate_path(option.path, current_path, tree.viewer_count, parent ? tree.layer_count : 0);
    const double locality = link_.get_channel(option.adjacency->neighbor.face).compute_locality();
    option.score = estimate.added_cost -
                   locality * kTuning.shared_rate_value * link_cost * estimate.shared_rate;
    if ((!parent || KNOB(VON, 2)) && option.path.size() > 1) {
      const bool is_counted = option.adjacency->neighbor == tree.offered_parent;
      const double count = std::max(option.path[1].candidate_count - (is_counted ? 1 - KNOB(VH, 0.3) : 0), 0.0);
      option.score -= (parent ? KNOB(VON, 2) : KNOB(VW, 4)) * link_cost * std::pow(std::min(1.0, 1.0 * link_cost / option.link_cost), KNOB(VL, 0)) * estimate_relative_rate(tree.viewer_count) * count / (count + KNOB(VK, 4));
    }
  }
  return options;
}

const StreamTrees::Option* StreamTrees::find_parent(const Tree& tree,
                                                    std::span<const Option> options) const {
  if (environment_.now() >= tree.carried_until) return nullptr;
  const auto found = std::ranges::find_if(
      options, [&](const Option& option) { return option.adjacency->neighbor == tree.parent; });
  return found == options.end() ? nullptr : &*found;
}

const StreamTrees::Option& StreamTrees::find_cheapest(std::span<const Option> options) {
  // All nodes break ties alike, so that branches that are created together merge.
  return *std::ranges::min_element(options, {}, [&](const Option& option) {
    return std::pair(option.score, option.adjacency->get_id());
  });
}

std::optional<StreamTrees::Offer> StreamTrees::compute_offer(NodeId origin,
                                                             Tree& tree) const {
  const TimePoint now = environment_.now();
  // The origin's own offer lets even the first viewer choose a path by measured loss.
  if (origin == table_.get_local_id() && now < tree.carried_until) return Offer{};
  const Route* route = table_.find_route(origin);
  if (!table_.is_pole() || !route || !route->next_hop) return std::nullopt;
  auto options = list_options(tree, table_.list_successors(*route, {}));
  // Offers spread from the origin faster if none waits for that of the cheapest successor.
  if (KNOB(ANYO, 1) && !find_parent(tree, options) && std::ranges::any_of(options, &Option::has_offer))
    std::erase_if(options, [](const Option& option) { return !option.has_offer; });
  const Option* parent = find_parent(tree, options);
  const Cost penalty = table_.get_transit_penalty(route->next_hop->estimator.get_loaded_cost());
  const Option& chosen = parent ? *parent : find_cheapest(options);
  tree.offered_parent.reset();
  if (!parent && !chosen.has_offer) return std::nullopt;
  tree.offered_parent = chosen.adjacency->neighbor;
  Offer offer{chosen.path, to_short_id(chosen.adjacency->get_id()), penalty};
  TreeHop& hop = offer.path.front();
  hop.candidate_count = std::min<std::ptrdiff_t>(
      std::ranges::count(tree.offers, hop.receiver, [](const auto& item) { return item.second.parent; }),
      TreeHop::kMaxCandidateCount);
  if (!parent) return offer;
  // A child with two radios sends its offer on both.
  boost::container::flat_set<ShortId> children;
  for (const auto& [neighbor, other] : tree.offers) {
    if (other.parent == hop.receiver && !other.path.empty() && other.path.front().is_carried)
      children.insert(other.path.front().receiver);
  }
  hop.is_carried = true;
  hop.is_junction = now < tree.watched_until || children.size() > 1;
  hop.viewer_count = static_cast<float>(tree.viewer_count);
  hop.layer_count = tree.layer_count;
  return offer;
}

std::uint8_t StreamTrees::count_listeners(const Tree& tree) const {
  const auto count = std::ranges::count_if(tree.offers, [&](const auto& item) {
    return item.second.is_listener && item.second.parent == to_short_id(table_.get_local_id());
  });
  return std::min<std::ptrdiff_t>(count, kListenerFlag - 1);
}

void StreamTrees::remove_unused_trees() {
  const TimePoint now = environment_.now();
  std::erase_if(trees_, [&](const auto& entry) {
    const Tree& tree = entry.second;
    return tree.offers.empty() && std::max(tree.carried_until, tree.watched_until) <= now;
  });
}

}  // namespace ridgecast::routing
