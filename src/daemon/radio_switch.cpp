#include "daemon/radio_switch.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "runtime/files.hpp"

namespace ridgecast {
namespace {

/// Holds the uptime in seconds at which wifi.sh ends the sleep, even if the daemon hangs.
constexpr const char* kSleepPath = "/run/ridgecast/radios-off";
/// A wifi.sh that follows kSleepPath creates it. With an earlier one, phones would join a pole that
/// does not answer, and no power would be saved.
constexpr const char* kSwitchMarkerPath = "/run/ridgecast-radio-switch";

void write_sleep_file(Duration duration) try {
  std::filesystem::remove(kSleepPath);
  if (duration <= 0s) return;
  const Duration uptime = from_seconds(std::stod(read_small_file("/proc/uptime")));
  create_file(kSleepPath, fmt::format("{}\n", (uptime + duration) / 1s),
              FileAccess::world_readable);
} catch (const std::runtime_error& error) {
  spdlog::error("cannot switch the radios: {}", error.what());
}

}  // namespace

night::RadioSwitch create_radio_switch(const DaemonConfig& config,
                                       std::function<bool()> is_needed) {
  const bool has_radios = !config.interfaces.empty();
  return {[has_radios, is_needed = std::move(is_needed)] {
            return !is_needed() && (!has_radios || access(kSwitchMarkerPath, F_OK) == 0);
          },
          [has_radios](Duration duration) {
            spdlog::info("{}",
                         duration > 0s ? fmt::format("asleep for {} s", duration / 1s) : "awake");
            if (has_radios) write_sleep_file(duration);
          }};
}

}  // namespace ridgecast
