#include "wifi/mesh_runner.hpp"

#include <spdlog/spdlog.h>

#include <future>
#include <set>

#include "runtime/event_loop.hpp"
#include "runtime/system_random.hpp"
#include "wifi/mesh_search.hpp"

namespace ridgecast {
namespace {

class MeshRunner {
 public:
  MeshRunner(const MeshSettings& settings, std::function<std::optional<bool>()> query_majority)
      : settings_(settings),
        query_majority_(std::move(query_majority)),
        radio_(settings.interface_name, settings.mesh_id),
        channel_(settings.channel),
        power_(settings.power) {}

  /// Joins `channel_`, stays until there is radar or a scan is due, and selects the next channel.
  void run_cycle() {
    if (radio_.join_mesh(channel_, power_)) {
      spdlog::info("{} is on channel {} at {} dBm", settings_.interface_name,
                   format_wifi_channel(channel_), power_.transmit_dbm);
      const bool has_radar = wait_for_radar_or_search();
      radio_.leave_mesh();
      if (has_radar) spdlog::warn("{} has stopped for radar", settings_.interface_name);
    } else {
      spdlog::warn("{} cannot use channel {}: radar blocks it, or the radio lacks it",
                   settings_.interface_name, format_wifi_channel(channel_));
      radio_.wait_for_radar(channel_, MeshSearchSchedule::kIsolationTimeout);
    }
    search_channels();
  }

 private:
  /// Returns true for radar.
  bool wait_for_radar_or_search() {
    schedule_.restart(EventLoop::read_clock(), channel_ == settings_.channel,
                      random_.draw_duration(0s, MeshSearchSchedule::kMaxScanJitter));
    while (!radio_.wait_for_radar(channel_, MeshSearchSchedule::kUpdateInterval)) {
      has_peer_ = radio_.has_live_peer();
      if (!settings_.search_channels.empty() &&
          schedule_.update(EventLoop::read_clock(), has_peer_, poll_majority())) {
        return false;
      }
    }
    return true;
  }

  /// Returns the answer to the previous query, so that a hung daemon cannot delay a radar event.
  std::optional<bool> poll_majority() {
    if (majority_.valid() && majority_.wait_for(0s) != std::future_status::ready) return {};
    const std::optional<bool> has_majority = majority_.valid() ? majority_.get() : std::nullopt;
    majority_ = std::async(std::launch::async, query_majority_);
    return has_majority;
  }

  void search_channels() {
    std::set<int> numbers;
    for (const WifiChannel& channel : settings_.search_channels) numbers.insert(channel.number);
    std::vector<WifiChannel> beacons;
    for (const int number : numbers) {
      for (const WifiChannel& channel :
           radio_.scan_channel(number, settings_.search_power.peering_threshold_dbm)) {
        if (std::ranges::count(settings_.search_channels, channel) > 0) beacons.push_back(channel);
      }
    }
    channel_ = select_mesh_channel(beacons, channel_, settings_.channel);
    const bool is_as_planned = channel_ == settings_.channel && (has_peer_ || beacons.empty());
    power_ = is_as_planned ? settings_.power : settings_.search_power;
    spdlog::info("{} has heard {} poles in a scan", settings_.interface_name, beacons.size());
  }

  const MeshSettings& settings_;
  std::function<std::optional<bool>()> query_majority_;
  /// Its destructor waits for the query, so it comes before `radio_`, which must stop first.
  std::future<std::optional<bool>> majority_;
  MeshRadio radio_;
  SystemRandom random_;
  MeshSearchSchedule schedule_;
  WifiChannel channel_;
  MeshPower power_;
  bool has_peer_ = false;
};

}  // namespace

void run_mesh(const MeshSettings& settings,
              const std::function<std::optional<bool>()>& query_majority) {
  MeshRunner runner(settings, query_majority);
  while (true) runner.run_cycle();
}

}  // namespace ridgecast
