#include "routing/beacon_sender.hpp"

#include <utility>

#include "routing/jitter.hpp"

namespace ridgecast::routing {

BeaconSender::BeaconSender(Environment& environment, MessageLink& link, FaceId face,
                           Identity identity)
    : environment_(environment),
      link_(link),
      face_(face),
      identity_(std::move(identity)),
      epoch_(draw_nonce(environment.random)),
      timer_(environment.scheduler, [this] { broadcast_beacon(); }) {
  timer_.start_after(environment.random.draw_duration(0ms, kTuning.hello_interval));
}

void BeaconSender::on_solicitation(Neighbor sender, ByteSpan body) {
  ByteReader reader(body);
  const auto pole = reader.read_integer<LinkAddress>();
  const auto challenge = reader.read_integer<Nonce>();
  if (!reader.is_complete()) return environment_.counters.increment("drop.solicitation_malformed");
  if (pole != kBroadcastAddress && pole != link_.get_properties(face_).local_address) return;
  const bool has_challenge = challenge != Nonce{};
  // The broadcast serves the phones that suppressed their own solicitation. The unicast is
  // retried by the radio and does not wait for a DTIM beacon.
  if (!has_challenge) request_broadcast();
  if (!(has_challenge ? challenge_limit_ : unicast_limit_).try_consume(environment_.now())) {
    return environment_.counters.increment("drop.solicitation_rate_limit");
  }
  link_.send_message(sender, MessageType::beacon,
                     has_challenge ? create_beacon(challenge) : get_beacon());
}

Bytes BeaconSender::create_beacon(Nonce challenge) {
  counter_ = std::max(counter_ + 1, get_timestamp());
  return sign_beacon({epoch_, counter_, challenge, viewer_count_, identity_.certificate},
                     link_.get_properties(face_).local_address, identity_.key);
}

const Bytes& BeaconSender::get_beacon() {
  if (environment_.now() >= beacon_expires_at_) {
    beacon_ = create_beacon({});
    beacon_expires_at_ = environment_.now() + kTuning.hello_interval / 2;
  }
  return beacon_;
}

void BeaconSender::broadcast_beacon() {
  link_.send_message({face_, kBroadcastAddress}, MessageType::beacon, get_beacon());
  earliest_broadcast_at_ = environment_.now() + draw_repetition_delay(environment_.random);
  timer_.start_after(add_jitter(environment_.random, kTuning.hello_interval));
  if (requested_broadcast_count_ > 0 && --requested_broadcast_count_ > 0)
    timer_.start_at(earliest_broadcast_at_);
}

void BeaconSender::request_broadcast() {
  // Each solicitation stands for others that were suppressed, so a crowd gets more copies.
  if (!broadcast_limit_.try_consume(environment_.now())) return;
  ++requested_broadcast_count_;
  timer_.start_no_later_than(std::max(
      earliest_broadcast_at_, environment_.now() + draw_forwarding_delay(environment_.random)));
}

}  // namespace ridgecast::routing
