#pragma once

#include <istream>

#include "runtime/config.hpp"

namespace ridgecast {

inline constexpr const char* kArpTablePath = "/proc/net/arp";

/// Returns the modified EUI-64 form of `mac`.
LinkAddress to_station_address(MacAddress mac);
std::string format_mac_address(LinkAddress station, const char* separator = ":");
/// Returns the modified EUI-64 form of a MAC address such as "02:00:00:00:00:01".
std::optional<LinkAddress> parse_station_address(std::string_view text);

/// Returns the address of the neighbour that has `ip_address` in the text of kArpTablePath.
std::optional<LinkAddress> find_station_address(std::istream& arp_table,
                                                std::string_view ip_address);

}  // namespace ridgecast
