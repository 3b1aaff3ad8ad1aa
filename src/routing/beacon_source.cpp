#include "routing/beacon_source.hpp"

#include <utility>

namespace ridgecast::routing {
namespace {

/// For this long after a counter first arrives, a copy of it shows that the pole is in range, and
/// no other epoch is accepted without a challenge.
constexpr Duration kCounterLifetime = 3 * kTuning.hello_interval;

}  // namespace

bool BeaconSource::has_challenge_answer() const {
  if (challenge_ == Nonce{}) return false;
  Bytes nonce;
  ByteWriter(nonce).write_integer(challenge_);
  return std::search(unverified_beacon_.begin(), unverified_beacon_.end(), nonce.begin(),
                     nonce.end()) != unverified_beacon_.end();
}

void BeaconSource::store_beacon(ByteSpan message, TimePoint now) {
  unverified_beacon_.assign(message.begin(), message.end());
  received_at_ = now;
}

BeaconSource::Verdict BeaconSource::verify_stored_beacon(TrustStore& trust) {
  const Bytes message = std::exchange(unverified_beacon_, {});
  const std::optional<Beacon> beacon = verify_beacon(message, neighbor_.address, trust);
  if (!beacon) return Verdict::invalid;
  if (!accept_epoch(*beacon) || beacon->counter < counter_) return Verdict::replayed;
  const bool is_repeated = beacon->counter == counter_;
  if (is_repeated && received_at_ >= counter_expires_at_) return Verdict::replayed;
  heard_at_ = std::max(heard_at_, received_at_);
  if (is_repeated) return Verdict::repeated;

  if (epoch_state_ == EpochState::other_seen) epoch_state_ = EpochState::contested;
  counter_ = beacon->counter;
  counter_expires_at_ = received_at_ + kCounterLifetime;
  certificate_ = beacon->certificate;
  viewer_count_ = beacon->viewer_count;
  return Verdict::fresh;
}

bool BeaconSource::verify_broadcast(ByteReader credential, const Digest& digest,
                                    TimePoint received_at) const {
  const std::uint64_t timestamp = credential.read_var_number();
  return certificate_->public_key.verify_signature(
             encode_signed_broadcast(epoch_, timestamp, digest), credential.get_remaining()) &&
         received_at < counter_expires_at_ + static_cast<std::int64_t>(timestamp - counter_) * 1ms;
}

void BeaconSource::record_reply(TimePoint now) {
  heard_at_ = now;
  has_replied_ = true;
  liveness_ = Liveness::proved;
}

void BeaconSource::record_unanswered_requests() {
  if (!has_replied_) liveness_ = Liveness::doubted;
}

void BeaconSource::record_delivery_failure(StreamId stream, TimePoint now) {
  std::erase_if(delivery_failures_, [&](const auto& item) {
    return now - item.second > kTuning.delivery_failure_penalty;
  });
  delivery_failures_.try_emplace(stream, now);
}

std::pair<int, Duration> BeaconSource::get_delivery_rank(TimePoint now) const {
  int failure_count = 0;
  Duration max_age{};
  for (const auto& [stream, failed_at] : delivery_failures_) {
    if (now - failed_at > kTuning.delivery_failure_penalty) continue;
    ++failure_count;
    max_age = std::max(max_age, now - failed_at);
  }
  return {-failure_count, max_age};
}

void BeaconSource::record_silence(TimePoint now) {
  silent_at_ = now;
  unverified_beacon_ = Bytes();
  heard_at_ = TimePoint::min();
}

bool BeaconSource::accept_epoch(const Beacon& beacon) {
  const bool is_proved = challenge_ != Nonce{} && beacon.challenge == challenge_;
  if (beacon.epoch != epoch_) {
    if (!is_proved && received_at_ < counter_expires_at_) {
      epoch_state_ = std::max(epoch_state_, EpochState::other_seen);
      return false;
    }
    epoch_ = beacon.epoch;
    epoch_state_ = EpochState::presumed;
    counter_ = 0;
  }
  if (is_proved) {
    epoch_state_ = EpochState::proved;
    liveness_ = Liveness::proved;
    challenge_ = {};
  }
  return true;
}

}  // namespace ridgecast::routing
