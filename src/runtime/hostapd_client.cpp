#include "runtime/hostapd_client.hpp"

#include <spdlog/spdlog.h>

namespace ridgecast {
namespace {

/// Returns the global operating class of a 20 MHz channel (IEEE 802.11, table E-4).
unsigned get_operating_class(unsigned channel) {
  if (channel < 36) return 81;
  if (channel < 52) return 115;
  if (channel < 100) return 118;
  return channel < 149 ? 121 : 125;
}

}  // namespace

std::string format_transition_request(LinkAddress station,
                                      std::span<const AccessPoint> candidates) {
  std::array<std::uint8_t, sizeof station> bytes{};
  boost::endian::store_big_u64(bytes.data(), static_cast<std::uint64_t>(station));
  bytes[0] ^= 0x02;
  const MacAddress mac{bytes[0], bytes[1], bytes[2], bytes[5], bytes[6], bytes[7]};
  // `abridged` excludes every access point that is not listed, this one included.
  std::string command = fmt::format("BSS_TM_REQ {:02x} pref=1 abridged=1", fmt::join(mac, ":"));
  unsigned preference = 255;
  for (const auto& [bssid, channel] : candidates) {
    // BSSID information 7: reachable, same security. PHY type 7: HT. Subelement 3: preference.
    command += fmt::format(" neighbor={:02x},7,{},{},7,0301{:02x}", fmt::join(bssid, ":"),
                           get_operating_class(channel), channel, preference--);
  }
  return command;
}

HostapdClient::HostapdClient(const DeviceContext& context, const std::string& interface_name)
    : context_(context),
      endpoint_("/run/hostapd/" + interface_name),
      // An empty path makes Linux choose an abstract address, to which hostapd replies.
      socket_(context.loop.get_io_context(), Protocol::endpoint()) {
  socket_.non_blocking(true);
  receive_reply();
}

void HostapdClient::send_command(std::string_view command) {
  boost::system::error_code error;
  socket_.connect(endpoint_, error);  // hostapd may have restarted since the previous command.
  if (!error) socket_.send(boost::asio::buffer(command), 0, error);
  if (error) record_failure(error.message());
}

void HostapdClient::receive_reply() {
  const auto on_reply = [this](const boost::system::error_code& error, std::size_t size) {
    if (std::string_view(reply_.data(), size).starts_with("OK")) {
      context_.counters.increment("device.hostapd_commands");
    } else {
      record_failure(error ? error.message() : "hostapd refused it");
    }
    receive_reply();
  };
  socket_.async_receive(boost::asio::buffer(reply_),
                        context_.loop.bind_handler(lifetime_, on_reply));
}

void HostapdClient::record_failure(std::string_view reason) {
  constexpr std::string_view kCounter = "drop.hostapd_command";
  if (context_.counters.get_value(kCounter) == 0)
    spdlog::warn("a command to {} failed: {}", endpoint_.path(), reason);
  context_.counters.increment(kCounter);
}

}  // namespace ridgecast
