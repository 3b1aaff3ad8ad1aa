#pragma once

#include <boost/container/flat_map.hpp>

#include "routing/route_table.hpp"
#include "routing/secure_link.hpp"

namespace ridgecast::routing {

/// Chooses each stream's parent so that its distribution tree has few links. Nodes on or near a
/// tree advertise the airtime that joining through them would add, and each node on the tree
/// replaces the branch that exists only for it when a cheaper one appears (the key-path exchange
/// heuristic for Steiner trees). Parents are feasible successors, so trees are loop-free and never
/// lead away from the origin.
class StreamTrees {
 public:
  static constexpr std::size_t kMaxTreeCount = 256;

  StreamTrees(Environment& environment, SecureLink& link, const RouteTable& table);

  /// Returns the parent among `successors`, which is not empty.
  Neighbor select_parent(StreamId stream, const Route& route,
                         std::span<const Candidate> successors);
  void mark_carried(StreamId stream, NodeId origin);
  void mark_watched(StreamId stream, NodeId origin);
  void set_viewer_count(StreamId stream, NodeId origin, double viewer_count);
  /// Removes expired state, then appends this node's offers to a hello.
  void append_offers(Bytes& records);

 private:
  /// A hash of a NodeId; 0 means none. A collision only makes a tree suboptimal.
  using ShortId = std::uint16_t;
  /// The origin and the low 32 bits of the StreamId.
  using TreeKey = std::pair<NodeId, std::uint32_t>;

  struct Hop {
    ShortId receiver = 0;
    bool is_carried = false;
    bool is_junction = false;
    double cost = 0;
    double viewer_count = 0;
  };
  using Path = std::vector<Hop>;
  struct Offer {
    Path path;
    ShortId parent = 0;
    TimePoint expires_at;
    std::uint8_t layer_count = 4;
  };
  struct Tree {
    boost::container::flat_map<Neighbor, Offer> offers;
    std::optional<Neighbor> parent;
    std::optional<TimePoint> change_parent_at;
    double viewer_count = 0;
    std::uint8_t layer_count = 0;
    TimePoint carried_until = TimePoint::min();
    TimePoint watched_until = TimePoint::min();
  };
  struct Option {
    const Adjacency* adjacency = nullptr;
    bool has_offer = false;
    Path path;
    double score = 0;
    std::uint8_t layer_count = 1;
  };

  Tree* find_or_create_tree(TreeKey key);
  bool confirm_change(Tree& tree, bool has_saving);
  void on_offers(const Adjacency& sender, ByteReader& value);
  std::vector<Option> list_options(const Tree& tree, const Route& route, std::span<const Candidate> successors) const;
  static const Option* find_parent(const Tree& tree, std::span<const Option> options);
  static const Option& find_cheapest(std::span<const Option> options);
  std::optional<Offer> compute_offer(NodeId origin, const Tree& tree) const;
  void remove_expired_state();

  Environment& environment_;
  const RouteTable& table_;
  std::map<TreeKey, Tree> trees_;
};

}  // namespace ridgecast::routing
