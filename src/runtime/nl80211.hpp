#pragma once

#include <functional>
#include <memory>

#include "link/link_device.hpp"

struct nl_msg;
struct nl_sock;

namespace ridgecast {

/// One reading of a Wi-Fi driver. The values that the driver lacks are zero.
struct WirelessSample {
  /// The driver's own cumulative counters, which wrap.
  struct Station {
    LinkAddress address{};  ///< The modified EUI-64 form of its MAC address.
    std::uint32_t packet_count = 0;
    std::uint32_t retry_count = 0;
    std::uint32_t failed_count = 0;
    double link_mbps = 0;
  };

  bool is_wireless = false;
  bool is_access_point = false;
  TimePoint sampled_at;
  Duration busy_time{};
  /// The part of the busy time in which this radio was not transmitting.
  Duration foreign_busy_time{};
  /// Zero until a station has associated.
  Duration dtim_period{};
  std::uint16_t frequency_mhz = 0;
  std::uint16_t width_mhz = 0;               ///< 0 unless it is 20, 40 or 80.
  std::optional<std::size_t> rts_threshold;  ///< Absent if it was not read; 0 means never.
  std::vector<Station> stations;
};

/// Adds one message of an interface, wiphy, station or survey dump to `sample`.
void parse_nl80211_message(nl_msg& message, WirelessSample& sample);

/// A generic netlink socket for one network interface.
class Nl80211Socket {
 public:
  using MessageHandler = std::function<void(nl_msg&)>;

  explicit Nl80211Socket(unsigned interface_index);

  /// Blocks for as long as the driver waits for its firmware, which can be seconds.
  WirelessSample read_sample(bool is_rts_threshold_read);
  /// Subscribes to the events of an NL80211_MULTICAST_GROUP_*, and makes the socket non-blocking.
  /// Returns a descriptor that is readable when some are queued.
  int subscribe_to_group(const char* group);
  /// Reads the queued events without blocking. Returns true if the association has changed.
  bool read_association_events();
  /// Returns libnl's count of messages, or its negative error code.
  int receive_messages(const MessageHandler& handler);
  /// Blocks until the kernel has answered. With `on_dump_message`, the command is a dump. Returns 0
  /// or libnl's negative error code.
  int run_command(std::uint8_t command, const MessageHandler& add_attributes = {},
                  const MessageHandler& on_dump_message = {});

 private:
  void run_dump(std::uint8_t command, WirelessSample& sample);

  unsigned interface_index_;
  std::unique_ptr<nl_sock, void (*)(nl_sock*)> socket_;
  int family_ = -1;
};

}  // namespace ridgecast
