#include "runtime/battery_monitor.hpp"

#include <spdlog/spdlog.h>

#include "runtime/failure.hpp"
#include "runtime/files.hpp"

namespace ridgecast {
namespace {

constexpr Duration kPollInterval = 5s;

double read_percentage(const std::filesystem::path& path) {
  const std::string text = read_small_file(path);
  char* end = nullptr;
  const double percentage = std::strtod(text.c_str(), &end);
  if (end == text.c_str() || !(percentage >= 0 && percentage <= 100)) {
    throw_invalid_input("{} does not start with a percentage from 0 to 100", path.string());
  }
  return percentage;
}

}  // namespace

BatteryMonitor::BatteryMonitor(Scheduler& scheduler, std::filesystem::path path,
                               std::function<void(std::optional<double>)> on_level)
    : path_(std::move(path)),
      on_level_(std::move(on_level)),
      poll_timer_(scheduler, [this] { poll_file(); }) {
  poll_file();
}

void BatteryMonitor::poll_file() {
  poll_timer_.start_after(kPollInterval);
  try {
    on_level_(read_percentage(path_) / 100);
    is_failing_ = false;
  } catch (const Failure& failure) {
    if (!std::exchange(is_failing_, true)) spdlog::warn("battery level: {}", failure.what());
    on_level_(std::nullopt);
  }
}

}  // namespace ridgecast
