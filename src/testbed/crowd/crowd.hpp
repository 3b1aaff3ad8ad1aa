#pragma once

#include <filesystem>

namespace ridgecast::testbed {

/// Runs the pages in the CrowdSettings at `settings_path` against real gateways, for the emulator
/// on standard input. The process ends with the emulator.
void run_crowd(const std::filesystem::path& settings_path);

}  // namespace ridgecast::testbed
