#include "telemetry/alerts.hpp"

#include <fmt/format.h>

namespace ridgecast::telemetry {
namespace {

constexpr Percent kLowBatteryPercent = 20;
constexpr Percent kCriticalBatteryPercent = 10;
constexpr Percent kHighLossPercent = 50;
constexpr Percent kSaturatedBusyPercent = 90;
constexpr Percent kFullCustodyPercent = 90;

void append_alerts(std::vector<Alert>& alerts, NodeId pole, const PoleReport& report) {
  if (const Percent battery = report.battery_percent.value_or(100); battery < kLowBatteryPercent) {
    alerts.push_back(
        {pole, battery < kCriticalBatteryPercent,
         fmt::format("Battery at {}%. Check the panel or swap the battery.", battery)});
  }
  if (report.custody_limit_bytes > 0) {
    const std::uint64_t used = 100 * report.custody_used_bytes / report.custody_limit_bytes;
    if (used >= kFullCustodyPercent) {
      alerts.push_back({pole, false, fmt::format("Custody store {}% full. Add storage.", used)});
    }
  }
  if (report.lost_segment_count > 0) {
    alerts.push_back(
        {pole, false,
         fmt::format("Disk lost {} segments. Check the SD card.", report.lost_segment_count)});
  }
  if (report.loss_percent >= kHighLossPercent) {
    alerts.push_back(
        {pole, false,
         fmt::format("Links lose {}% of frames. Check the antenna.", report.loss_percent)});
  }
  if (const Percent busy = std::max(report.backbone_busy_percent, report.access_busy_percent);
      busy >= kSaturatedBusyPercent) {
    alerts.push_back({pole, false, fmt::format("Channel {}% busy. Look for interference.", busy)});
  }
}

}  // namespace

std::vector<Alert> find_alerts(const std::vector<PoleStatus>& poles) {
  std::vector<Alert> alerts;
  for (const PoleStatus& pole : poles) {
    if (pole.is_silent) {
      alerts.push_back({pole.id, true, "Silent. Check its power and its backbone antenna."});
    } else if (pole.report) {
      append_alerts(alerts, pole.id, *pole.report);
    }
  }
  std::ranges::stable_sort(alerts, std::greater(), &Alert::is_critical);
  return alerts;
}

}  // namespace ridgecast::telemetry
