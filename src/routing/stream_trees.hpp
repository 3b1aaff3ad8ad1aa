#pragma once

#include <boost/container/flat_map.hpp>

#include "routing/route_table.hpp"
#include "routing/secure_link.hpp"
#include "routing/tree_path.hpp"

namespace ridgecast::routing {

/// Chooses each stream's parent so that its distribution tree takes little airtime where that is
/// scarce. Nodes on or near a tree advertise their paths to the origin, and each node takes the
/// path to which its viewers add the least cost. Parents are feasible successors, so trees are
/// loop-free and never lead away from the origin.
class StreamTrees {
 public:
  StreamTrees(Environment& environment, MessageLink& link, SecureLink& secure_link,
              NeighborTable& neighbors, const RouteTable& table);

  /// Returns the parent among `successors`, which is not empty.
  Neighbor select_parent(StreamId stream, const Route& route,
                         std::span<const Candidate> successors);
  /// Returns nothing unless this node carries `stream`.
  std::optional<Neighbor> find_current_parent(StreamId stream, NodeId origin) const;
  /// See RouteView::count_added_links().
  double count_added_links(NodeId origin, std::optional<StreamId> stream) const;
  void mark_carried(StreamId stream, NodeId origin);
  void mark_watched(StreamId stream, NodeId origin);
  void set_demand(StreamId stream, NodeId origin, double viewer_count, unsigned layer_count);
  void set_listener(bool is_listener) { is_listener_ = is_listener; }
  /// Removes unused trees, then appends this node's offers to a hello.
  void append_offers(Bytes& records);

 private:
  /// The origin and the low 32 bits of the StreamId.
  using TreeKey = std::pair<NodeId, std::uint32_t>;

  struct Offer {
    /// The path that the sender has, or would take.
    TreePath path;
    /// The parent that the sender has, or would choose.
    ShortId parent = 0;
    /// See RouteTable::get_transit_penalty().
    Cost transit_penalty = 0;
    /// The sender captures what its parent sends to other children.
    bool is_listener = false;
    /// How many of the sender's children do so.
    std::uint8_t listener_count = 0;
  };
  struct Tree {
    boost::container::flat_map<Neighbor, Offer> offers;
    std::optional<Neighbor> parent;
    /// The parent that this node's latest offer has named.
    std::optional<Neighbor> offered_parent;
    std::optional<TimePoint> change_parent_at;
    double viewer_count = 0;
    std::uint8_t layer_count = 0;
    TimePoint carried_until = TimePoint::min();
    TimePoint watched_until = TimePoint::min();
  };
  /// This node's path through one successor.
  struct Option {
    const Adjacency* adjacency = nullptr;
    bool has_offer = false;
    TreePath path;
    /// The cost of the first hop if no sibling shared it.
    float link_cost = 0;
    double score = 0;  ///< Lower is better.
  };

  Tree* find_or_create_tree(TreeKey key);
  bool confirm_change(Tree& tree, bool has_saving);
  static std::pair<TreeKey, Offer> read_offer(ByteReader& reader);
  void remove_offers(Neighbor sender);
  void on_offers(const Adjacency& sender, ByteReader& value);
  std::vector<Option> list_options(const Tree& tree, std::span<const Candidate> successors) const;
  const Option* find_parent(const Tree& tree, std::span<const Option> options) const;
  static const Option& find_cheapest(std::span<const Option> options);
  std::optional<Offer> compute_offer(NodeId origin, Tree& tree) const;
  std::uint8_t count_listeners(const Tree& tree) const;
  void remove_unused_trees();

  Environment& environment_;
  MessageLink& link_;
  const RouteTable& table_;
  std::map<TreeKey, Tree> trees_;
  bool is_listener_ = false;
};

}  // namespace ridgecast::routing
