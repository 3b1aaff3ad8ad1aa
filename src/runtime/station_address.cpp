#include "runtime/station_address.hpp"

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

std::optional<LinkAddress> find_station_address(std::istream& arp_table,
                                                std::string_view ip_address) {
  constexpr std::size_t kMacColumn = 3;
  for (std::string line; std::getline(arp_table, line);) {
    if (!line.starts_with(ip_address)) continue;
    std::istringstream row(line);
    const std::vector<std::string> columns(std::istream_iterator<std::string>(row), {});
    ether_addr mac{};
    if (columns.size() > kMacColumn && columns[0] == ip_address &&
        ether_aton_r(columns[kMacColumn].c_str(), &mac) != nullptr) {
      return to_station_address(std::to_array(mac.ether_addr_octet));
    }
  }
  return std::nullopt;
}

}  // namespace ridgecast
