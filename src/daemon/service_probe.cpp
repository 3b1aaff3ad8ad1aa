#include "daemon/service_probe.hpp"

#include <ifaddrs.h>
#include <net/if.h>

#include <boost/asio/read.hpp>
#include <sstream>

#include "daemon/release_config.hpp"
#include "fleet/order.hpp"
#include "wifi/wifi_channel.hpp"

namespace ridgecast {
namespace {

/// The gateway redirects other host names to the player's.
constexpr std::string_view kPlayerRequest =
    "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
constexpr std::string_view kSuccessStatus = "HTTP/1.1 200";

bool is_any_interface_running(const std::vector<std::string>& names) {
  ifaddrs* entries = nullptr;
  if (names.empty() || getifaddrs(&entries) != 0) return false;
  bool is_running = false;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next)
    is_running |=
        (entry->ifa_flags & IFF_RUNNING) != 0 && std::ranges::count(names, entry->ifa_name) > 0;
  freeifaddrs(entries);
  return is_running;
}

}  // namespace

ServiceProbe::ServiceProbe(EventLoop& loop, const DaemonConfig& config,
                           const std::string& gateway_url)
    : loop_(loop), socket_(loop.get_io_context()) {
  for (const InterfaceConfig& interface : config.interfaces) {
    if (interface.properties.is_access) access_interface_names_.push_back(interface.name);
  }
  services_.radio_digest = fleet::compute_file_id(to_bytes(config.radio_settings)).digest;
  services_.has_changed_radio_settings = has_new_radio_settings(config);
  services_.has_long_radar_check =
      config.radio_settings.find("ap0_radar_check_minutes=10") != std::string::npos;
  for (const std::string_view key : {"\nmesh0_channel=", "\nmesh1_channel="}) {
    const std::size_t offset = config.radio_settings.find(key);
    if (offset == std::string::npos) continue;
    WifiChannel channel;
    char separator = 0;
    std::istringstream(config.radio_settings.substr(offset + key.size())) >> channel.number >>
        separator >> channel.width_mhz;
    services_.backbone_channels.push_back({static_cast<std::uint16_t>(channel.get_frequency_mhz()),
                                           static_cast<std::uint16_t>(channel.width_mhz)});
  }
  if (!config.gateway) return;
  endpoint_.emplace(boost::asio::ip::make_address(config.gateway->listen.host),
                    std::stoi(gateway_url.substr(gateway_url.rfind(':') + 1)));
  services_.player_port = config.gateway->listen.port;
  services_.has_https = !config.gateway->tls_certificates.empty();
}

fleet::Services ServiceProbe::probe_services() {
  if (endpoint_ && services_.player_host.empty() && !socket_.is_open()) request_player();
  services_.has_access_interface = is_any_interface_running(access_interface_names_);
  return services_;
}

void ServiceProbe::request_player() {
  using boost::system::error_code;
  boost::asio::ip::tcp::endpoint destination = *endpoint_;
  // A listener on "::" accepts IPv4 too, and the host may have no IPv6 loopback address.
  if (destination.address().is_unspecified())
    destination.address(boost::asio::ip::address_v4::loopback());
  const auto on_response = loop_.bind_handler(lifetime_, [this](error_code error, std::size_t) {
    finish_request(!error && response_ == kSuccessStatus);
  });
  socket_.async_connect(destination, loop_.bind_handler(lifetime_, [=, this](error_code error) {
    // The request fits the empty send buffer, so this does not block.
    if (!error) socket_.send(boost::asio::buffer(kPlayerRequest), 0, error);
    if (error) return finish_request(false);
    response_.assign(kSuccessStatus.size(), '\0');
    boost::asio::async_read(socket_, boost::asio::buffer(response_), on_response);
  }));
}

void ServiceProbe::finish_request(bool has_answered) {
  boost::system::error_code ignored_error;
  socket_.close(ignored_error);
  if (has_answered) services_.player_host = endpoint_->address().to_string();
}

}  // namespace ridgecast
