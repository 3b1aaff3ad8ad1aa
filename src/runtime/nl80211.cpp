#include "runtime/nl80211.hpp"

#include <linux/if_ether.h>
#include <linux/nl80211.h>
#include <netlink/genl/ctrl.h>

#include "runtime/netlink_attributes.hpp"
#include "runtime/station_address.hpp"

namespace ridgecast {
namespace {

WirelessSample::Station parse_station(const nlattr* mac_attribute, const nlattr* info) {
  MacAddress mac{};
  nla_memcpy(mac.data(), mac_attribute, sizeof mac);
  const auto get_count = [&](int type) {
    return find_integer<std::uint32_t>(info, type).value_or(0);
  };
  const auto rate_100_kbps = find_integer<std::uint32_t>(
      find_attribute(info, NL80211_STA_INFO_TX_BITRATE), NL80211_RATE_INFO_BITRATE32);
  return {to_station_address(mac), get_count(NL80211_STA_INFO_TX_PACKETS),
          get_count(NL80211_STA_INFO_TX_RETRIES), get_count(NL80211_STA_INFO_TX_FAILED),
          rate_100_kbps.value_or(0) / 10.0};
}

Duration parse_dtim_period(const nlattr* bss) {
  constexpr Duration kTimeUnit = 1024us;
  return kTimeUnit *
         find_integer<std::uint16_t>(bss, NL80211_STA_BSS_PARAM_BEACON_INTERVAL).value_or(0) *
         find_integer<std::uint8_t>(bss, NL80211_STA_BSS_PARAM_DTIM_PERIOD).value_or(0);
}

std::uint16_t parse_channel_width(std::uint32_t width) {
  if (width == NL80211_CHAN_WIDTH_20_NOHT || width == NL80211_CHAN_WIDTH_20) return 20;
  return width == NL80211_CHAN_WIDTH_40 ? 40 : width == NL80211_CHAN_WIDTH_80 ? 80 : 0;
}

void parse_survey(const nlattr* survey, WirelessSample& sample) {
  const auto busy_ms = find_integer<std::uint64_t>(survey, NL80211_SURVEY_INFO_TIME_BUSY);
  const auto transmit_ms = find_integer<std::uint64_t>(survey, NL80211_SURVEY_INFO_TIME_TX);
  if (!busy_ms || !find_integer<std::uint8_t>(survey, NL80211_SURVEY_INFO_IN_USE)) return;
  sample.busy_time = std::chrono::milliseconds(*busy_ms);
  if (transmit_ms) sample.foreign_busy_time = std::chrono::milliseconds(*busy_ms - *transmit_ms);
}

}  // namespace

void parse_nl80211_message(nl_msg& message, WirelessSample& sample) {
  if (const auto type = find_integer<std::uint32_t>(message, NL80211_ATTR_IFTYPE)) {
    sample.is_wireless = true;
    sample.frequency_mhz =
        find_integer<std::uint32_t>(message, NL80211_ATTR_WIPHY_FREQ).value_or(0);
    if (const auto width = find_integer<std::uint32_t>(message, NL80211_ATTR_CHANNEL_WIDTH))
      sample.width_mhz = parse_channel_width(*width);
    sample.is_access_point = *type == NL80211_IFTYPE_AP;
  }
  if (const auto size = find_integer<std::uint32_t>(message, NL80211_ATTR_WIPHY_RTS_THRESHOLD)) {
    sample.rts_threshold = *size == UINT32_MAX ? 0 : std::max(*size, 1U);
  }
  if (const nlattr* info = find_attribute(message, NL80211_ATTR_STA_INFO)) {
    sample.stations.push_back(parse_station(find_attribute(message, NL80211_ATTR_MAC), info));
    sample.dtim_period = parse_dtim_period(find_attribute(info, NL80211_STA_INFO_BSS_PARAM));
  }
  parse_survey(find_attribute(message, NL80211_ATTR_SURVEY_INFO), sample);
}

Nl80211Socket::Nl80211Socket(unsigned interface_index)
    : interface_index_(interface_index), socket_(nl_socket_alloc(), &nl_socket_free) {
  if (genl_connect(socket_.get()) == 0)
    family_ = genl_ctrl_resolve(socket_.get(), NL80211_GENL_NAME);
}

WirelessSample Nl80211Socket::read_sample(bool is_rts_threshold_read) {
  WirelessSample sample;
  if (family_ >= 0) run_dump(NL80211_CMD_GET_INTERFACE, sample);
  if (!sample.is_wireless) return sample;
  if (is_rts_threshold_read) run_dump(NL80211_CMD_GET_WIPHY, sample);
  run_dump(NL80211_CMD_GET_STATION, sample);
  run_dump(NL80211_CMD_GET_SURVEY, sample);
  return sample;
}

int Nl80211Socket::subscribe_to_group(const char* group) {
  nl_socket_add_membership(socket_.get(),
                           genl_ctrl_resolve_grp(socket_.get(), NL80211_GENL_NAME, group));
  nl_socket_disable_seq_check(socket_.get());
  nl_socket_set_nonblocking(socket_.get());
  return nl_socket_get_fd(socket_.get());
}

bool Nl80211Socket::read_association_events() {
  bool has_changed = false;
  const auto handle_event = [&](nl_msg& message) {
    const std::uint8_t command = get_netlink_command(message);
    has_changed |= command == NL80211_CMD_ROAM || command == NL80211_CMD_DISCONNECT ||
                   (command == NL80211_CMD_CONNECT &&
                    find_integer<std::uint16_t>(message, NL80211_ATTR_STATUS_CODE) == 0);
  };
  while (receive_messages(handle_event) > 0) {
  }
  return has_changed;
}

int Nl80211Socket::receive_messages(const MessageHandler& handler) {
  MessageHandler filter = [&](nl_msg& message) {
    if (find_integer<std::uint32_t>(message, NL80211_ATTR_IFINDEX).value_or(interface_index_) ==
        interface_index_)
      handler(message);
  };
  const auto on_message = [](nl_msg* message, void* argument) -> int {
    (*static_cast<MessageHandler*>(argument))(*message);
    return NL_OK;
  };
  const std::unique_ptr<nl_cb, decltype(&nl_cb_put)> callbacks(nl_socket_get_cb(socket_.get()),
                                                               &nl_cb_put);
  nl_cb_set(callbacks.get(), NL_CB_VALID, NL_CB_CUSTOM, on_message, &filter);
  return nl_recvmsgs_report(socket_.get(), callbacks.get());
}

int Nl80211Socket::run_command(std::uint8_t command, const MessageHandler& add_attributes,
                               const MessageHandler& on_dump_message) {
  const std::unique_ptr<nl_msg, decltype(&nlmsg_free)> request(nlmsg_alloc(), &nlmsg_free);
  genlmsg_put(request.get(), NL_AUTO_PORT, NL_AUTO_SEQ, family_, 0,
              on_dump_message ? NLM_F_DUMP : 0, command, 0);
  nla_put_u32(request.get(), NL80211_ATTR_IFINDEX, interface_index_);
  if (add_attributes) add_attributes(*request);
  if (const int error = nl_send_auto(socket_.get(), request.get()); error < 0) return error;
  return std::min(0, receive_messages(on_dump_message ? on_dump_message : [](nl_msg&) {}));
}

void Nl80211Socket::run_dump(std::uint8_t command, WirelessSample& sample) {
  const auto add_attributes = [&](nl_msg& request) {
    if (command == NL80211_CMD_GET_WIPHY) nla_put_flag(&request, NL80211_ATTR_SPLIT_WIPHY_DUMP);
  };
  run_command(command, add_attributes,
              [&](nl_msg& message) { parse_nl80211_message(message, sample); });
}

}  // namespace ridgecast
