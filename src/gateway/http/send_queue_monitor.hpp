#pragma once

#include <cstdint>
#include <optional>

#include "base/time.hpp"

namespace ridgecast::http {

/// Tracks the bytes of one TCP socket that its client has not acknowledged. Linux reports no event
/// for them, and several timers poll each socket, so they share the system calls.
class SendQueueMonitor {
 public:
  explicit SendQueueMonitor(int descriptor) : descriptor_(descriptor) {}

  /// Counts `byte_count` bytes that the kernel has just taken.
  void record_write(std::size_t byte_count);
  /// Call these before an asynchronous write of `byte_count` bytes, and after it has completed. Its
  /// completion handler runs well after the kernel's copy, so it cannot count the bytes.
  void begin_transfer(std::size_t byte_count);
  void end_transfer() { transfer_end_.reset(); }
  /// Nothing is outstanding from now on.
  void record_close() { *this = SendQueueMonitor(-1); }

  /// Returns the unacknowledged bytes in the kernel, plus those of the transfer that it has yet to
  /// take. It may miss the acknowledgements of the last 10 ms.
  std::size_t get_outstanding_bytes();
  /// Returns true if those bytes wait for the client to read, and none is on its way.
  bool is_receiver_stalled();

 private:
  int descriptor_;
  std::size_t outstanding_bytes_ = 0;
  TimePoint read_at_;
  /// The result of is_receiver_stalled() for the latest reading, once it is known.
  std::optional<bool> is_stalled_ = false;
  /// The offset in the TCP stream at which the transfer in progress ends.
  std::optional<std::uint64_t> transfer_end_;
};

}  // namespace ridgecast::http
