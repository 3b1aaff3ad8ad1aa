#pragma once

#include "testbed/driver/run_options.hpp"
#include "testbed/scenario/site_plan.hpp"

namespace ridgecast::testbed {

struct EmulatorOptions {
  std::filesystem::path daemon_program;
  /// Every pole runs its HTTP gateway, and the on-site browsers are pages in a few processes of
  /// `crowd_program`, which connect over real TCP.
  bool has_real_gateways = false;
  std::filesystem::path crowd_program;
  /// The "HOST:PORT" of each host of the run, and the index of this one. Empty: there is no other.
  std::vector<std::string> host_addresses;
  std::size_t host_index = 0;
  /// The "HOST:PORT" of each node that runs the HTTP gateway, by label. If there is one, the
  /// emulator also accepts faults on faults.sock in the output directory.
  std::map<std::string, std::string> gateway_addresses;
  std::filesystem::path web_root;  ///< Empty: the installed pages.
  std::string operator_token;      ///< Empty: the operator's pages are refused.
};

/// The subcommand of `crowd_program` that takes a file of CrowdSettings.
inline constexpr const char* kCrowdCommand = "emulate-crowd";

/// Runs `plan` in real time with one daemon process for each node, and, on the first host, writes
/// its history and airtime.csv. Throws Failure if the host is too small, a daemon ends by itself,
/// or SIGINT or SIGTERM arrives. No daemon outlives the call or the process.
void run_emulation(const SitePlan& plan, const RunOptions& options,
                   const EmulatorOptions& emulator_options);

}  // namespace ridgecast::testbed
