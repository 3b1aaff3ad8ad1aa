#pragma once

#include "night/sleep_controller.hpp"
#include "runtime/config.hpp"

namespace ridgecast {

/// Returns the switch that has wifi.sh take the radios down, by a file in the daemon's runtime
/// directory. systemd removes that directory when the daemon stops, and it is in memory, so neither
/// a crash nor a boot leaves the radios off. `is_needed` keeps them on.
night::RadioSwitch create_radio_switch(const DaemonConfig& config, std::function<bool()> is_needed);

}  // namespace ridgecast
