#include "testbed/emulator/site_directory.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <boost/json.hpp>

#include "control/key_files.hpp"
#include "testbed/emulated_node/protocol.hpp"
#include "testbed/history/text_file.hpp"

namespace ridgecast::testbed {
namespace {

using std::filesystem::path;

constexpr const char* kControlSocketFile = "control.sock";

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

void add_gateway(toml::table& config, const std::string& address, const EmulatorOptions& options) {
  toml::table gateway{{"listen", address}};
  if (!options.web_root.empty()) gateway.insert("web_root", absolute(options.web_root).string());
  config.insert("gateway", gateway);
  if (options.operator_token.empty()) return;
  const Digest digest = compute_sha256(to_bytes(options.operator_token));
  config.insert("operator_token_sha256", fmt::format("{:02x}", fmt::join(digest, "")));
}

void write_config(const path& directory, const PlannedNode& planned, const NodeConfig& node,
                  const EmulatorOptions& options) {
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
      .fault_socket = path("../..") / kFaultSocketFile};
  for (const Port* port : ports) settings.devices.push_back(port->device);
  return settings;
}

std::string format_node_list(const SitePlan& plan, const std::vector<path>& directories) {
  boost::json::array list;
  for (NodeIndex index = 0; index < plan.nodes.size(); ++index) {
    const PlannedNode& node = plan.nodes[index];
    list.push_back({{"index", index},
                    {"label", node.label},
                    {"role", boost::describe::enum_to_string(node.role, "")},
                    {"position", {node.get_position().x, node.get_position().y}},
                    {"directory", directories[index].string()},
                    {"control_socket", (directories[index] / kControlSocketFile).string()}});
  }
  return serialize(list) + '\n';
}

}  // namespace

std::vector<path> create_site_directory(const SitePlan& plan, const SiteNetwork& network,
                                        const RunOptions& options,
                                        const EmulatorOptions& emulator_options,
                                        const std::string& multicast_releases_path) {
  const path root = absolute(options.output_directory) / "nodes";
  const path node_list = options.output_directory / "nodes.json";
  if (exists(root) && !exists(node_list)) {
    throw_invalid_input("{} exists and is not from an earlier run; choose another output directory",
                        root.string());
  }
  remove_all(root);
  std::vector<path> directories;
  directories.reserve(plan.nodes.size());
  for (const PlannedNode& node : plan.nodes) directories.push_back(root / to_file_name(node.label));
  write_text_file(node_list, format_node_list(plan, directories));

  const std::vector<NodeConfig> configs = create_node_configs(plan);
  for (NodeIndex index = 0; index < plan.nodes.size(); ++index) {
    write_config(directories[index], plan.nodes[index], configs[index], emulator_options);
    EmulationSettings settings =
        create_settings(plan, network.get_ports(index), configs[index], options);
    settings.multicast_releases_path = multicast_releases_path;
    write_text_file(directories[index] / kSettingsFile, encode_settings(settings));
  }
  return directories;
}

}  // namespace ridgecast::testbed
