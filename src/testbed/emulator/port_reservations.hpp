#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <string>
#include <vector>

namespace ridgecast::testbed {

/// Holds TCP ports for daemons, so that no other process gets one before a daemon starts or while
/// it restarts. A listener can bind a held port if it sets SO_REUSEADDR.
class PortReservations {
 public:
  /// Returns `address`, which is "HOST:PORT", with port 0 replaced by a newly reserved port.
  std::string assign_port(const std::string& address);

 private:
  boost::asio::io_context io_context_;
  std::vector<boost::asio::ip::tcp::socket> sockets_;
};

}  // namespace ridgecast::testbed
