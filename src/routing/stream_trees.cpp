#include "routing/stream_trees.hpp"

#include <numeric>

#include "link/magnitude.hpp"

namespace ridgecast::routing {
namespace {

constexpr Duration kMarkLifetime = 3s;
constexpr Duration kOfferLifetime = 8s;
/// A saving must last for a random time in this range before the parent changes. Shorter ones come
/// from offers that are still propagating, or vanish when a neighbour changes first.
constexpr Duration kMinConfirmationTime = 1s;
constexpr Duration kMaxConfirmationTime = 3s;
constexpr std::size_t kMaxOfferCount = 20;
const double kExponent = get_knob("AL", 0.25), kHysteresis = get_knob("HY", 0.6), kStretch = get_knob("ST", 0.08), kViewerScale = get_knob("W0", 1), kConfirm = get_knob("CF", 1);
constexpr std::size_t kMaxPathLength = 10;
double estimate_rate(double viewer_count) { return std::pow(1 + viewer_count / kViewerScale, kExponent); }

std::uint16_t to_short_id(NodeId id) { return static_cast<std::uint64_t>(id) % 0x3fff + 1; }

std::pair<NodeId, std::uint32_t> to_tree_key(StreamId stream, NodeId origin) {
  return {origin, static_cast<std::uint32_t>(stream)};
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
  const Option& best = find_cheapest(options);
  if (parent && parent->score >= 1e16) environment_.counters.increment("routing.loops");
  if (parent && parent->score < 1e16 && parent->adjacency->estimator.get_penalty_factor() <=
                    best.adjacency->estimator.get_penalty_factor()) {
    const double saving = parent->score - best.score;
    const double hysteresis = best.path[0].cost * estimate_rate(tree->viewer_count) * kHysteresis;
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
                                                     kMinConfirmationTime, from_seconds(kConfirm * to_seconds(kMaxConfirmationTime)));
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
    tree->viewer_count = std::fmod(viewer_count, 1e6), tree->layer_count = viewer_count / 1e6;
}

void StreamTrees::append_offers(Bytes& records) {
  remove_expired_state();
  std::vector<std::pair<TreeKey, Offer>> offers;
  for (const auto& [key, tree] : trees_) {
    if (const auto offer = compute_offer(key.first, tree)) offers.emplace_back(key, *offer);
  }

  std::ranges::stable_sort(offers, {}, [](const auto& entry) { const Path& path = entry.second.path; return std::pair(std::ranges::count(path, false, &Hop::is_carried), path.empty() ? -HUGE_VAL : -path[0].viewer_count); });
  offers.resize(std::min(offers.size(), kMaxOfferCount));
  Bytes value;
  ByteWriter writer(value);
  for (const auto& [key, offer] : offers) {
    writer.write_integer(key.first);
    writer.write_integer(key.second);
    writer.write_integer(offer.parent);
    writer.write_integer(offer.layer_count);
    writer.write_integer<std::uint8_t>(offer.path.size());
    for (const Hop& hop : offer.path) {
      writer.write_integer<std::uint16_t>(hop.receiver << 2 | hop.is_carried << 1 | hop.is_junction);
      writer.write_integer(encode_magnitude(hop.cost));
      writer.write_integer(encode_magnitude(hop.viewer_count));
    }
    if (value.size() > 900) break;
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
    Offer offer{{}, value.read_integer<ShortId>(), environment_.now() + kOfferLifetime};
    offer.layer_count = value.read_integer<std::uint8_t>();
    offer.path.resize(value.read_integer<std::uint8_t>());
    for (Hop& hop : offer.path) {
      const auto word = value.read_integer<std::uint16_t>();
      hop = {ShortId(word >> 2), (word & 2) != 0, (word & 1) != 0, decode_magnitude(value.read_integer<std::uint8_t>()), decode_magnitude(value.read_integer<std::uint8_t>())};
    }
    if (!sender.is_pole() && key.first != sender.get_id())
      return environment_.counters.increment("drop.route_unauthorized");
    Tree* tree = value.is_valid() ? find_or_create_tree(key) : nullptr;
    if (tree) tree->offers[sender.neighbor] = offer;
  }
}

std::vector<StreamTrees::Option> StreamTrees::list_options(const Tree& tree, const Route& route, std::span<const Candidate> feasible) const {
  static const double ANY = get_knob("ANY", 0), LY = get_knob("LY", 0);
  std::vector<Candidate> successors(feasible.begin(), feasible.end());
  for (const Candidate& candidate : route.candidates) {
    const auto found = tree.offers.find(candidate.adjacency->neighbor);
    if (ANY > 0 && !table_.is_feasible(route, candidate) && candidate.get_total_cost() < kInfiniteCost && candidate.adjacency->liveness == Liveness::up && found != tree.offers.end()) successors.push_back(candidate);
  }
  std::vector<Option> options;
  options.reserve(successors.size());
  for (const Candidate& successor : successors) {
    const LinkCostEstimator& estimator = successor.adjacency->estimator;
    const auto found = tree.offers.find(successor.adjacency->neighbor);
    Option& option = options.emplace_back(Option{successor.adjacency, found != tree.offers.end()});
    option.path.push_back({.receiver = to_short_id(table_.get_local_id()), .cost = 1.0 * estimator.get_loaded_cost()});
    if (option.has_offer) {
      option.layer_count = found->second.layer_count;
      option.path.insert(option.path.end(), found->second.path.begin(), found->second.path.end());
    } else if (successor.cost > 0) {
      option.path.push_back({.receiver = to_short_id(successor.adjacency->get_id()), .cost = successor.cost * estimator.get_load_factor()});
    }
  }
  const Option* parent = environment_.now() < tree.carried_until ? find_parent(tree, options) : nullptr;
  const double count = tree.viewer_count;
  const double rate = estimate_rate(count);
  const auto compute_added_rate = [&](double other_count) { return estimate_rate(other_count + count) - estimate_rate(other_count); };
  std::vector<double> own_costs;
  if (parent) {
    bool is_shared = false;
    for (const Hop& hop : parent->path) {
      is_shared |= hop.is_junction;
      own_costs.push_back(hop.cost * (kStretch * rate + (is_shared ? compute_added_rate(std::max(hop.viewer_count - count, 0.0)) : rate)));
    }
  }
  static const double LG = get_knob("LG", 0);
  double link_cost = HUGE_VAL;
  for (const Option& option : options) link_cost = std::min(link_cost, option.path[0].cost);
  for (Option& option : options) {
    option.score -= LG * link_cost * option.layer_count;
    if (std::ranges::count(option.path, option.path[0].receiver, &Hop::receiver) > 1) { option.score = &option - options.data() < std::ssize(feasible) ? 1e15 : 1e16; continue; }
    if (option.path.size() > 1 && &option != parent) option.score += LY * option.path[0].cost * std::max(0.0, rate - estimate_rate(option.path[1].viewer_count));
    for (const Hop& hop : option.path) {
      if (parent && &hop != option.path.data()) {
        const auto common = std::ranges::find(parent->path, hop.receiver, &Hop::receiver);
        if (common != parent->path.end()) {
          option.score += std::accumulate(own_costs.begin() + (common - parent->path.begin()), own_costs.end(), 0.0);
          break;
        }
      }
      option.score += hop.cost * (kStretch * rate + (hop.is_carried ? compute_added_rate(hop.viewer_count) : rate));
    }
  }
  return options;
}

const StreamTrees::Option* StreamTrees::find_parent(const Tree& tree,
                                                    std::span<const Option> options) {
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
                                                             const Tree& tree) const {
  const TimePoint now = environment_.now();
  // The origin's own offer lets even the first viewer choose a path by measured loss.
  if (origin == table_.get_local_id() && now < tree.carried_until)
    return Offer{};
  const Route* route = table_.find_route(origin);
  if (!table_.is_pole() || !route || !route->next_hop) return std::nullopt;
  const ShortId local_id = to_short_id(table_.get_local_id());
  const auto options = list_options(tree, *route, table_.list_successors(*route, {}));
  const Option* parent = now < tree.carried_until ? find_parent(tree, options) : nullptr;
  const Cost penalty = table_.get_transit_penalty(route->next_hop->get_cost());
  const Option& best = parent ? *parent : find_cheapest(options);
  if (!parent && (!best.has_offer || best.score >= 1e15)) return std::nullopt;
  Offer offer{best.path};
  offer.layer_count = parent && tree.layer_count > 0 ? tree.layer_count : best.layer_count;
  if (parent) {
    offer.parent = to_short_id(parent->adjacency->get_id());
    const auto child_count = std::ranges::count(tree.offers, local_id, [](const auto& entry) { return entry.second.parent; });
    offer.path[0].is_carried = true;
    offer.path[0].is_junction = now < tree.watched_until || child_count > 1;
    offer.path[0].viewer_count = tree.viewer_count;
  }
  offer.path[0].cost += penalty;
  if (offer.path.size() > kMaxPathLength) {
    if (!offer.path[kMaxPathLength - 1].is_carried && offer.path.back().is_carried) offer.path.back().cost *= kStretch;
    offer.path[kMaxPathLength - 1].cost += offer.path.back().cost;
    offer.path.pop_back();
  }
  return offer;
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
