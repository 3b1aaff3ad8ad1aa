#include "runtime/capture_socket.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include "runtime/monitor_frame.hpp"

namespace ridgecast {
namespace {

constexpr Duration kMonitorPollInterval = 2s;
constexpr std::size_t kCapturesPerCall = 32;
/// Limits how long captures delay the timers and the frames that are addressed to this node.
constexpr int kMaxCaptureCallCount = 2;
/// The largest MPDU has 11,454 bytes, and follows a radiotap header.
constexpr std::size_t kCaptureSlotSize = 12 << 10;
/// Linux doubles it, and then holds about 900 frames. A node that is further behind loses the rest.
constexpr int kCaptureBufferSize = 1 << 20;

}  // namespace

CaptureSocket::CaptureSocket(const DeviceContext& context, const std::string& interface_name,
                             CaptureHandler on_captured)
    : context_(context),
      monitor_name_(interface_name + std::string(kInterfaceSuffix)),
      on_captured_(std::move(on_captured)),
      socket_(context.loop.get_io_context()),
      poll_timer_(context.loop.get_scheduler(), [this] { poll_interface(); }) {}

void CaptureSocket::set_rules(std::optional<CaptureRules> rules) {
  const bool had_rules = std::exchange(rules_, std::move(rules)).has_value();
  if (had_rules != rules_.has_value()) poll_timer_.start_after(0s);
  if (rules_ && socket_.is_open()) attach_program();
}

void CaptureSocket::poll_interface() {
  if (rules_) poll_timer_.start_after(kMonitorPollInterval);
  tpacket_stats statistics{};
  socklen_t size = sizeof statistics;
  if (socket_.is_open())
    getsockopt(socket_.native_handle(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
  if (statistics.tp_drops > 0)
    context_.counters.increment("drop.capture_overflow", statistics.tp_drops);

  // The socket of an interface that goes down and up again stays bound to it.
  const unsigned index = rules_ ? if_nametoindex(monitor_name_.c_str()) : 0;
  if (std::exchange(interface_index_, index) == index) return;
  lifetime_ = {};
  socket_.close();
  try {
    if (index != 0) open_socket();
  } catch (const boost::system::system_error& error) {
    socket_.close();
    record_failure("drop.capture_socket", error);
  }
}

void CaptureSocket::open_socket() {
  // With protocol 0 the socket receives nothing until it is bound, and by then it has its filter.
  socket_.open({AF_PACKET, 0});
  socket_.set_option(boost::asio::socket_base::receive_buffer_size(kCaptureBufferSize));
  attach_program();
  // mac80211 gives every monitor frame this protocol. Unlike ETH_P_ALL, it needs no clone of it.
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(ETH_P_802_2),
                            .sll_ifindex = static_cast<int>(interface_index_)};
  socket_.bind({&address, sizeof address});
  input_ = std::make_unique_for_overwrite<std::uint8_t[]>(kCapturesPerCall * kCaptureSlotSize);
  wait_for_input();
  spdlog::info("capturing on {}", monitor_name_);
}

void CaptureSocket::attach_program() {
  std::vector<sock_filter> instructions = compile_capture_program(*rules_);
  const sock_fprog program{static_cast<std::uint16_t>(instructions.size()), instructions.data()};
  if (setsockopt(socket_.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) !=
      0) {
    record_failure("drop.capture_filter",
                   std::system_error(errno, std::generic_category(), "SO_ATTACH_FILTER"));
  }
}

void CaptureSocket::record_failure(const char* counter, const std::exception& error) {
  if (context_.counters.get_value(counter) == 0) {
    spdlog::warn("cannot capture on {}: {}; see 'Capture' in devices.md", monitor_name_,
                 error.what());
  }
  context_.counters.increment(counter);
}

void CaptureSocket::wait_for_input() {
  const auto on_readable = [this](const boost::system::error_code&) {
    for (int call_count = 0; call_count < kMaxCaptureCallCount; ++call_count) {
      if (!receive_batch()) break;
    }
    wait_for_input();
  };
  socket_.async_wait(boost::asio::socket_base::wait_read,
                     context_.loop.bind_handler(lifetime_, on_readable));
}

bool CaptureSocket::receive_batch() {
  std::array<iovec, kCapturesPerCall> slots;
  std::array<mmsghdr, kCapturesPerCall> messages;
  for (std::size_t index = 0; index < kCapturesPerCall; ++index) {
    slots[index] = {&input_[index * kCaptureSlotSize], kCaptureSlotSize};
    messages[index].msg_hdr = {.msg_iov = &slots[index], .msg_iovlen = 1};
  }
  const int count =
      recvmmsg(socket_.native_handle(), messages.data(), kCapturesPerCall, MSG_DONTWAIT, nullptr);
  if (count > 0) context_.counters.increment("device.monitor_frames", count);
  for (int index = 0; index < count; ++index)
    handle_frame({&input_[index * kCaptureSlotSize], messages[index].msg_len});
  return count == kCapturesPerCall;
}

void CaptureSocket::handle_frame(ByteSpan monitor_frame) {
  // The kernel has not seen the later subframes of an A-MSDU, and may have applied earlier rules.
  for (const auto& [sender, addressee, port, payload] : parse_monitor_frame(monitor_frame)) {
    if (!rules_ || port != rules_->port || !rules_->accepts_addresses(sender, addressee)) continue;
    const std::optional<Frame> frame = decode_frame(payload);
    if (!frame) {
      context_.counters.increment("drop.malformed_capture");
    } else if (rules_->filter.accepts_fields(frame->get_fields())) {
      on_captured_(sender, addressee, *frame);
    }
  }
}

}  // namespace ridgecast
