#pragma once

#include <boost/asio/ip/address.hpp>
#include <filesystem>

#include "node/node.hpp"

namespace ridgecast {

inline constexpr const char* kDefaultControlSocket = "/run/ridgecast/control.sock";

/// A numeric IP address or host name, and a port.
struct HostPort {
  std::string host;
  std::uint16_t port = 0;

  /// Throws boost::system::system_error unless `host` is a numeric address.
  template <typename Protocol>
  typename Protocol::endpoint to_endpoint() const {
    return {boost::asio::ip::make_address(host), port};
  }
};

using MacAddress = std::array<std::uint8_t, 6>;

/// A network interface on which the node finds its neighbours by link-local multicast.
struct InterfaceConfig {
  std::string name;
  std::uint16_t port = 56363;
  LinkProperties properties;  ///< The driver sets `local_address` and lowers `mtu`.
};

/// A configured UDP or TCP face to one peer.
struct TunnelConfig {
  enum class Protocol : std::uint8_t { udp, tcp };

  Protocol protocol = Protocol::udp;
  std::optional<HostPort> listen;
  std::optional<HostPort> remote;
  LinkProperties properties;  ///< `unicast_mbps` is the rate cap.
};

struct GatewayConfig {
  HostPort listen;
  /// The built web pages.
  std::filesystem::path web_root;
  /// SHA-256 of the operator's token. Absent: the operator's pages are refused.
  std::optional<Digest> operator_token_digest;
  std::size_t max_connections = 4096;
  std::size_t max_connections_per_address = 32;
  /// The emulator's fault socket, which the operator's map may use. No file can configure it.
  std::filesystem::path fault_socket;
  /// The emulator's replacement for the ARP table. No file can configure it.
  std::function<std::optional<LinkAddress>(const std::string& ip_address)> find_station;
  /// PEM files, each with a private key and its certificate chain. Empty: no HTTPS.
  std::vector<std::filesystem::path> tls_certificates;
  /// The player's URL and the Wi-Fi network's name at every pole. Empty: unknown.
  std::string player_url;
  std::string wifi_ssid;
  std::string wifi_password;  ///< Empty: the network is open.
};

/// The contents of ridgecastd.toml, with keys loaded and paths made absolute.
struct DaemonConfig {
  NodeConfig node;
  std::filesystem::path data_directory;
  /// Unix sockets for `ridgecast` and for stock NDN clients. Empty: no socket.
  std::filesystem::path control_socket;
  std::filesystem::path ndn_socket;
  std::filesystem::perms control_socket_mode{0600};
  std::filesystem::perms ndn_socket_mode{0666};
  /// A file that holds the state of charge in percent. Empty: mains power.
  std::filesystem::path battery_path;
  std::vector<InterfaceConfig> interfaces;
  std::vector<TunnelConfig> tunnels;
  std::optional<GatewayConfig> gateway;
  /// The radio.conf that the running fleet release has for this pole. Empty: the installed one.
  std::string radio_settings;
};

}  // namespace ridgecast
