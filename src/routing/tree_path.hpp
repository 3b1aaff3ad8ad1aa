#pragma once

#include <boost/container/static_vector.hpp>

#include "base/identifiers.hpp"
#include "base/wire.hpp"

namespace ridgecast::routing {

/// A hash of a NodeId; 0 means none. A collision only makes a tree suboptimal.
using ShortId = std::uint16_t;
ShortId to_short_id(NodeId id);

/// One link of a path from a stream's origin.
struct TreeHop {
  ShortId receiver = 0;
  /// The link is part of the tree.
  bool is_carried = false;
  /// The receiver has viewers of its own or several children, so it stays if one child leaves.
  bool is_junction = false;
  /// See LinkCostEstimator::get_loaded_cost().
  float cost = 0;
  /// The viewers that get the stream over this link.
  float viewer_count = 0;
  /// The layers that the link carries, or 0 if unknown.
  std::uint8_t layer_count = 0;
  /// How many neighbours have the receiver as their parent, or would choose it; at most
  /// kMaxCandidateCount.
  std::uint8_t candidate_count = 0;

  static constexpr std::uint8_t kMaxCandidateCount = 7;
};

/// The hops from a node towards the origin. In a full path, the last stands for all further ones.
using TreePath = boost::container::static_vector<TreeHop, 10>;

/// Returns `hop` followed by `path`.
TreePath extend_path(const TreeHop& hop, TreePath path);

/// Returns the rate, in base layers, that `viewer_count` viewers are expected to pay for on a link.
double estimate_relative_rate(double viewer_count);

struct PathEstimate {
  /// The cost that the node adds to the tree.
  double added_cost = 0;
  /// The relative rate that other viewers pay for where the path meets the tree.
  double shared_rate = 0;
};

/// Evaluates `path` for a node with `viewer_count` viewers and `layer_count` layers that has left
/// `current_path`, which is empty if the node is not on the tree.
PathEstimate evaluate_path(const TreePath& path, const TreePath& current_path, double viewer_count,
                           unsigned layer_count);

void write_path(ByteWriter<>& writer, const TreePath& path);
TreePath read_path(ByteReader& reader);

}  // namespace ridgecast::routing
