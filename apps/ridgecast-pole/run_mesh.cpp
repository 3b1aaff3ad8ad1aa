#include "run_mesh.hpp"

#include "control/client.hpp"
#include "wifi/mesh_runner.hpp"

namespace ridgecast::cli {
namespace {

struct RunMeshOptions : CommonOptions {
  MeshSettings settings;
  std::string channel;
  std::vector<std::string> search_channels;
  std::ptrdiff_t min_route_count = 0;
  std::filesystem::path socket_path;
};

std::optional<bool> query_majority(const RunMeshOptions& options) {
  if (options.min_route_count == 0) return std::nullopt;
  try {
    const nlohmann::json status = control::Client(options.socket_path).get_status();
    // Most poles may be asleep, and a scan would interrupt the routes that remain.
    if (status.value("is_night", false)) return std::nullopt;
    const nlohmann::json& routes = status.at("routes");
    return std::count_if(routes.begin(), routes.end(), [](const nlohmann::json& route) {
             return route.at("is_pole") == true;
           }) >= options.min_route_count;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

void run_mesh_command(const RunMeshOptions& options) {
  MeshSettings settings = options.settings;
  settings.channel = parse_wifi_channel(options.channel);
  for (const std::string& text : options.search_channels) {
    if (!text.empty()) settings.search_channels.push_back(parse_wifi_channel(text));
  }
  run_mesh(settings, [&] { return query_majority(options); });
}

void add_power_options(CLI::App& command, const std::string& prefix, MeshPower& power) {
  command.add_option(prefix + "power", power.transmit_dbm, "Transmit power in dBm")
      ->check(CLI::Range(0, 36))
      ->required();
  command.add_option(prefix + "threshold", power.peering_threshold_dbm, "The weakest peer in dBm")
      ->check(CLI::Range(-120, -1))
      ->required();
}

}  // namespace

void add_run_mesh_command(CLI::App& app) {
  auto [command, options] =
      add_command(app,
                  {"run-mesh",
                   "Keep a backbone radio in the site's mesh; the provisioned wifi.sh calls this",
                   {"ridgecast-pole run-mesh mesh0 --mesh-id site --channel 100/80 --power 8 "
                    "--threshold -73 --search-power 14 --search-threshold -79"}},
                  run_mesh_command);
  command.add_option("INTERFACE", options.settings.interface_name, "An 802.11s interface")
      ->required();
  command.add_option("--mesh-id", options.settings.mesh_id, "The mesh's name")->required();
  command.add_option("--channel", options.channel, "NUMBER/WIDTH")->required();
  add_power_options(command, "--", options.settings.power);
  command
      .add_option("--search-channels", options.search_channels,
                  "Where to look for the mesh if it is not on --channel")
      ->delimiter(',');
  add_power_options(command, "--search-", options.settings.search_power);
  command.add_option("--min-routes", options.min_route_count,
                     "Also search while the daemon reaches fewer poles than this");
  add_socket_option(command, options.socket_path);
}

}  // namespace ridgecast::cli
