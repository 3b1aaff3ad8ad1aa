#include "routing/tree_path.hpp"

#include "link/magnitude.hpp"
#include "routing/tuning.hpp"

namespace ridgecast::routing {
namespace {

constexpr std::uint8_t kCarriedFlag = 0x80;
constexpr std::uint8_t kJunctionFlag = 0x40;
constexpr std::uint8_t kLayerCountMask = 0x07;
constexpr int kCandidateCountShift = 3;

}  // namespace

ShortId to_short_id(NodeId id) { return static_cast<std::uint64_t>(id) % 0xffff + 1; }

TreePath extend_path(const TreeHop& hop, TreePath path) {
  if (path.size() == TreePath::capacity()) {
    const TreeHop last = path.back();
    path.pop_back();
    const double share = last.is_carried && !path.back().is_carried ? kTuning.path_cost_share : 1;
    path.back().cost += static_cast<float>(share * last.cost);
  }
  path.insert(path.begin(), hop);
  return path;
}

double estimate_relative_rate(double viewer_count) {
  return std::pow(1 + viewer_count, kTuning.rate_exponent);
}

PathEstimate evaluate_path(const TreePath& path, const TreePath& current_path, double viewer_count,
                           unsigned layer_count) {
  const double rate = estimate_relative_rate(viewer_count);
  PathEstimate estimate;
  const auto add_hop = [&](const TreeHop& hop, bool is_shared, double other_count) {
    double added_rate = rate;
    if (is_shared) {
      // Each layer about doubles the rate.
      const double missing_share =
          hop.layer_count > 0 ? 1 - std::exp2(1.0 * hop.layer_count - layer_count) : 0;
      added_rate = std::max(
          estimate_relative_rate(other_count + viewer_count) - estimate_relative_rate(other_count),
          kTuning.missing_layer_weight * missing_share * rate);
    }
    estimate.added_cost += hop.cost * (added_rate + kTuning.path_cost_share * rate);
    if (is_shared && estimate.shared_rate == 0)
      estimate.shared_rate = estimate_relative_rate(other_count);
  };
  auto common = current_path.end();
  for (const TreeHop& hop : path) {
    if (&hop != &path.front())
      common = std::ranges::find(current_path, hop.receiver, &TreeHop::receiver);
    if (common != current_path.end()) break;
    add_hop(hop, hop.is_carried, hop.viewer_count);
  }
  // Offers differ in age, so all paths take the hops above a common ancestor from the same one.
  bool is_shared = false;
  for (auto hop = current_path.begin(); hop != current_path.end(); ++hop) {
    is_shared |= hop->is_junction;
    if (hop >= common) add_hop(*hop, is_shared, std::max(hop->viewer_count - viewer_count, 0.0));
  }
  return estimate;
}

void write_path(ByteWriter<>& writer, const TreePath& path) {
  writer.write_integer<std::uint8_t>(path.size());
  for (const TreeHop& hop : path) {
    writer.write_integer<std::uint8_t>(hop.layer_count | (hop.is_carried ? kCarriedFlag : 0) |
                                       (hop.is_junction ? kJunctionFlag : 0) |
                                       hop.candidate_count << kCandidateCountShift);
    writer.write_integer(hop.receiver);
    writer.write_integer(encode_magnitude(hop.cost));
    writer.write_integer(encode_magnitude(hop.viewer_count));
  }
}

TreePath read_path(ByteReader& reader) {
  const std::size_t hop_count = reader.read_integer<std::uint8_t>();
  if (hop_count > TreePath::capacity()) reader.invalidate();
  TreePath path;
  while (reader.is_valid() && path.size() < hop_count) {
    const auto flags = reader.read_integer<std::uint8_t>();
    path.push_back({reader.read_integer<ShortId>(), (flags & kCarriedFlag) != 0,
                    (flags & kJunctionFlag) != 0,
                    decode_magnitude(reader.read_integer<std::uint8_t>()),
                    decode_magnitude(reader.read_integer<std::uint8_t>()),
                    static_cast<std::uint8_t>(flags & kLayerCountMask),
                    static_cast<std::uint8_t>(flags >> kCandidateCountShift & TreeHop::kMaxCandidateCount)});
  }
  return path;
}

}  // namespace ridgecast::routing
