#include "wifi/wifi_channel.hpp"

#include <regex>

#include "runtime/failure.hpp"

namespace ridgecast {

std::string format_wifi_channel(const WifiChannel& channel) {
  return fmt::format("{}/{}", channel.number, channel.width_mhz);
}

WifiChannel parse_wifi_channel(const std::string& text) {
  std::smatch match;
  if (!std::regex_match(text, match, std::regex(R"((\d{2,3})/(20|40|80))"))) {
    throw_invalid_input("channel {:?} is invalid; expected NUMBER/WIDTH, such as 100/80", text);
  }
  return {std::stoi(match[1]), std::stoi(match[2])};
}

}  // namespace ridgecast
