#pragma once

#include <filesystem>

#include "testbed/scenario/site_plan.hpp"

/// The access links of a run with real gateways: the loopback interface of a new network
/// namespace, on which the kernel limits what each pole sends.
namespace ridgecast::testbed {

/// Runs `ip` or `tc`. Throws, with its output, if it fails.
void run_network_tool(const std::vector<std::string>& arguments);

/// Returns the TCP payload rate of an access radio that is alone on its channel, with full
/// aggregates and the mean of the scenario's loss.
double compute_tcp_mbps(const RadioSettings& radio);

/// Moves the calling thread, and the threads and processes that it starts later, into a new network
/// namespace with every node's address. Throws Failure if that is not permitted.
void enter_site_namespace(const RadioSettings& access);

/// Limits each pole that is a key of `mbps_by_pole`, and shares its rate among the access
/// categories by their EDCA parameters. With `is_new`, it creates the queues; otherwise it changes
/// them. `script_path` is a file for the commands. Throws if `tc` fails.
void limit_access_links(const RadioSettings& access,
                        const std::map<NodeIndex, double>& mbps_by_pole, bool is_new,
                        const std::filesystem::path& script_path);

}  // namespace ridgecast::testbed
