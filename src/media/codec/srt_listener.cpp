#include "media/codec/srt_listener.hpp"

#include <dlfcn.h>

#include <atomic>
#include <thread>

namespace ridgecast::media {
namespace {

constexpr int kReceivedPacketCountOption = 20;  // SRTO_RCVDATA
constexpr int kReceiveLatencyOption = 43;       // SRTO_RCVLATENCY
constexpr int kPeerIdleTimeoutOption = 55;      // SRTO_PEERIDLETIMEO

thread_local bool is_srt_listener_started = false;
thread_local bool is_srt_buffer_draining = false;
std::atomic<int> measured_socket = -1;
std::atomic<Duration> srt_latency;

template <typename Function>
Function* find_srt_function(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

/// Returns 0 if `socket` is closed.
int get_srt_option(int socket, int option) {
  static const auto get_option = find_srt_function<int(int, int, void*, int*)>("srt_getsockflag");
  int value = 0;
  int size = sizeof(value);
  return get_option(socket, option, &value, &size) < 0 ? 0 : value;
}

}  // namespace

bool has_started_srt_listener() { return is_srt_listener_started; }

Duration get_srt_latency() { return srt_latency; }

bool is_draining_srt_buffer() { return is_srt_buffer_draining; }

/// libsrt closes a connection that is silent for 5 s. Its timeout can be set only before a socket
/// listens, and libavformat has no option for it, so this interposes libsrt's function.
extern "C" [[gnu::visibility("default")]] int srt_listen(int socket, int backlog) {
  const auto set_option = find_srt_function<int(int, int, const void*, int)>("srt_setsockflag");
  const auto listen = find_srt_function<decltype(srt_listen)>("srt_listen");
  const int timeout_ms = kListenerIdleTimeout / 1ms;
  is_srt_listener_started = true;
  const int status = set_option(socket, kPeerIdleTimeoutOption, &timeout_ms, sizeof(timeout_ms));
  return status < 0 ? status : listen(socket, backlog);
}

/// libsrt reports a closed connection in `write_sockets`, and libavformat then stops reading. This
/// hides the report while the socket holds packets whose latency has not passed.
extern "C" [[gnu::visibility("default")]] int srt_epoll_wait(
    int poll_id, int* read_sockets, int* read_count, int* write_sockets, int* write_count,
    std::int64_t timeout_ms, int* system_read_sockets, int* system_read_count,
    int* system_write_sockets, int* system_write_count) {
  static const auto wait = find_srt_function<decltype(srt_epoll_wait)>("srt_epoll_wait");
  const int status =
      wait(poll_id, read_sockets, read_count, write_sockets, write_count, timeout_ms,
           system_read_sockets, system_read_count, system_write_sockets, system_write_count);
  is_srt_buffer_draining = status > 0 && write_count != nullptr && *write_count == 1 &&
                           get_srt_option(*write_sockets, kReceivedPacketCountOption) > 0;
  if (is_srt_buffer_draining) *write_count = 0;
  return status;
}

/// On a closed connection, libsrt fails if the next packet is not due yet. This waits for it.
extern "C" [[gnu::visibility("default")]] int srt_recvmsg(int socket, char* buffer, int size) {
  constexpr Duration kRetryInterval = 2ms;
  constexpr Duration kMaxClockDrift = 1s;
  static const auto receive = find_srt_function<decltype(srt_recvmsg)>("srt_recvmsg");
  if (measured_socket.exchange(socket) != socket)
    srt_latency = 1ms * get_srt_option(socket, kReceiveLatencyOption);
  int status = receive(socket, buffer, size);
  if (status >= 0) return status;
  const auto deadline = std::chrono::steady_clock::now() + kMaxClockDrift +
                        1ms * get_srt_option(socket, kReceiveLatencyOption);
  while (status < 0 && get_srt_option(socket, kReceivedPacketCountOption) > 0 &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kRetryInterval);
    status = receive(socket, buffer, size);
  }
  return status;
}

}  // namespace ridgecast::media
