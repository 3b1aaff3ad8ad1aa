#include "runtime/station_address.hpp"

#include <gtest/gtest.h>

#include <sstream>

namespace ridgecast {
namespace {

TEST(StationAddressTest, FindsTheEui64OfAnArpEntry) {
  const auto find_address = [](std::string_view ip_address) {
    std::istringstream table(
        "IP address       HW type     Flags       HW address            Mask     Device\n"
        "10.0.0.21        0x1         0x2         02:00:00:00:00:01     *        ap0\n"
        "10.0.0.2         0x1         0x2         a4:5e:60:0b:1c:2d     *        ap0\n");
    return find_station_address(table, ip_address);
  };
  EXPECT_EQ(find_address("10.0.0.2"), LinkAddress{0xa65e60fffe0b1c2d});
  EXPECT_EQ(find_address("10.0.0.3"), std::nullopt);
}

}  // namespace
}  // namespace ridgecast
