#pragma once

#include <filesystem>
#include <optional>

#include "base/scheduler.hpp"

namespace ridgecast {

/// Reads a state of charge in percent from a file every few seconds, and reports it as a fraction.
/// While the file is unreadable it logs one warning and reports std::nullopt.
class BatteryMonitor {
 public:
  BatteryMonitor(Scheduler& scheduler, std::filesystem::path path,
                 std::function<void(std::optional<double> fraction)> on_level);

 private:
  void poll_file();

  std::filesystem::path path_;
  std::function<void(std::optional<double>)> on_level_;
  bool is_failing_ = false;
  Timer poll_timer_;
};

}  // namespace ridgecast
