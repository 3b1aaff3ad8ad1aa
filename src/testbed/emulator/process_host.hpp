#pragma once

#include "testbed/emulator/host_sockets.hpp"
#include "testbed/emulator/process_list.hpp"

namespace ridgecast::testbed {

/// Runs this host's share of `processes` for the first host, until that ends the run. Call in the
/// site's network namespace.
void run_process_host(const SitePlan& plan, const std::vector<ProcessSpec>& processes,
                      const RunOptions& options, const EmulatorOptions& emulator_options,
                      const HostSockets& sockets);

}  // namespace ridgecast::testbed
