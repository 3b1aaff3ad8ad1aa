#pragma once

#include "forwarder/pending_table.hpp"

namespace ridgecast {

/// Decides when a node repeats a request on one face. On an idle channel a poll is free and follows
/// the round-trip time; the busier the channel, the longer a node waits before it spends airtime.
class PollTiming {
 public:
  PollTiming(Face& face, Environment& environment) : face_(face), environment_(environment) {}
  virtual ~PollTiming() = default;

  void record_round_trip(Duration sample);
  /// Reports a reply to the request that followed `lost_count` unanswered ones.
  virtual void record_lost_requests(int /*lost_count*/) {}
  /// Returns when to repeat the request that has just been sent, should no reply come.
  virtual TimePoint get_retry_time(const UpstreamRequest& upstream) const = 0;
  /// Returns when to ask again for what an accepted request still lacks, should no data come.
  virtual TimePoint get_poll_time(const PendingEntry& entry) const = 0;
  /// Returns true if the neighbour has left so many requests unanswered that it may have failed.
  virtual bool is_neighbor_silent(const PendingEntry& entry) const;

 protected:
  static constexpr Duration kSilenceTimeout = 200ms;
  static constexpr unsigned kSilentRequestCount = 3;

  /// Returns `timeout` x `factor` ^ `exponent`, with a cap.
  static Duration back_off(Duration timeout, double factor, unsigned exponent);
  /// Returns `time`, or the time at which the entry's live segment is overdue if that is later.
  static TimePoint defer_until_overdue(const PendingEntry& entry, TimePoint time);
  Duration get_round_trip_timeout() const;
  /// Scales `busy_channel_timeout`, the timeout on a saturated channel, to the present load.
  Duration get_radio_timeout(Duration busy_channel_timeout) const;

  Face& face_;
  Environment& environment_;

 private:
  std::optional<Duration> smoothed_round_trip_;
  Duration round_trip_deviation_{};
};

/// For a phone.
std::unique_ptr<PollTiming> create_access_timing(Face& face, Environment& environment);
std::unique_ptr<PollTiming> create_wire_timing(Face& face, Environment& environment);
/// For a pole or a publisher.
std::unique_ptr<PollTiming> create_backbone_timing(Face& face, Environment& environment);

}  // namespace ridgecast
