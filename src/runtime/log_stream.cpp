#include "runtime/log_stream.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>

namespace ridgecast {
namespace {

/// A reader that is only slow gets this long for the first line that does not fit.
constexpr int kLogStallTimeoutMs = 100;

std::atomic<bool> is_log_non_blocking = false;
/// Guarded by the lock of `stderr`.
std::size_t dropped_log_write_count = 0;

void write_log_text(std::string_view text) {
  sigset_t signals{};
  sigset_t previous_mask{};
  sigemptyset(&signals);
  for (const int signal : {SIGPIPE, SIGXFSZ}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, &previous_mask);
  if (write(STDERR_FILENO, text.data(), text.size()) < 0) {
    const timespec no_wait{};
    sigtimedwait(&signals, nullptr, &no_wait);
  }
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

ssize_t write_log(void* /*cookie*/, const char* data, std::size_t size) {
  pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
  if (is_log_non_blocking &&
      poll(&output, 1, dropped_log_write_count == 0 ? kLogStallTimeoutMs : 0) <= 0) {
    ++dropped_log_write_count;
  } else if (dropped_log_write_count == 0) {
    write_log_text({data, size});
  } else {
    write_log_text(fmt::format("warning: standard error was blocked; {} messages were dropped\n{}",
                               dropped_log_write_count, std::string_view(data, size)));
    dropped_log_write_count = 0;
  }
  return static_cast<ssize_t>(size);
}

}  // namespace

void ignore_log_failures() {
  stderr = fopencookie(nullptr, "w", {.write = write_log});
  std::setvbuf(stderr, nullptr, _IONBF, 0);
}

NonBlockingLog::NonBlockingLog() { is_log_non_blocking = true; }

NonBlockingLog::~NonBlockingLog() { is_log_non_blocking = false; }

}  // namespace ridgecast
