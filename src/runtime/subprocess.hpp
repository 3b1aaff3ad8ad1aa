#pragma once

#include <chrono>
#include <string>
#include <vector>

namespace ridgecast {

struct ProgramResult {
  bool has_succeeded = false;
  /// Standard output and standard error, with no final white space.
  std::string output;
};

/// Runs `arguments[0]`, which is looked up in PATH, to its end. Throws if it cannot be started.
ProgramResult run_program(std::vector<std::string> arguments);

/// Runs `arguments[0]` to its end as a child that dies with this process, and with an alarm after
/// `watchdog_timeout`. Passes SIGINT and SIGTERM on, and returns true if one of them arrived.
bool supervise_program(std::vector<std::string> arguments, std::chrono::seconds watchdog_timeout);

/// Replaces this process with `arguments[0]`. Throws if it cannot be started.
[[noreturn]] void execute_program(std::vector<std::string> arguments);

}  // namespace ridgecast
