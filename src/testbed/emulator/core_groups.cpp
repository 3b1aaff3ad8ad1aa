#include "testbed/emulator/core_groups.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kMinNodesPerGroup = 50;
/// With real gateways nearly all nodes are poles, which exchange more frames than phones.
constexpr std::size_t kMinPolesPerGroup = 25;
constexpr std::size_t kMinCoresPerGroup = 2;

}  // namespace

CoreGroups::CoreGroups(std::size_t group_count, std::size_t node_count, bool has_real_gateways) {
  cpu_set_t usable_cores{};
  sched_getaffinity(0, sizeof usable_cores, &usable_cores);
  const std::size_t core_count = std::max(CPU_COUNT(&usable_cores), 1);
  if (group_count == 0) {
    const std::size_t min_node_count = has_real_gateways ? kMinPolesPerGroup : kMinNodesPerGroup;
    group_count = std::min(node_count / min_node_count, core_count / kMinCoresPerGroup);
  }
  core_sets_.resize(std::clamp<std::size_t>(group_count, 1, core_count));
  for (std::size_t core = 0, rank = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &usable_cores)) continue;
    CPU_SET(core, &core_sets_[rank * get_group_count() / core_count]);
    ++rank;
  }
}

}  // namespace ridgecast::testbed
