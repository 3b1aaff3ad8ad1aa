#pragma once

#include <boost/asio/ip/address_v4.hpp>

#include "testbed/radio/traffic.hpp"

/// The addresses in the network namespace of a run with real gateways.
namespace ridgecast::testbed {

inline constexpr const char* kSiteSubnet = "10.0.0.0/8";
/// The part of kSiteSubnet that the nodes take. Other clients can use the rest.
inline constexpr const char* kNodeSubnet = "10.0.0.0/14";
inline constexpr std::uint32_t kFirstSiteAddress = 0x0a000001;
inline constexpr std::uint16_t kGatewayPort = 80;

inline boost::asio::ip::address_v4 to_ip_address(NodeIndex node) {
  return boost::asio::ip::address_v4(kFirstSiteAddress + node);
}

/// Takes the place of a pole's ARP table.
inline std::optional<LinkAddress> find_site_station(const std::string& ip_address) {
  boost::system::error_code error;
  const NodeIndex node =
      boost::asio::ip::make_address_v4(ip_address, error).to_uint() - kFirstSiteAddress;
  return error || node >= kMaxNodeCount ? std::nullopt : std::optional(to_link_address(node));
}

}  // namespace ridgecast::testbed
