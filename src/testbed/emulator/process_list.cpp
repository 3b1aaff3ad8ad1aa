#include <cstdlib>
#ifndef ENVI
#define ENVI(n,d) ([]{static const long v=getenv(n)?atol(getenv(n)):(d);return v;}())
#endif
#include "testbed/emulator/process_list.hpp"

#include <fmt/format.h>

namespace ridgecast::testbed {
namespace {

/// In the burst after a publication, four times as many pages need more than one core.
constexpr std::size_t kMaxPagesPerCrowd = 320;
/// The CPU time of this many viewers is about that of a pole with none.
constexpr double kViewersPerPole = 60;

/// Labels come from scenario and survey files, so bytes that are special in a path are escaped.
std::string to_file_name(std::string_view label) {
  std::string name;
  for (const char byte : label) {
    const bool is_special =
        byte == '/' || byte == '%' || byte == '\0' || (byte == '.' && name.empty());
    name += is_special ? fmt::format("%{:02X}", int{byte}) : std::string(1, byte);
  }
  return name;
}

struct PoleLoad {
  NodeIndex pole = 0;
  Position position;
  double load = 1;
};

/// Bisects `poles` along their longer axis until each part has one of `host_count` hosts.
void divide_poles(std::span<PoleLoad> poles, std::size_t first_host, std::size_t host_count,
                  std::vector<std::size_t>& hosts) {
  if (host_count == 1 || poles.empty()) {
    for (const PoleLoad& pole : poles) hosts[pole.pole] = first_host;
    return;
  }
  const auto get_x = [](const PoleLoad& pole) { return pole.position.x; };
  const auto get_y = [](const PoleLoad& pole) { return pole.position.y; };
  const auto get_extent = [&](auto get_coordinate) {
    const auto [min, max] = std::ranges::minmax(poles, {}, get_coordinate);
    return get_coordinate(max) - get_coordinate(min);
  };
  get_extent(get_x) >= get_extent(get_y) ? std::ranges::stable_sort(poles, {}, get_x)
                                         : std::ranges::stable_sort(poles, {}, get_y);
  const std::size_t low_count = host_count / 2;
  double low_load = 0;
  for (const PoleLoad& pole : poles) low_load += pole.load;
  low_load *= static_cast<double>(low_count) / static_cast<double>(host_count);
  std::size_t split = 0;
  for (; low_load > poles[split].load / 2; ++split) low_load -= poles[split].load;
  divide_poles(poles.first(split), first_host, low_count, hosts);
  divide_poles(poles.subspan(split), first_host + low_count, host_count - low_count, hosts);
}

}  // namespace

std::vector<std::size_t> assign_hosts(const SitePlan& plan, std::size_t host_count) {
  std::vector<std::size_t> hosts(plan.nodes.size());
  if (host_count <= 1) return hosts;
  std::vector<PoleLoad> poles;
  poles.reserve(plan.pole_count);
  for (NodeIndex pole = 0; pole < plan.pole_count; ++pole)
    poles.push_back({pole, plan.nodes[pole].get_position()});
  std::vector<NodeIndex> nearest_poles(plan.nodes.size(), plan.uplink_pole.value_or(0));
  for (NodeIndex node = plan.pole_count; node < plan.nodes.size(); ++node) {
    if (plan.nodes[node].is_offsite || plan.is_idle_browser(node)) continue;
    const Position position = plan.nodes[node].get_position(plan.settings.duration / 2);
    PoleLoad& nearest = *std::ranges::min_element(
        poles, {}, [&](const PoleLoad& pole) { return compute_distance(pole.position, position); });
    nearest.load += plan.nodes[node].is_browser ? 1 / kViewersPerPole : 1;
    nearest_poles[node] = nearest.pole;
  }
  divide_poles(poles, 1, host_count - 1, hosts);
  for (NodeIndex node = plan.pole_count; node < plan.nodes.size(); ++node)
    hosts[node] = hosts[nearest_poles[node]];
  return hosts;
}

std::vector<ProcessSpec> list_processes(const SitePlan& plan,
                                        const std::filesystem::path& output_directory,
                                        const EmulatorOptions& options) {
  const std::vector<std::size_t> hosts = assign_hosts(plan, options.host_addresses.size());
  const std::filesystem::path root = absolute(output_directory) / "nodes";
  std::vector<ProcessSpec> processes;
  std::map<std::size_t, std::vector<NodeIndex>> pages_by_host;
  for (NodeIndex index = 0; index < plan.nodes.size(); ++index) {
    const PlannedNode& node = plan.nodes[index];
    if (options.has_real_gateways && node.is_browser && !node.is_offsite) {
      processes.push_back({hosts[index]});
      if (!plan.is_idle_browser(index)) pages_by_host[hosts[index]].push_back(index);
      continue;
    }
    processes.push_back(
        {hosts[index],
         "the daemon of " + node.label,
         root / to_file_name(node.label),
         {options.daemon_program, "--config", kConfigFile, "--emulation", kSettingsFile}});
  }
  for (const auto& [host, pages] : pages_by_host) {
    const std::size_t crowd_count = (pages.size() - 1) / ENVI("X_PAGES",kMaxPagesPerCrowd) + 1;
    for (std::size_t first = 0; first < crowd_count; ++first) {
      const std::string number = std::to_string(processes.size() - plan.nodes.size());
      processes.push_back({host,
                           "crowd " + number,
                           root / ".crowds" / number,
                           {options.crowd_program, kCrowdCommand, kSettingsFile}});
      for (std::size_t rank = first; rank < pages.size(); rank += crowd_count)
        processes.back().pages.push_back(pages[rank]);
    }
  }
  return processes;
}

}  // namespace ridgecast::testbed
