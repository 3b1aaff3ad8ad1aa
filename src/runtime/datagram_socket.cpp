#include "runtime/datagram_socket.hpp"

#include <linux/errqueue.h>
#include <linux/sockios.h>
#include <netinet/udp.h>

namespace ridgecast {
namespace {

constexpr std::size_t kMessagesPerCall = 16;
/// Limits how long a flood delays the timers and the other sockets.
constexpr int kMaxReceiveCallCount = 64;
constexpr std::size_t kReceiveSlotSize = 64 << 10;
/// The kernel's limits for one segmented send.
constexpr std::size_t kMaxRunDatagramCount = 64;
constexpr std::size_t kMaxRunSize = 65000;
/// The kernel caps this at net.core.rmem_max and net.core.wmem_max.
constexpr int kSocketBufferSize = 2 << 20;

/// The storage that one mmsghdr points to, with one control message for each of `Values`.
template <typename... Values>
struct MessageParts {
  iovec data;
  struct {
    alignas(cmsghdr) std::uint8_t bytes[(CMSG_SPACE(sizeof(Values)) + ...)];
  } control;

  msghdr make_header(Udp::endpoint& address, std::size_t address_size) {
    return {.msg_name = address.data(),
            .msg_namelen = static_cast<socklen_t>(address_size),
            .msg_iov = &data,
            .msg_iovlen = 1,
            .msg_control = &control,
            .msg_controllen = sizeof control};
  }
};

template <typename Value>
void write_control(cmsghdr* control, int level, int type, Value value) {
  *control = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
}

std::optional<int> find_control(msghdr& header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    int value = 0;
    std::memcpy(&value, CMSG_DATA(control), sizeof value);
    return value;
  }
  return std::nullopt;
}

}  // namespace

DatagramSocket::DatagramSocket(const DeviceContext& context, Udp::socket socket,
                               ReceiveHandler on_received)
    : context_(context),
      socket_(std::move(socket)),
      on_received_(std::move(on_received)),
      input_(std::make_unique_for_overwrite<std::uint8_t[]>(kMessagesPerCall * kReceiveSlotSize)) {
  socket_.set_option(Udp::socket::receive_buffer_size(kSocketBufferSize));
  socket_.set_option(Udp::socket::send_buffer_size(kSocketBufferSize));
  const int enabled = 1;
  setsockopt(socket_.native_handle(), SOL_UDP, UDP_GRO, &enabled, sizeof enabled);
  if (on_received_) context_.loop.add_input_reader(lifetime_, [this] { receive_backlog(); });
  wait_for_input();
}

bool DatagramSocket::connect_peer(const Udp::endpoint& peer) {
  boost::system::error_code error;
  // The kernel selects a source address only for a socket that is not connected.
  const sockaddr no_peer{.sa_family = AF_UNSPEC};
  std::ignore = connect(socket_.native_handle(), &no_peer, sizeof no_peer);
  socket_.connect(peer, error);
  return !error;
}

void DatagramSocket::write_frame(const Udp::endpoint& destination, const Frame& frame,
                                 int traffic_class) {
  const std::size_t offset = output_.size();
  encode_frame(frame, output_);
  const std::size_t size = output_.size() - offset;
  if (can_extend_run(destination, size) && runs_.back().traffic_class == traffic_class) {
    runs_.back().size += size;
  } else {
    runs_.push_back({destination, offset, size, size, traffic_class});
  }
}

void DatagramSocket::flush_frames() {
  send_or_drop_runs(runs_);
  runs_.clear();
  output_.clear();
}

bool DatagramSocket::can_extend_run(const Udp::endpoint& destination,
                                    std::size_t datagram_size) const {
  if (runs_.empty() || !has_segmentation_offload_) return false;
  const Run& run = runs_.back();
  return datagram_size <= run.datagram_size && run.size % run.datagram_size == 0 &&
         run.size < kMaxRunDatagramCount * run.datagram_size &&
         run.size + datagram_size <= kMaxRunSize && run.destination == destination;
}

int DatagramSocket::send_runs(std::span<Run> runs) {
  std::array<MessageParts<std::uint16_t, int>, kMessagesPerCall> parts;
  std::array<mmsghdr, kMessagesPerCall> messages;
  const std::size_t count = std::min(runs.size(), kMessagesPerCall);
  for (std::size_t index = 0; index < count; ++index) {
    Run& run = runs[index];
    parts[index] = {{&output_[run.offset], run.size}, {}};
    msghdr& header = messages[index].msg_hdr;
    header = parts[index].make_header(run.destination, run.destination.size());
    // A segment size of 0 sends one ordinary datagram.
    cmsghdr* control = CMSG_FIRSTHDR(&header);
    write_control<std::uint16_t>(control, SOL_UDP, UDP_SEGMENT,
                                 run.size > run.datagram_size ? run.datagram_size : 0);
    write_control(CMSG_NXTHDR(&header, control), SOL_IPV6, IPV6_TCLASS, run.traffic_class);
  }
  return sendmmsg(socket_.native_handle(), messages.data(), count, MSG_DONTWAIT);
}

