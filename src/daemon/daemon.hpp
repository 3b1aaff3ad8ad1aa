#pragma once

#include "fleet/release_host.hpp"
#include "runtime/config.hpp"
#include "runtime/host_device.hpp"

namespace ridgecast {

/// What the emulator or the launcher changes in a daemon. The objects outlive the Daemon.
struct DaemonOverrides {
  /// These create faces 0, 1, ..., before the configured ones.
  std::vector<std::function<std::unique_ptr<LinkDevice>(const DeviceContext&)>> device_factories;
  Strategy strategy;
  NodeObserver* observer = nullptr;
  Random* random = nullptr;
  std::function<std::chrono::seconds()> read_wall_clock;
  /// Without one, a pole passes fleet releases on and runs none.
  fleet::ReleaseHost* release_host = nullptr;
  /// Holds the store in place of `data_directory`, unless it is empty.
  std::filesystem::path store_directory;
};

/// A Node on real sockets and a real disk, with the services that `config` enables.
class Daemon {
 public:
  /// Throws Failure if the data directory or a socket cannot be opened.
  Daemon(EventLoop& loop, const DaemonConfig& config, const DaemonOverrides& overrides = {});
  ~Daemon();

  Node& get_node();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

/// Throws Failure, as a Daemon would, if a file that the gateway of `config` needs is unusable.
void check_config_files(const DaemonConfig& config);

/// Runs `loop` until SIGINT or SIGTERM arrives or its io_context is stopped.
void run_until_signal(EventLoop& loop);

}  // namespace ridgecast
