#include "routing/stream_trees.hpp"

#include "link/magnitude.hpp"

namespace ridgecast::routing {
namespace {

constexpr Duration kMarkLifetime = 3s;
constexpr Duration kOfferLifetime = 4s;
/// A saving must last for a random time in this range before the parent changes. Shorter ones come
/// from offers that are still propagating, or vanish when a neighbour changes first.
constexpr Duration kMinConfirmationTime = 1s;
constexpr Duration kMaxConfirmationTime = 3s;
constexpr std::size_t kMaxOfferCount = 20;
/// A link's cost includes this fraction of the detour that it causes, which limits path stretch.
constexpr Cost kDetourDivisor = 6;
/// A parent is replaced only to save more than this many links.
constexpr double kMinSavedLinkCount = 1.1;

/// A trunk is a branch with enough viewers to pay for enhancement layers. Joining one saves about
/// this many links; otherwise the poles of one crowd would get those layers along parallel paths.
constexpr double kMaxSharingGain = 2.5;
constexpr double kTrunkDetourShare = 0.5;
constexpr double kTrunkViewerCount = 5;

/// Returns about the chance that `viewer_count` viewers pay for the layers that a branch with
/// `joining_count` viewers would need.
double estimate_trunk_probability(double viewer_count, double joining_count) {
  return viewer_count / (viewer_count + std::max(joining_count / 3, kTrunkViewerCount));
}

std::uint16_t to_short_id(NodeId id) { return static_cast<std::uint64_t>(id) % 0xffff + 1; }

std::pair<NodeId, std::uint32_t> to_tree_key(StreamId stream, NodeId origin) {
  return {origin, static_cast<std::uint32_t>(stream)};
}

Cost apply_load_factor(const LinkCostEstimator& estimator, Cost cost) {
  return static_cast<Cost>(std::min<double>(cost * estimator.get_load_factor(), kInfiniteCost));
}

}  // namespace

StreamTrees::StreamTrees(Environment& environment, SecureLink& link, const RouteTable& table)
    : environment_(environment), table_(table) {
  link.set_handler(RecordType::tree_offers, std::bind_front(&StreamTrees::on_offers, this));
}

Neighbor StreamTrees::select_parent(StreamId stream, const Route& route,
                                    std::span<const Candidate> successors) {
  Tree* tree = find_or_create_tree(to_tree_key(stream, route.destination));
  if (!tree) return select_cheapest(route, successors).neighbor;
  const TimePoint now = environment_.now();
  if (now >= tree->carried_until) tree->parent.reset();
  tree->carried_until = now + kMarkLifetime;

  const std::vector<Option> options = list_options(*tree, route, successors);
  const Option* parent = find_parent(*tree, options);
  const ShortId own_branch = parent ? parent->branch : 0;
  const Option& best = find_cheapest(options, own_branch);
  if (parent && parent->adjacency->estimator.get_penalty_factor() <=
                    best.adjacency->estimator.get_penalty_factor()) {
    const double saving =
        parent->get_score_without(own_branch) - best.get_score_without(own_branch);
    const double hysteresis = best.adjacency->estimator.get_loaded_cost() * kMinSavedLinkCount;
    if (!confirm_change(*tree, saving > hysteresis)) return *tree->parent;
  }
  if (tree->parent) environment_.counters.increment("routing.parent_changes");
  tree->parent = best.adjacency->neighbor;
  tree->change_parent_at.reset();
  return *tree->parent;
}

bool StreamTrees::confirm_change(Tree& tree, bool has_saving) {
  if (!has_saving) {
    tree.change_parent_at.reset();
    return false;
  }
  if (!tree.change_parent_at) {
    tree.change_parent_at = environment_.now() + environment_.random.draw_duration(
                                                     kMinConfirmationTime, kMaxConfirmationTime);
  }
  return environment_.now() >= *tree.change_parent_at;
}

void StreamTrees::mark_carried(StreamId stream, NodeId origin) {
  if (Tree* tree = find_or_create_tree(to_tree_key(stream, origin))) {
    tree->carried_until = environment_.now() + kMarkLifetime;
  }
}

void StreamTrees::mark_watched(StreamId stream, NodeId origin) {
  if (Tree* tree = find_or_create_tree(to_tree_key(stream, origin))) {
    tree->watched_until = environment_.now() + kMarkLifetime;
  }
}

void StreamTrees::set_viewer_count(StreamId stream, NodeId origin, double viewer_count) {
  if (Tree* tree = find_or_create_tree(to_tree_key(stream, origin)))
    tree->viewer_count = viewer_count;
}

void StreamTrees::append_offers(Bytes& records) {
  remove_expired_state();
  std::vector<std::pair<TreeKey, Offer>> offers;
  for (const auto& [key, tree] : trees_) {
    if (const auto offer = compute_offer(key.first, tree)) offers.emplace_back(key, *offer);
  }

  std::ranges::stable_sort(offers, {}, [](const auto& entry) { return entry.second.join_cost; });
  offers.resize(std::min(offers.size(), kMaxOfferCount));
  Bytes value;
  ByteWriter writer(value);
  for (const auto& [key, offer] : offers) {
    writer.write_integer(key.first);
    writer.write_integer(key.second);
    writer.write_var_number(offer.join_cost);
    writer.write_integer(offer.branch);
    writer.write_var_number(offer.cost_without_branch);
    writer.write_integer(offer.parent);
    writer.write_integer(encode_magnitude(offer.viewer_count));
  }
  append_record(records, RecordType::tree_offers, value);
}

StreamTrees::Tree* StreamTrees::find_or_create_tree(TreeKey key) {
  if (trees_.size() < kMaxTreeCount || trees_.contains(key)) return &trees_[key];
  environment_.counters.increment("drop.tree_table_full");
  return nullptr;
}

void StreamTrees::on_offers(const Adjacency& sender, ByteReader& value) {
  // The list is complete. An offer that outlived its branch would attract new ones.
  for (auto& [key, tree] : trees_) tree.offers.erase(sender.neighbor);
  while (value.has_more()) {
    const TreeKey key{value.read_integer<NodeId>(), value.read_integer<std::uint32_t>()};
    const Offer offer{read_cost(value),
                      value.read_integer<ShortId>(),
                      read_cost(value),
                      value.read_integer<ShortId>(),
                      decode_magnitude(value.read_integer<std::uint8_t>()),
                      environment_.now() + kOfferLifetime};
    if (!sender.is_pole() && key.first != sender.get_id())
      return environment_.counters.increment("drop.route_unauthorized");
    Tree* tree = value.is_valid() ? find_or_create_tree(key) : nullptr;
    if (tree) tree->offers[sender.neighbor] = offer;
  }
}

std::vector<StreamTrees::Option> StreamTrees::list_options(const Tree& tree, const Route& route,
                                                           std::span<const Candidate> successors) {
  std::vector<Option> options;
  options.reserve(successors.size());
  for (const Candidate& successor : successors) {
    const LinkCostEstimator& estimator = successor.adjacency->estimator;
    const auto found = tree.offers.find(successor.adjacency->neighbor);
    const bool has_offer = found != tree.offers.end();
    // A neighbour with no offer would join the tree at the origin.
    const Cost origin_cost = apply_load_factor(estimator, successor.cost);
    Offer offer = has_offer ? found->second : Offer{origin_cost, 0, origin_cost};
    const Cost detour = std::max(successor.get_total_cost(), route.cost) - route.cost;
    const Cost link_cost = add_costs(estimator.get_loaded_cost(),
                                     apply_load_factor(estimator, detour / kDetourDivisor));
    offer.join_cost = add_costs(offer.join_cost, link_cost);
    offer.cost_without_branch = add_costs(offer.cost_without_branch, link_cost);
    const bool is_parent = successor.adjacency->neighbor == tree.parent;
    const double other_count =
        std::max(offer.viewer_count - (is_parent ? tree.viewer_count : 0), 0.0);
    const double gain =
        kMaxSharingGain * estimator.get_cost() *
            estimate_trunk_probability(other_count, tree.viewer_count) -
        kTrunkDetourShare * detour * estimate_trunk_probability(tree.viewer_count, 0);
    options.push_back({offer, successor.adjacency, has_offer, gain * estimator.get_load_factor()});
  }
  return options;
}

const StreamTrees::Option* StreamTrees::find_parent(const Tree& tree,
                                                    std::span<const Option> options) {
  const auto found = std::ranges::find_if(
      options, [&](const Option& option) { return option.adjacency->neighbor == tree.parent; });
  return found == options.end() ? nullptr : &*found;
}

const StreamTrees::Option& StreamTrees::find_cheapest(std::span<const Option> options,
                                                      ShortId excluded_branch) {
  // All nodes break ties alike, so that branches that are created together merge.
  return *std::ranges::min_element(options, {}, [&](const Option& option) {
    return std::pair(option.get_score_without(excluded_branch), option.adjacency->get_id());
  });
}

std::optional<StreamTrees::Offer> StreamTrees::compute_offer(NodeId origin,
                                                             const Tree& tree) const {
  const TimePoint now = environment_.now();
  // The origin's own offer lets even the first viewer choose a path by measured loss.
  if (origin == table_.get_local_id() && now < tree.carried_until)
    return Offer{.viewer_count = std::numeric_limits<double>::max()};
  const Route* route = table_.find_route(origin);
  if (!table_.is_pole() || !route || !route->next_hop) return std::nullopt;
  const ShortId local_id = to_short_id(table_.get_local_id());
  const auto options = list_options(tree, *route, table_.list_successors(*route, {}));
  const Option* parent = now < tree.carried_until ? find_parent(tree, options) : nullptr;
  const Cost penalty = table_.get_transit_penalty(route->next_hop->get_cost());
  if (!parent) {
    const Option& best = find_cheapest(options, 0);
    if (!best.has_offer) return std::nullopt;
    const Cost alternative = find_cheapest(options, best.branch).get_cost_without(best.branch);
    return Offer{best.join_cost + penalty, best.branch, alternative + penalty};
  }
  const ShortId parent_id = to_short_id(parent->adjacency->get_id());
  const auto child_count = std::ranges::count(
      tree.offers, local_id, [](const auto& entry) { return entry.second.parent; });
  if (now < tree.watched_until || child_count > 1)
    return Offer{penalty, 0, penalty, parent_id, tree.viewer_count};
  return Offer{penalty, parent->branch != 0 ? parent->branch : local_id,
               parent->cost_without_branch + penalty, parent_id, tree.viewer_count};
}

void StreamTrees::remove_expired_state() {
  const TimePoint now = environment_.now();
  for (auto& [key, tree] : trees_) {
    const auto is_expired = [&](const auto& entry) { return entry.second.expires_at <= now; };
    tree.offers.erase(std::remove_if(tree.offers.begin(), tree.offers.end(), is_expired),
                      tree.offers.end());
  }
  std::erase_if(trees_, [&](const auto& entry) {
    const Tree& tree = entry.second;
    return tree.offers.empty() && std::max(tree.carried_until, tree.watched_until) <= now;
  });
}

}  // namespace ridgecast::routing
