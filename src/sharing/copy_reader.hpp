#pragma once

#include "base/scheduler.hpp"
#include "sharing/messages.hpp"

namespace ridgecast::sharing {

/// How a pole reaches one phone.
struct PhoneChannel {
  MessageSender send_message;
  std::uint16_t chunk_size = 0;
  /// No message is lost, so none is repeated.
  bool is_reliable = false;
  /// Converts what the phone stores to the format of copy_format.hpp; no bytes if it is malformed.
  std::function<Bytes(Bytes)> convert_copy = [](Bytes copy) { return copy; };
};

/// The pole's end of one upload. It keeps a window of chunk requests outstanding.
class CopyReader {
 public:
  static constexpr std::size_t kMaxCopySize = 4 << 20;
  /// Covers a phone in power save that misses three beacons.
  static constexpr Duration kSilenceTimeout = 450ms;

  /// `on_done` runs from a timer. It gets the copy, not_found if the phone declines, or timeout if
  /// the phone is silent or slower than playback.
  CopyReader(Scheduler& scheduler, PhoneChannel channel, ReadRequest request,
             Callback<Bytes> on_done);

  void on_chunk(const CopyChunk& chunk);
  /// Returns true if no chunk has arrived within the time that a phone in power save needs to wake.
  bool is_overdue() const;

 private:
  void request_chunks();
  void on_timer();
  void finish_read(Result<Bytes> result);

  Scheduler& scheduler_;
  PhoneChannel channel_;
  ReadRequest request_;
  Callback<Bytes> on_done_;
  TimePoint started_at_ = scheduler_.now();
  TimePoint progressed_at_ = started_at_;
  /// Empty until the first chunk gives its size.
  Bytes copy_;
  std::vector<bool> is_received_ = std::vector<bool>(kMaxReadChunkCount);
  std::size_t next_index_ = 0;
  std::size_t outstanding_count_ = 0;
  std::size_t received_count_ = 0;
  std::optional<Result<Bytes>> result_;
  Timer timer_;
};

}  // namespace ridgecast::sharing
