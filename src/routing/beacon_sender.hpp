#pragma once

#include "routing/beacon.hpp"
#include "routing/router.hpp"

namespace ridgecast::routing {

/// Sends a pole's beacons on one access face: periodically, and in reply to solicitations.
class BeaconSender {
 public:
  BeaconSender(Environment& environment, MessageLink& link, FaceId face, Identity identity);

  void set_viewer_count(std::size_t viewer_count) { viewer_count_ = viewer_count; }
  void on_solicitation(Neighbor sender, ByteSpan body);
  Nonce get_epoch() const { return epoch_; }
  /// Returns the milliseconds since the epoch began.
  std::uint64_t get_timestamp() const { return (environment_.now() - started_at_) / 1ms; }

 private:
  Bytes create_beacon(Nonce challenge);
  /// Returns the latest beacon, signing a new one if it is missing or old.
  const Bytes& get_beacon();
  void broadcast_beacon();
  void request_broadcast();

  Environment& environment_;
  MessageLink& link_;
  FaceId face_;
  Identity identity_;
  Nonce epoch_;
  TimePoint started_at_ = environment_.now();
  std::uint64_t counter_ = 0;
  std::size_t viewer_count_ = 0;
  Bytes beacon_;
  TimePoint beacon_expires_at_ = TimePoint::min();
  TimePoint earliest_broadcast_at_ = TimePoint::min();
  unsigned requested_broadcast_count_ = 0;
  TokenBucket unicast_limit_ = kTuning.beacon_unicast_limit;
  TokenBucket broadcast_limit_ = kTuning.beacon_broadcast_limit;
  TokenBucket challenge_limit_ = kTuning.beacon_challenge_limit;
  Timer timer_;
};

}  // namespace ridgecast::routing
