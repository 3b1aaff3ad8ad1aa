#include "testbed/emulator/access_links.hpp"

#include <sched.h>

#include "link/access_edca.hpp"
#include "link/access_tcp.hpp"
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

std::string format_device_name(NodeIndex pole) { return fmt::format("access{}", pole); }

/// Returns the bytes that a queue sends in its turn. It wins the channel in inverse proportion to
/// its mean countdown, and a video queue sends about one aggregate.
unsigned compute_quantum(EdcaParameters queue) {
  constexpr unsigned kByteSlotCount = 270'000;
  return 2 * kByteSlotCount / (2 * queue.aifs_slot_count + queue.min_window);
}

/// A pole has one HTB class, which has one child for each access category.
std::string format_class_commands(const AccessEdca& edca, NodeIndex pole, double mbps,
                                  std::string_view verb) {
  const std::string prefix = fmt::format("class {} dev {}", verb, format_device_name(pole));
  const double kbps = 1000 * std::max(mbps, kMinAccessMbps);
  const std::string limit = fmt::format("ceil {:.0f}kbit cburst 64k", kbps);
  std::string text =
      fmt::format("{} parent 1: classid 1:10 htb rate {:.0f}kbit burst 64k {} quantum 60000\n",
                  prefix, kbps, limit);
  for (std::size_t category = 0; category < kAccessCategoryCount; ++category) {
    text += fmt::format("{} parent 1:10 classid 1:{} htb rate 1kbit {} quantum {}\n", prefix,
                        category + 1, limit, compute_quantum(edca.pole[category]));
  }
  return text;
}

/// Each pole's packets take a detour through a device of its own. Under the lock of one queueing
/// discipline, a daemon that sent a packet would also deliver those of all the others.
std::string format_setup_commands(const AccessEdca& edca, NodeIndex pole, double mbps) {
  const std::string device = format_device_name(pole);
  std::string text = fmt::format("qdisc add dev {} root handle 1: htb\n", device) +
                     format_class_commands(edca, pole, mbps, "add");
  for (std::size_t category = 0; category < kAccessCategoryCount; ++category) {
    text += fmt::format(
        "filter add dev {} parent 1: prio 1 protocol ip u32 match ip tos {:#x} 0xfc flowid 1:{}\n",
        device, get_traffic_class(static_cast<AccessCategory>(category)), category + 1);
  }
  const boost::asio::ip::address_v4 address = to_ip_address(pole);
  return text + fmt::format(
                    "filter add dev lo egress prio 1 protocol ip u32 ht 3:{:x}: match ip src {}/32 "
                    "action mirred egress redirect dev {}\n",
                    address.to_bytes().back(), address.to_string(), device);
}

void run_script(const std::string& tool, const std::string& script,
                const std::filesystem::path& script_path) {
  write_text_file(script_path, script);
  run_network_tool({tool, "-batch", script_path});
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
  // The TCP of a provisioned pole and of `simulate`, whatever the host's defaults are.
  run_network_tool({"ip", "route", "replace", "local", kSiteSubnet, "dev", "lo", "table", "local",
                    "congctl", "cubic", "initcwnd", std::to_string(kAccessInitialWindowFrames)});
  write_text_file("/proc/sys/net/ipv4/tcp_slow_start_after_idle", "0");
  // The access links add their filters to it, and the tunnel between hosts its own.
  run_network_tool({"tc", "qdisc", "add", "dev", "lo", "clsact"});
}

void limit_access_links(const RadioSettings& access,
                        const std::map<NodeIndex, double>& mbps_by_pole, bool is_new,
                        const std::filesystem::path& script_path) {
  const AccessEdca edca = get_access_edca(access.has_etsi_minimums);
  std::string script;
  if (is_new) {
    for (const auto& [pole, mbps] : mbps_by_pole)
      script += fmt::format("link add {} up txqueuelen 1000 type ifb\n", format_device_name(pole));
    run_script("ip", script, script_path);
    // The filters are in a hash table, by the last byte of the source address.
    script = fmt::format(
        "filter add dev lo egress prio 1 handle 3: protocol ip u32 divisor 256\n"
        "filter add dev lo egress prio 1 protocol ip u32 match ip src {} "
        "hashkey mask 0xff at 12 link 3:\n",
        kSiteSubnet);
  }
  for (const auto& [pole, mbps] : mbps_by_pole)
    script += is_new ? format_setup_commands(edca, pole, mbps)
                     : format_class_commands(edca, pole, mbps, "change");
  run_script("tc", script, script_path);
}

}  // namespace ridgecast::testbed
