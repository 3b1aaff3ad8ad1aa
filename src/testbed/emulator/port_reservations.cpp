#include "testbed/emulator/port_reservations.hpp"

namespace ridgecast::testbed {

std::string PortReservations::assign_port(const std::string& address) {
  using boost::asio::ip::tcp;
  if (!address.ends_with(":0")) return address;
  tcp::socket& socket = sockets_.emplace_back(io_context_, tcp::endpoint());
  socket.set_option(tcp::socket::reuse_address(true));
  return address.substr(0, address.size() - 1) + std::to_string(socket.local_endpoint().port());
}

}  // namespace ridgecast::testbed
