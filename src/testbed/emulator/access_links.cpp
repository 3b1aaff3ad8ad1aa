#include "testbed/emulator/access_links.hpp"

#include <sched.h>

#include "runtime/failure.hpp"
#include "runtime/subprocess.hpp"
#include "testbed/emulated_node/site_addresses.hpp"
#include "testbed/history/text_file.hpp"
#include "testbed/radio/radio.hpp"
#include "testbed/tcp/tcp_header.hpp"

namespace ridgecast::testbed {
namespace {

/// HTB rejects a rate of 0.
constexpr double kMinAccessMbps = 0.01;

/// A pole has one HTB class, which has one child for each access category.
std::string format_pole_commands(NodeIndex pole, double mbps, bool is_new) {
  const std::string_view verb = is_new ? "add" : "change";
  const std::string limit = fmt::format("ceil {:.0f}kbit cburst 64k quantum 60000",
                                        1000 * std::max(mbps, kMinAccessMbps));
  const std::size_t parent = (pole + 1) * (kAccessCategoryCount + 1);
  std::string text =
      fmt::format("class {} dev lo parent 1: classid 1:{:x} htb rate {:.0f}kbit burst 64k {}\n",
                  verb, parent, 1000 * std::max(mbps, kMinAccessMbps), limit);
  const boost::asio::ip::address_v4 address = to_ip_address(pole);
  for (std::size_t category = 0; category < kAccessCategoryCount; ++category) {
    const std::size_t child = parent + 1 + category;
    text += fmt::format("class {} dev lo parent 1:{:x} classid 1:{:x} htb rate 1kbit prio {} {}\n",
                        verb, parent, child, category, limit);
    if (!is_new) continue;
    text += fmt::format(
        "filter add dev lo parent 1: prio 1 protocol ip u32 ht 2:{:x}: match ip src {}/32 "
        "match ip tos {:#x} 0xfc flowid 1:{:x}\n",
        address.to_bytes().back(), address.to_string(),
        get_traffic_class(static_cast<AccessCategory>(category)), child);
  }
  return text;
}

}  // namespace

void run_network_tool(const std::vector<std::string>& arguments) {
  const ProgramResult result = run_program(arguments);
  if (result.has_succeeded) return;
  throw std::runtime_error(
      fmt::format("'{}' failed: {}", fmt::join(arguments, " "), result.output));
}

double compute_tcp_mbps(const RadioSettings& radio) {
  constexpr RadioTime kContentionTime = 102us;
  const auto frame_count = static_cast<std::int64_t>(radio.aggregation_frames);
  // One aggregate of data, and one with an acknowledgement for each two of its frames.
  const RadioTime airtime =
      2 * (kContentionTime + kPreambleTime + kAcknowledgementTime) +
      (radio.rts_threshold > 0 ? RadioTime(kHandshakeTime) : RadioTime()) +
      frame_count * compute_frame_time(radio.mtu, radio.unicast_mbps) +
      frame_count * compute_frame_time(kTcpHeaderSize, radio.unicast_mbps) / 2;
  const double delivered_count = frame_count * (1 - (radio.loss.min + radio.loss.max) / 2);
  return 8000 * delivered_count * static_cast<double>(radio.mtu - kTcpHeaderSize) /
         static_cast<double>(airtime.count());
}

void enter_site_namespace(const RadioSettings& access) {
  if (unshare(CLONE_NEWNET) != 0) {
    throw Failure(ErrorCode::unauthorized,
                  fmt::format("--real-gateways cannot create a network namespace: {}; run the "
                              "command as root, or under 'unshare --map-root-user'",
                              std::generic_category().message(errno)));
  }
  // One GSO packet stands for one aggregate.
  run_network_tool({"ip", "link", "set", "lo", "up", "mtu", std::to_string(access.mtu),
                    "gso_max_segs", std::to_string(access.aggregation_frames)});
  run_network_tool({"ip", "address", "add", kSiteSubnet, "dev", "lo"});
}

void limit_access_links(const std::map<NodeIndex, double>& mbps_by_pole, bool is_new,
                        const std::filesystem::path& script_path) {
  std::string script;
  if (is_new) {
    // The filters are in a hash table, by the last byte of the source address.
    script = fmt::format(
        "qdisc add dev lo root handle 1: htb direct_qlen 100000\n"
        "filter add dev lo parent 1: prio 1 handle 2: protocol ip u32 divisor 256\n"
        "filter add dev lo parent 1: prio 1 protocol ip u32 match ip src {} "
        "hashkey mask 0xff at 12 link 2:\n",
        kSiteSubnet);
  }
  for (const auto& [pole, mbps] : mbps_by_pole) script += format_pole_commands(pole, mbps, is_new);
  write_text_file(script_path, script);
  run_network_tool({"tc", "-batch", script_path});
}

}  // namespace ridgecast::testbed
