#pragma once

#include "cell/link_rate_estimator.hpp"
#include "cell/player_request.hpp"

namespace ridgecast::cell {

/// The state of a page, and of its connection, while a segment is in transit to it.
struct ReceiverState {
  std::size_t outstanding_bytes = 0;
  /// False if `outstanding_bytes` falls only once the whole segment has arrived.
  bool is_progress_visible = true;
  /// When the page last sent a message.
  TimePoint heard_at;
  /// Includes the segment in transit.
  Duration buffered_time{};
  bool is_paused = false;
  /// The page would discard the segment, or play it too late, if it arrived after this time.
  TimePoint stale_at = TimePoint::max();
  PlayoutTarget target;
  /// The part of `buffered_time` that the transfer brings.
  Duration transfer_duration = kSegmentDuration;
};

enum class TransferOutcome : std::uint8_t {
  running,
  complete,
  /// The caller must reset the connection.
  cancelled,
};

/// Follows the segments of one page from their write to their acknowledgement. It measures the
/// page's link, cancels a transfer that has become useless, and offers the phone for a move when a
/// segment has just filled its buffer.
class TransferMonitor {
 public:
  /// `client` is absent unless the page is on the access radio of `cell`.
  TransferMonitor(Environment& environment, Cell* cell, std::optional<Client> client)
      : environment_(environment), cell_(cell), client_(std::move(client)) {}

  /// `base_share` is the base layer's part of the `size` bytes that have just been written.
  void start_transfer(std::size_t size, double base_share, std::size_t outstanding_bytes);
  bool is_running() const { return is_running_; }
  /// Requires is_running(). If the transfer goes on, call it again after get_poll_delay().
  TransferOutcome poll_transfer(const ReceiverState& receiver);
  Duration get_poll_delay() const;
  const LinkRateEstimator& get_link_rate() const { return link_rate_; }

 private:
  /// Returns true, and counts the reason, if the transfer must be cancelled.
  bool check_cancellation(const ReceiverState& receiver);

  Environment& environment_;
  Cell* cell_;
  std::optional<Client> client_;
  LinkRateEstimator link_rate_;
  bool is_running_ = false;
  bool was_interrupted_ = false;
  TimePoint started_at_;
  TimePoint progressed_at_;
  std::size_t size_ = 0;
  double base_share_ = 1;
  std::size_t outstanding_bytes_ = 0;
};

}  // namespace ridgecast::cell
