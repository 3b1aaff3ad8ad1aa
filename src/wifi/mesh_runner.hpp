#pragma once

#include "wifi/mesh_radio.hpp"

namespace ridgecast {

struct MeshSettings {
  std::string interface_name;
  std::string mesh_id;
  WifiChannel channel;
  MeshPower power;
  /// For a mesh that was found by a scan. Its plan may have another width, and so other levels.
  MeshPower search_power;
  /// The legal channels on which the site's mesh may be. If empty, the pole never scans.
  std::vector<WifiChannel> search_channels;
};

/// Keeps one radio in the site's mesh, and off a channel with radar. `query_majority` runs on
/// another thread and returns whether the daemon reaches most of the site, if that is known.
/// Throws if the interface must be created again.
[[noreturn]] void run_mesh(const MeshSettings& settings,
                           const std::function<std::optional<bool>()>& query_majority);

}  // namespace ridgecast
