#include "testbed/emulator/site_directory.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <boost/json.hpp>

#include "control/key_files.hpp"
#include "testbed/emulated_node/site_addresses.hpp"
#include "testbed/history/text_file.hpp"

namespace ridgecast::testbed {
namespace {

using std::filesystem::path;

constexpr const char* kControlSocketFile = "control.sock";

void add_gateway(toml::table& config, const std::string& address, const EmulatorOptions& options) {
  toml::table gateway{{"listen", address}};
  if (!options.web_root.empty()) gateway.insert("web_root", absolute(options.web_root).string());
  config.insert("gateway", gateway);
  if (options.operator_token.empty()) return;
  const Digest digest = compute_sha256(to_bytes(options.operator_token));
  config.insert("operator_token_sha256", fmt::format("{:02x}", fmt::join(digest, "")));
}

void write_config(const path& directory, NodeIndex index, const PlannedNode& planned,
                  const NodeConfig& node, const EmulatorOptions& options) {
  save_certificate(*node.site_certificate, directory / "site.cert");
  toml::table config{{"site_certificate", "site.cert"},
                     {"data_directory", kDataDirectory},
                     {"control_socket", kControlSocketFile},
                     {"ndn_socket", "ndn.sock"}};
  if (node.identity) {
    save_identity(*node.identity, directory / "node.key");
    config.insert("key", "node.key");
  }
  if (planned.role == DeviceRole::relay) {
    config.insert("position", toml::array{planned.get_position().x, planned.get_position().y});
    if (!options.gateway_addresses.empty()) {
      write_text_file(directory / "battery", "100\n");
      config.insert("battery_path", "battery");
    }
  }
  const auto gateway = options.gateway_addresses.find(planned.label);
  if (gateway != options.gateway_addresses.end()) add_gateway(config, gateway->second, options);
  if (options.has_real_gateways && planned.role == DeviceRole::relay)
    add_gateway(config, fmt::format("{}:{}", to_ip_address(index).to_string(), kGatewayPort),
                options);
  write_text_file(directory / kConfigFile, (std::ostringstream() << config << '\n').str());
}

EmulationSettings create_settings(const SitePlan& plan, const std::vector<Port*>& ports,
                                  const NodeConfig& node, const RunOptions& options) {
  EmulationSettings settings{
      .strategy = options.strategy,
      .workload = create_workload_spec(plan, ports.front()->node, options.strategy),
      .cache_bytes = node.cache_bytes,
      .custody_bytes = node.custody_bytes,
      .pending_limit = node.pending_limit,
      .has_adaptive_delay = node.has_adaptive_delay,
      .fault_socket = path("../..") / kFaultSocketFile};
  for (const Port* port : ports) settings.devices.push_back(port->device);
  return settings;
}

std::string format_node_list(const SitePlan& plan, const std::vector<ProcessSpec>& processes,
                             std::size_t host) {
  boost::json::array list;
  for (NodeIndex index = 0; index < plan.nodes.size(); ++index) {
    if (!processes[index].has_program() || processes[index].host != host) continue;
    const PlannedNode& node = plan.nodes[index];
    list.push_back(
        {{"index", index},
         {"label", node.label},
         {"role", boost::describe::enum_to_string(node.role, "")},
         {"position", {node.get_position().x, node.get_position().y}},
         {"directory", processes[index].directory.string()},
         {"control_socket", (processes[index].directory / kControlSocketFile).string()}});
  }
  return serialize(list) + '\n';
}

void write_crowd_files(const SitePlan& plan, const ProcessSpec& process, const NodeConfig& phone) {
  CrowdSettings settings{.site_certificate_path = "site.cert", .cache_bytes = phone.cache_bytes};
  for (const NodeIndex page : process.pages)
    settings.workloads.push_back(create_workload_spec(plan, page));
  save_certificate(*phone.site_certificate, process.directory / settings.site_certificate_path);
  write_text_file(process.directory / kSettingsFile, encode_crowd_settings(settings));
}

}  // namespace

void create_site_directory(const SitePlan& plan, const SiteNetwork& network,
                           const std::vector<ProcessSpec>& processes, const RunOptions& options,
                           const EmulatorOptions& emulator_options,
                           const std::string& multicast_releases_path) {
  const path node_list = options.output_directory / "nodes.json";
  const path root = absolute(options.output_directory) / "nodes";
  if (exists(root) && !exists(node_list)) {
    throw_invalid_input("{} exists and is not from an earlier run; choose another output directory",
                        root.string());
  }
  remove_all(root);
  create_directories(options.output_directory);
  write_text_file(node_list, format_node_list(plan, processes, emulator_options.host_index));

  const std::vector<NodeConfig> configs = create_node_configs(plan);
  for (ProcessIndex index = 0; index < processes.size(); ++index) {
    const ProcessSpec& process = processes[index];
    if (!process.has_program() || process.host != emulator_options.host_index) continue;
    if (index >= plan.nodes.size()) {
      write_crowd_files(plan, process, configs[process.pages.front()]);
      continue;
    }
    write_config(process.directory, index, plan.nodes[index], configs[index], emulator_options);
    EmulationSettings settings =
        create_settings(plan, network.get_ports(index), configs[index], options);
    settings.multicast_releases_path = multicast_releases_path;
    settings.has_real_gateway = emulator_options.has_real_gateways && index < plan.pole_count;
    settings.workload.is_http_server &= !settings.has_real_gateway;
    write_text_file(process.directory / kSettingsFile, encode_settings(settings));
  }
}

}  // namespace ridgecast::testbed
