// Usage: wifi_probe INTERFACE
//
// Drives the daemon's interface device directly. It answers each line of standard input with the
// device's state as one line of JSON. Stations and BSSIDs are MAC addresses.
//
//     send STATION                         one frame in each access category
//     move STATION [BSSID FREQUENCY]...
//     disassociate STATION
//     transmit STATION COUNT FIELDS        COUNT full frames; FIELDS is hexadecimal
//     capture [SENDER | PREFIX]...         sets the capture filter; a PREFIX is hexadecimal
//     take_captures                        answers with the frames and counters, and clears them
//     status

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/read_until.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "runtime/devices.hpp"
#include "runtime/station_address.hpp"

namespace ridgecast {
namespace {

CaptureFilter parse_capture_filter(std::istringstream& words) {
  CaptureFilter filter;
  for (std::string word; words >> word;) {
    if (const auto sender = parse_station_address(word)) {
      filter.senders.push_back(*sender);
    } else {
      boost::algorithm::unhex(word, std::back_inserter(filter.field_prefixes.emplace_back()));
    }
  }
  return filter;
}

void run_command(LinkDevice& device, std::istringstream words) {
  std::string command, argument;
  words >> command;
  if (command == "capture") return device.set_capture_filter(parse_capture_filter(words));
  words >> argument;
  const LinkAddress station = parse_station_address(argument).value_or(LinkAddress{});
  for (std::uint8_t category = 0; command == "send" && category < kAccessCategoryCount;
       ++category) {
    device.send_frame(station, {.fragment = Buffer(to_bytes(fmt::format("category {}", category)))},
                      AccessCategory{category});
  }
  if (command == "move") {
    std::vector<AccessPointId> candidates;
    for (std::uint16_t frequency = 0; words >> argument >> frequency;)
      candidates.push_back({parse_station_address(argument).value(), frequency});
    device.request_station_move(station, candidates);
  }
  if (int count = 0; command == "transmit" && words >> count >> argument) {
    Frame frame{.fragment = Buffer(Bytes(1300))};
    boost::algorithm::unhex(argument, std::back_inserter(frame.fields));
    while (count-- > 0) device.send_frame(station, frame, AccessCategory::best_effort);
  }
  if (command == "disassociate") device.disassociate_station(station);
}

void serve_commands(const std::string& interface_name) {
  const InterfaceConfig config{
      .name = interface_name,
      .port = 9,
      .properties = {.is_access = true, .unicast_mbps = 54, .broadcast_mbps = 54}};
  EventLoop loop;
  Counters counters;
  std::unique_ptr<LinkDevice> device;
  nlohmann::json events = nlohmann::json::array();
  // By "SENDER ADDRESSEE FIELDS FRAGMENT_SIZE".
  std::map<std::string, unsigned> capture_counts;
  loop.call_node([&] {
    device = create_interface_device({loop, counters, [](LinkAddress, ByteSpan) {}, [] {}, [] {}},
                                     config);
    device->set_capture_handler([&](LinkAddress sender, LinkAddress addressee, const Frame& frame) {
      ++capture_counts[fmt::format("{} {} {:02x} {}", format_mac_address(sender),
                                   format_mac_address(addressee), fmt::join(frame.fields, ""),
                                   frame.fragment.size())];
    });
    device->set_station_event_handler([&](const StationEvent& event) {
      events.push_back({format_mac_address(event.station), event.is_associated});
    });
  });
  boost::asio::posix::stream_descriptor input(loop.get_io_context(), STDIN_FILENO);
  while (true) {
    std::string line;
    std::optional<boost::system::error_code> result;
    async_read_until(input, boost::asio::dynamic_buffer(line), '\n',
                     [&](const boost::system::error_code& error, std::size_t) { result = error; });
    while (!result) loop.get_io_context().run_one();
    if (*result) return;
    loop.call_node([&] { run_command(*device, std::istringstream(line)); });
    const std::optional<AccessPointId> id = device->get_access_point_id();
    if (line.starts_with("take_captures")) {
      std::cout << nlohmann::json{{"frames", std::exchange(capture_counts, {})},
                                  {"counters", std::exchange(counters, {}).get_values()}}
                << std::endl;
      continue;
    }
    std::cout << nlohmann::json{{"bssid", id ? format_mac_address(id->address) : ""},
                                {"frequency", id ? id->channel_id : 0},
                                {"station_count", device->get_station_count()},
                                {"events", events},
                                {"failure_count", counters.get_value("drop.hostapd_command")}}
              << std::endl;
  }
}

}  // namespace
}  // namespace ridgecast

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) return 2;
  ridgecast::serve_commands(arguments[1]);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
