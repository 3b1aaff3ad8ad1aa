#pragma once

#include "base/token_bucket.hpp"
#include "routing/beacon_source.hpp"
#include "routing/router_base.hpp"

namespace ridgecast::routing {

/// Attaches a phone to a pole. An idle phone only stores the latest beacons, unverified, and runs
/// no timer. For a few seconds after find_pole() it verifies them and solicits missing ones.
class PoleTracker {
 public:
  PoleTracker(Environment& environment, MessageLink& link, TrustStore& trust,
              const RouterListeners& listeners);

  std::optional<Neighbor> find_pole();
  /// Returns null unless `neighbor` is the current pole or a recent one.
  const BeaconSource* find_verified_source(Neighbor neighbor) const;
  void report_silence(Neighbor neighbor);
  void report_reply(Neighbor neighbor);
  void report_delivery_failure(Neighbor neighbor, StreamId stream);
  void on_retune(FaceId face);

 private:
  bool is_active() const { return environment_.now() < active_until_; }
  bool is_heard_within(const BeaconSource* source, Duration duration) const;
  /// Returns true if `source` was heard recently, and unicasts to it have not been failing since.
  bool is_reachable(const BeaconSource& source) const;
  BeaconSource* find_source(std::optional<Neighbor> neighbor);
  BeaconSource& find_or_create_source(Neighbor neighbor);

  void on_beacon(Neighbor sender, ByteSpan message);
  void on_solicitation_overheard();
  void verify_source(BeaconSource& source);
  void challenge_source(BeaconSource& source);
  void update_attachment();
  void select_pole();
  void solicit_beacon();
  Duration draw_solicitation_backoff();
  /// Broadcasts a solicitation for `pole`, or for every pole if its address is kBroadcastAddress.
  void send_solicitation(Neighbor pole, Nonce challenge);
  void notify_listeners();

  Environment& environment_;
  MessageLink& link_;
  TrustStore& trust_;
  const RouterListeners& listeners_;
  std::vector<BeaconSource> sources_;
  std::optional<Neighbor> pole_;
  TimePoint active_until_ = TimePoint::min();
  TimePoint reselect_at_ = TimePoint::min();
  /// Solicitations sent since the pole was last heard.
  unsigned solicitation_count_ = 0;
  TimePoint next_suppression_at_ = TimePoint::min();
  TokenBucket verification_limit_ = kTuning.beacon_verification_limit;
  TokenBucket challenge_limit_ = kTuning.phone_challenge_limit;
  Timer solicitation_timer_;
  Timer notification_timer_;
};

}  // namespace ridgecast::routing