void DatagramSocket::send_or_drop_runs(std::span<Run> runs) {
  while (!runs.empty()) {
    const int sent_count = send_runs(runs);
    const Run& run = runs.front();
    runs = runs.subspan(std::max(sent_count, 1));
    if (sent_count > 0) continue;
    const std::size_t datagram_count = (run.size + run.datagram_size - 1) / run.datagram_size;
    // The kernel does not segment for a driver with no checksum offload, or above the path MTU.
    if (datagram_count > 1 && (errno == EIO || errno == EINVAL || errno == EMSGSIZE)) {
      send_without_offload(run);
    } else {
      context_.counters.increment(errno == EAGAIN ? "drop.socket_full" : "drop.send_failed",
                                  datagram_count);
    }
  }
}

void DatagramSocket::send_without_offload(const Run& run) {
  has_segmentation_offload_ = false;
  std::vector<Run> datagrams;
  for (std::size_t offset = 0; offset < run.size; offset += run.datagram_size) {
    const std::size_t size = std::min(run.datagram_size, run.size - offset);
    datagrams.push_back({run.destination, run.offset + offset, size, size, run.traffic_class});
  }
  send_or_drop_runs(datagrams);
}

void DatagramSocket::wait_for_input() {
  const auto on_readable = [this](const boost::system::error_code&) {
    receive_batch();
    wait_for_input();
  };
  socket_.async_wait(Udp::socket::wait_read, context_.loop.bind_handler(lifetime_, on_readable));
}

void DatagramSocket::receive_backlog() {
  for (int call_count = 0; call_count < kMaxReceiveCallCount; ++call_count) {
    if (!receive_batch()) return;
  }
}

bool DatagramSocket::receive_batch() {
  std::array<Udp::endpoint, kMessagesPerCall> senders;
  std::array<MessageParts<int>, kMessagesPerCall> parts;
  std::array<mmsghdr, kMessagesPerCall> messages;
  for (std::size_t index = 0; index < kMessagesPerCall; ++index) {
    parts[index].data = {&input_[index * kReceiveSlotSize], kReceiveSlotSize};
    messages[index].msg_hdr = parts[index].make_header(senders[index], senders[index].capacity());
  }
  const int count =
      recvmmsg(socket_.native_handle(), messages.data(), kMessagesPerCall, MSG_DONTWAIT, nullptr);
  for (int index = 0; index < count && on_received_; ++index) {
    // The kernel joins datagrams of one size into one message.
    const std::size_t datagram_size =
        find_control(messages[index].msg_hdr, SOL_UDP, UDP_GRO).value_or(messages[index].msg_len);
    ByteReader reader({&input_[index * kReceiveSlotSize], messages[index].msg_len});
    while (reader.has_more()) {
      on_received_(senders[index],
                   reader.read_bytes(std::min(datagram_size, reader.get_remaining().size())));
    }
  }
  return count == kMessagesPerCall;
}

std::size_t DatagramSocket::read_outstanding_bytes() {
  int byte_count = 0;
  ioctl(socket_.native_handle(), SIOCOUTQ, &byte_count);
  return byte_count;
}

void DatagramSocket::enable_transmit_status(std::function<void()> on_status) {
  if (std::exchange(on_status_, std::move(on_status))) return;
  const int enabled = 1;
  setsockopt(socket_.native_handle(), SOL_SOCKET, SO_WIFI_STATUS, &enabled, sizeof enabled);
  wait_for_transmit_status();
}

void DatagramSocket::wait_for_transmit_status() {
  const auto on_error_queued = [this](const boost::system::error_code&) {
    if (read_transmit_status()) on_status_();
    wait_for_transmit_status();
  };
  socket_.async_wait(Udp::socket::wait_error,
                     context_.loop.bind_handler(lifetime_, on_error_queued));
}

bool DatagramSocket::read_transmit_status() {
  struct ExtendedError {
    sock_extended_err error;
    sockaddr_in6 offender;
  };
  std::array<MessageParts<int, ExtendedError>, kMessagesPerCall> parts{};
  std::array<mmsghdr, kMessagesPerCall> messages;
  Udp::endpoint destination;
  std::size_t report_count = 0;
  std::size_t acknowledged_count = 0;
  for (int count = kMessagesPerCall; count == kMessagesPerCall;) {
    for (std::size_t index = 0; index < kMessagesPerCall; ++index)
      messages[index].msg_hdr = parts[index].make_header(destination, destination.capacity());
    count = recvmmsg(socket_.native_handle(), messages.data(), kMessagesPerCall,
                     MSG_ERRQUEUE | MSG_DONTWAIT, nullptr);
    for (int index = 0; index < count; ++index, ++report_count)
      acknowledged_count +=
          find_control(messages[index].msg_hdr, SOL_SOCKET, SCM_WIFI_STATUS).value_or(0);
  }
  context_.counters.increment("device.acknowledged_frames", acknowledged_count);
  context_.counters.increment("device.unacknowledged_frames", report_count - acknowledged_count);
  return report_count > 0;
}

}  // namespace ridgecast
