#pragma once

#include <optional>

#include "link/messages.hpp"

namespace ridgecast {

/// What has been sent and received for one upstream request. The RecoveryPolicy of the upstream
/// neighbour's face records the events; other classes only read the result.
class RecoveryState {
 public:
  /// Discards what concerned the previous neighbour, and keeps what is known about the data.
  void restart(TimePoint now);
  /// Makes the next request a first request, which a neighbour counts as demand.
  void reset_sequence() { sequence_ = 0; }
  /// Returns the sequence of the new request.
  std::uint8_t record_request(TimePoint now);
  void record_status(const BlockStatus& status, bool has_base_layer, TimePoint now);
  /// Records a manifest if `symbol_layer` is absent, and otherwise a new symbol.
  void record_data(std::optional<unsigned> symbol_layer, TimePoint now);
  /// Records that the neighbour has begun to send `layer`, to this node or another.
  void record_started_layer(unsigned layer);
  /// Records a captured symbol of any sender.
  void record_capture() { has_overheard_ = true; }
  /// Records that the neighbour has sent `layer` to another node, for this one to capture.
  void record_shared_layer(unsigned layer, TimePoint now);
  /// Records a request for a part of `block`. Returns true if the previous one was for it too.
  bool record_repair(std::uint8_t block);
  /// Records a status or data. Returns true if a request was unanswered until now.
  bool record_reply();
  /// Returns the number of corrupt frames so far, saturated at 255.
  unsigned record_corrupt_frame();
  /// Restarts the time without progress, so that one failure is reported once.
  void record_delivery_failure(TimePoint now) { progress_at_ = now; }
  /// Treats the latest request as acknowledged. Returns true if it had no status.
  bool acknowledge_request();
  void join_group() { is_group_member_ = true; }

  TimePoint get_request_time() const { return sent_at_; }
  /// Returns since when the request has had no reply, or no neighbour to send it to.
  TimePoint get_wait_start() const { return waiting_since_; }
  /// Returns when the neighbour was chosen, came to have the base layer, or last sent data.
  TimePoint get_progress_time() const { return progress_at_; }
  std::optional<TimePoint> get_manifest_time() const {
    return has_manifest_ ? std::optional(manifest_received_at_) : std::nullopt;
  }
  std::uint8_t get_sequence() const { return sequence_; }
  unsigned get_unanswered_count() const { return unanswered_count_; }
  /// Returns the number of answered requests since data last arrived.
  unsigned get_idle_retry_count() const { return idle_retry_count_; }
  bool is_unanswered() const { return unanswered_count_ > 0; }
  bool has_corrupt_frame() const { return corrupt_count_ > 0; }
  /// Returns true if the symbols are expected from a GroupDelivery of the neighbour.
  bool is_group_member() const { return is_group_member_; }
  /// Returns true if the neighbour has accepted the request. Data alone may be meant for others.
  bool has_status() const { return has_status_; }
  /// Returns true if the neighbour has all of the lowest layer that this node lacks.
  bool is_next_layer_available() const { return is_next_layer_available_; }
  /// Returns true if base-layer symbols have arrived, even if their manifest has not.
  bool has_symbols() const { return has_symbols_; }
  bool has_overheard() const { return has_overheard_; }
  unsigned get_started_layer_count() const { return started_layer_count_; }
  /// Returns when the neighbour began to send `layer`, or a higher one, to another node. Returns
  /// nothing if it has not done so since the latest request.
  std::optional<TimePoint> get_sharing_time(unsigned layer) const {
    return layer < shared_layer_count_ ? std::optional(shared_at_) : std::nullopt;
  }

 private:
  std::optional<std::uint8_t> repaired_block_;
  TimePoint sent_at_;
  TimePoint waiting_since_;
  TimePoint progress_at_;
  TimePoint manifest_received_at_;
  TimePoint shared_at_;
  std::uint8_t sequence_ = 0;
  /// The sequence of the latest status. A later request may still be on its way.
  std::uint8_t acknowledged_sequence_ = 0;
  std::uint8_t unanswered_count_ = 0;
  std::uint8_t idle_retry_count_ = 0;
  std::uint8_t corrupt_count_ = 0;
  std::uint8_t started_layer_count_ = 0;
  std::uint8_t shared_layer_count_ = 0;
  bool has_overheard_ = false;
  bool is_group_member_ = false;
  bool has_status_ = false;
  bool is_next_layer_available_ = false;
  bool has_symbols_ = false;
  bool has_manifest_ = false;
};

inline void increment_saturating(std::uint8_t& count) { count += count < 255 ? 1 : 0; }

}  // namespace ridgecast
