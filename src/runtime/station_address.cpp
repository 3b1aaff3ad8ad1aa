#include "runtime/station_address.hpp"

#include <fmt/format.h>
#include <netinet/ether.h>

#include <iterator>
#include <sstream>

#include "base/wire.hpp"

namespace ridgecast {

LinkAddress to_station_address(MacAddress mac) {
  mac[0] ^= 0x02;
  const std::uint8_t identifier[] = {mac[0], mac[1], mac[2], 0xff, 0xfe, mac[3], mac[4], mac[5]};
  return ByteReader(identifier).read_integer<LinkAddress>();
}

std::string format_mac_address(LinkAddress station, const char* separator) {
  std::array<std::uint8_t, sizeof station> bytes{};
  boost::endian::store_big_u64(bytes.data(), static_cast<std::uint64_t>(station));
  bytes[0] ^= 0x02;
  const MacAddress mac{bytes[0], bytes[1], bytes[2], bytes[5], bytes[6], bytes[7]};
  return fmt::format("{:02x}", fmt::join(mac, separator));
}

std::optional<LinkAddress> parse_station_address(std::string_view text) {
  ether_addr mac{};
  if (ether_aton_r(std::string(text).c_str(), &mac) == nullptr) return std::nullopt;
  return to_station_address(std::to_array(mac.ether_addr_octet));
}

std::optional<LinkAddress> find_station_address(std::istream& arp_table,
                                                std::string_view ip_address) {
  constexpr std::size_t kMacColumn = 3;
  for (std::string line; std::getline(arp_table, line);) {
    if (!line.starts_with(ip_address)) continue;
    std::istringstream row(line);
    const std::vector<std::string> columns(std::istream_iterator<std::string>(row), {});
    if (columns.size() <= kMacColumn || columns[0] != ip_address) continue;
    if (const auto station = parse_station_address(columns[kMacColumn])) return station;
  }
  return std::nullopt;
}

}  // namespace ridgecast
