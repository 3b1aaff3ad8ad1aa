#pragma once

#include <map>

#include "routing/beacon.hpp"
#include "routing/router.hpp"

namespace ridgecast::routing {

/// A phone's record of one device that sends beacons: its latest unverified beacon, and the state
/// that rejects replayed ones.
class BeaconSource {
 public:
  enum class Verdict : std::uint8_t { fresh, repeated, replayed, invalid };
  /// A recording of beacons answers neither a request nor a challenge.
  enum class Liveness : std::uint8_t { doubted, unknown, proved };

  explicit BeaconSource(Neighbor neighbor) : neighbor_(neighbor) {}

  Neighbor get_neighbor() const { return neighbor_; }
  /// Returns null until a beacon has been verified.
  const CertificatePtr& get_certificate() const { return certificate_; }
  Nonce get_epoch() const { return epoch_; }
  std::uint64_t get_viewer_count() const { return viewer_count_; }
  TimePoint get_silence_time() const { return silent_at_; }
  TimePoint get_received_time() const { return received_at_; }
  /// Returns the time of the latest valid beacon or reply.
  TimePoint get_heard_time() const { return heard_at_; }
  bool has_unverified_beacon() const { return !unverified_beacon_.empty(); }
  /// Returns true if the unverified beacon claims to answer the latest challenge.
  bool has_challenge_answer() const;

  void store_beacon(ByteSpan message, TimePoint now);
  Verdict verify_stored_beacon(TrustStore& trust);
  /// Returns true if `credential` holds the pole's signature of `digest`, with a timestamp that was
  /// recent at `received_at`. It needs a certificate.
  bool verify_broadcast(ByteReader credential, const Digest& digest, TimePoint received_at) const;
  void record_reply(TimePoint now);
  void record_attachment() { has_replied_ = false; }
  /// Doubts the device if it has answered no request since the phone attached to it.
  void record_unanswered_requests();
  Liveness get_liveness() const { return liveness_; }
  void record_delivery_failure(StreamId stream, TimePoint now);
  /// The rank is higher with fewer streams that have failed recently, and then with an earlier
  /// failure, so that a phone returns to its pole if the others do no better.
  std::pair<int, Duration> get_delivery_rank(TimePoint now) const;
  /// Discards all evidence that the device is in range.
  void record_silence(TimePoint now);

  /// Returns true if beacons of two epochs alternate, so that one of them is a replay.
  bool needs_challenge() const { return epoch_state_ == EpochState::contested; }
  /// The epoch of a beacon that carries `challenge` is accepted as the current one.
  void set_challenge(Nonce challenge) { challenge_ = challenge; }

 private:
  enum class EpochState : std::uint8_t { presumed, other_seen, contested, proved };

  bool accept_epoch(const Beacon& beacon);

  Neighbor neighbor_;
  Bytes unverified_beacon_;
  TimePoint received_at_ = TimePoint::min();
  TimePoint heard_at_ = TimePoint::min();
  TimePoint silent_at_ = TimePoint::min();
  /// When each stream failed. Further failures within its penalty do not extend that.
  std::map<StreamId, TimePoint> delivery_failures_;
  CertificatePtr certificate_;
  std::uint64_t viewer_count_ = 0;
  Nonce epoch_{};
  EpochState epoch_state_ = EpochState::presumed;
  Liveness liveness_ = Liveness::unknown;
  bool has_replied_ = false;
  Nonce challenge_{};
  std::uint64_t counter_ = 0;
  TimePoint counter_expires_at_ = TimePoint::min();
};

}  // namespace ridgecast::routing
