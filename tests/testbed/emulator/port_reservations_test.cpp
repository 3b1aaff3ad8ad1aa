#include "testbed/emulator/port_reservations.hpp"

#include <gtest/gtest.h>

namespace ridgecast::testbed {
namespace {

TEST(PortReservationsTest, APortIsHeldBeforeAndBetweenItsListeners) {
  using boost::asio::ip::tcp;
  PortReservations reservations;
  EXPECT_EQ(reservations.assign_port("127.0.0.1:8080"), "127.0.0.1:8080");
  const std::string address = reservations.assign_port("127.0.0.1:0");
  const tcp::endpoint endpoint(boost::asio::ip::address_v4::loopback(),
                               std::stoi(address.substr(address.find(':') + 1)));
  boost::asio::io_context io_context;
  for (int start_index = 0; start_index < 2; ++start_index) {
    EXPECT_THROW(tcp::socket(io_context, endpoint), boost::system::system_error);
    const tcp::acceptor listener(io_context, endpoint);
    EXPECT_NO_THROW(tcp::socket(io_context).connect(endpoint));
  }
}

}  // namespace
}  // namespace ridgecast::testbed
