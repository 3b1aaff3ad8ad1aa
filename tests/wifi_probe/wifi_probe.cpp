// Usage: wifi_probe INTERFACE STATION
//
// Drives the daemon's interface device directly. It sends STATION (a hexadecimal LinkAddress) one
// frame in each access category, and asks it to move to 02:00:00:00:04:00 on channel 11.

#include <fmt/core.h>

#include "runtime/devices.hpp"

int main(int argument_count, char** arguments) try {
  using namespace ridgecast;
  if (argument_count != 3) return 2;
  const LinkAddress station{std::stoull(arguments[2], nullptr, 16)};
  const InterfaceConfig config{
      .name = arguments[1],
      .port = 9,
      .properties = {.is_access = true, .unicast_mbps = 54, .broadcast_mbps = 54},
      .neighbor_access_points = {{{2, 0, 0, 0, 4, 0}, 11}}};
  EventLoop loop;
  Counters counters;
  std::unique_ptr<LinkDevice> device;
  const auto run_until = [&](const auto& is_done) {
    while (!is_done()) loop.get_io_context().run_one();
  };
  loop.call_node([&] {
    device = create_interface_device({loop, counters, {}, [] {}, [] {}}, config);
  });
  run_until([&] { return device->get_properties().has_access_categories; });
  loop.call_node([&] {
    for (std::uint8_t category = 0; category < kAccessCategoryCount; ++category) {
      device->send_frame(station,
                         {.fragment = Buffer(to_bytes(fmt::format("category {}", category)))},
                         AccessCategory{category});
    }
  });
  run_until(
      [&] { return counters.get_value("device.acknowledged_frames") == kAccessCategoryCount; });
  loop.call_node([&] { device->request_station_move(station, {}); });
  run_until([&] { return counters.get_value("device.hostapd_commands") == 1; });
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
