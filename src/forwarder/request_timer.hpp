#pragma once

#include "forwarder/pending_entry.hpp"
#include "link/face.hpp"

namespace ridgecast {

/// Decides when a node repeats a request on one face. On an idle link a retry is free and follows
/// the round-trip time; the busier the link, the longer a node waits before it spends airtime.
class RequestTimer {
 public:
  RequestTimer(Face& face, Environment& environment) : face_(face), environment_(environment) {}

  void record_round_trip(Duration sample);
  /// Samples the round-trip time from the first status after the unanswered requests of `upstream`.
  void record_status(const UpstreamRequest& upstream, std::uint8_t sequence);
  /// Returns when to repeat the request that has just been sent, should no reply come.
  TimePoint get_retry_time(const UpstreamRequest& upstream, unsigned held_layer_count = 0) const;
  /// Returns when to ask again for what an accepted request still lacks, should no data come.
  TimePoint get_repair_time(const PendingEntry& entry) const;
  /// Returns true if the latest request may still be waiting for a saturated channel, so that a
  /// repeat would only queue behind it.
  bool is_request_queued(const UpstreamRequest& upstream) const;
  /// Returns true if the neighbour has left so many requests unanswered that it may have failed.
  bool is_neighbor_silent(const PendingEntry& entry) const;
  /// Returns true if a base layer has begun to arrive and then stopped, although the neighbour
  /// has all of it and answers, and the channel has room.
  bool is_base_layer_stuck(const PendingEntry& entry) const;

 private:
  /// Returns `saturated_timeout` scaled to the present load, plus the time of `frame_count` frames.
  Duration scale_timeout(Duration saturated_timeout, double frame_count) const;
  Duration get_data_timeout(const PendingEntry& entry) const;
  TimePoint add_crowd_delay(TimePoint time, const UpstreamRequest& upstream) const;

  Face& face_;
  Environment& environment_;
  std::optional<Duration> smoothed_round_trip_;
  Duration round_trip_deviation_{};
};

}  // namespace ridgecast
