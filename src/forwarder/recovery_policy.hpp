#pragma once

#include "forwarder/data_pipeline.hpp"
#include "forwarder/neighbor_feedback.hpp"
#include "forwarder/round_trip_timer.hpp"

namespace ridgecast {

/// The requesting side of the block protocol on one face. It sends the requests of the entries
/// whose upstream neighbour is on that face, detects losses, sets each entry's retry time, and
/// reports a neighbour that fails. This class has what both protocols share; BackboneRecovery and
/// PhoneRecovery have the rest.
class RecoveryPolicy {
 public:
  enum class NeighborStatus : std::uint8_t { working, silent, not_delivering };

  RecoveryPolicy(Environment& environment, Face& face, const BlockAssembler& assembler,
                 NeighborFeedback& feedback)
      : environment_(environment), face_(face), assembler_(assembler), feedback_(feedback) {}
  virtual ~RecoveryPolicy() = default;

  /// Advances the retry time if the request must be renewed in order to last until `expiry`.
  virtual void schedule_renewal(PendingEntry& /*entry*/, TimePoint /*expiry*/) {}
  /// See Face::is_congested().
  bool is_congested() { return face_.is_congested(); }
  /// Returns the status of the neighbour of `entry`, whose request is due, and reports a failure.
  NeighborStatus check_neighbor(PendingEntry& entry);
  /// Returns true if the request that is due is unnecessary. Otherwise it may adjust `terms`.
  /// `is_first` is true if the neighbour has just been chosen.
  virtual bool try_omit_request(PendingEntry& entry, RequestTerms& terms, bool is_first) = 0;
  /// Adds to `request` what `entry` lacks of its lowest `layer_count` layers, and sends it.
  void send_request(PendingEntry& entry, BlockRequest request, unsigned layer_count);
  /// Treats the request of `entry` as accepted, although no status has said so.
  void assume_acceptance(PendingEntry& entry);
  void send_cancellation(const PendingEntry& entry);

  /// Returns false, and ignores `status`, if it is a notice for other receivers.
  bool on_status(PendingEntry& entry, const BlockStatus& status);
  /// Returns true if `reception` is progress of its entry's request.
  bool on_reception(Neighbor sender, const Reception& reception);
  virtual void on_waiter_expired(const PendingEntry& /*entry*/) {}

  /// Returns when to repeat the request that has just been sent, should no reply come.
  virtual TimePoint compute_retry_time(const PendingEntry& entry) = 0;
  /// Returns when to ask again for what an accepted request still lacks, should no data come.
  virtual TimePoint compute_repair_time(const PendingEntry& entry) = 0;

 protected:
  /// Returns for how long a frame can wait in a driver for its turn, or for its next attempt.
  virtual Duration compute_queue_delay() { return {}; }
  /// Returns how many times longer than with few senders a frame waits for a busy channel.
  virtual double compute_contention_factor() = 0;
  /// Returns how much longer than on an idle channel a working neighbour can be silent.
  virtual Duration compute_silence_allowance() = 0;
  /// Returns true if the neighbour answers the requests of `entry` but has stopped sending data.
  virtual bool check_delivery(const PendingEntry& entry) = 0;
  /// Returns how many reply timeouts the rest of an enhancement layer that has begun can take.
  virtual unsigned compute_repair_factor(unsigned idle_retry_count) const = 0;
  /// Returns true if the sender of `reception`, a corrupt frame, is certain enough to be avoided.
  virtual bool is_sender_known(const Reception& reception) const = 0;
  virtual void prepare_request(PendingEntry& /*entry*/, BlockRequest& /*request*/) {}
  /// Gets each valid symbol from an upstream neighbour, whether or not it is new.
  virtual void on_symbol() {}
  /// Runs after progress has been recorded and the retry time has been set.
  virtual void on_progress(const Reception& /*reception*/) {}

  /// Returns the timeout of an unanswered request, which grows by `backoff_factor` with each.
  Duration compute_reply_timeout(const PendingEntry& entry, double backoff_factor);
  /// Returns the time at which the next data of an accepted request is overdue, if it can be queued
  /// for `queue_delay` longer than usual.
  TimePoint compute_data_deadline(const PendingEntry& entry, Duration queue_delay);
  /// Postpones the request of a group's member, and returns true, if nothing of its next
  /// enhancement layer has arrived. When a layer is held up, this keeps a whole group from asking.
  bool try_wait_for_group(PendingEntry& entry, const RequestTerms& terms);
  Duration scale_timeout(Duration saturated_timeout, double frame_count);
  /// Returns true if a base layer has begun to arrive and then stopped, although the neighbour
  /// has all of it and answers, and the channel has room.
  bool is_base_layer_stuck(const PendingEntry& entry);
  /// Returns true if the channel is too idle for a queue to explain missing data.
  bool has_spare_airtime();
  /// Advances the retry time, since a later packet has shown that `entry` has lost some.
  void on_gap_detected(PendingEntry& entry);

  Environment& get_environment() const { return environment_; }
  Face& get_face() const { return face_; }
  NeighborFeedback& get_feedback() const { return feedback_; }

 private:
  bool on_overheard(Neighbor sender, const Reception& reception);
  bool is_neighbor_silent(const PendingEntry& entry);
  Duration compute_data_timeout(const PendingEntry& entry);
  void record_reply(PendingEntry& entry);

  Environment& environment_;
  Face& face_;
  const BlockAssembler& assembler_;
  NeighborFeedback& feedback_;
  RoundTripTimer round_trip_timer_{face_};
};

}  // namespace ridgecast
