#include "routing/pole_tracker.hpp"

#include <cmath>
#include <utility>

#include "routing/certificate_status.hpp"

namespace ridgecast::routing {
namespace {

constexpr std::size_t kMaxSourceCount = 10;
/// After this long without a beacon or reply the phone solicits.
constexpr Duration kRefreshAge = kTuning.hello_interval * kTuning.missed_hello_limit;

}  // namespace

PoleTracker::PoleTracker(Environment& environment, MessageLink& link, TrustStore& trust,
                         const RouterListeners& listeners)
    : environment_(environment),
      link_(link),
      trust_(trust),
      listeners_(listeners),
      solicitation_timer_(environment.scheduler, [this] { solicit_beacon(); }),
      notification_timer_(environment.scheduler, [this] { notify_listeners(); }) {
  link.set_handler(MessageType::beacon,
                   [this](Neighbor sender, ByteSpan message) { on_beacon(sender, message); });
  link.set_handler(MessageType::solicitation,
                   [this](Neighbor, ByteSpan) { on_solicitation_overheard(); });
  // On a single-radio site a phone also receives the backbone's broadcasts.
  link.set_handler(MessageType::routing, [](Neighbor, ByteSpan) {});
}

std::optional<Neighbor> PoleTracker::find_pole() {
  active_until_ = environment_.now() + kTuning.phone_active_time;
  update_attachment();
  return pole_;
}

const BeaconSource* PoleTracker::find_verified_source(Neighbor neighbor) const {
  const auto found = std::ranges::find(sources_, neighbor, &BeaconSource::get_neighbor);
  return found != sources_.end() && found->get_certificate() ? &*found : nullptr;
}

void PoleTracker::report_silence(Neighbor neighbor) {
  if (BeaconSource* source = find_source(neighbor)) {
    source->record_silence(environment_.now());
    source->record_unanswered_requests();
  }
  update_attachment();
}

void PoleTracker::report_reply(Neighbor neighbor) {
  BeaconSource* source = find_source(neighbor);
  if (source && source->get_certificate()) source->record_reply(environment_.now());
}

void PoleTracker::report_delivery_failure(Neighbor neighbor, StreamId stream) {
  BeaconSource* source = find_source(neighbor);
  if (source == nullptr) return;
  source->record_delivery_failure(stream, environment_.now());
  reselect_at_ = environment_.now();
  update_attachment();
}

void PoleTracker::on_retune(FaceId face) {
  for (BeaconSource& source : sources_) {
    if (source.get_neighbor().face == face) source.record_silence(environment_.now());
  }
  solicitation_count_ = 0;
  solicitation_timer_.cancel();
  update_attachment();
}

bool PoleTracker::is_heard_within(const BeaconSource* source, Duration duration) const {
  return source && source->get_heard_time() > environment_.now() - duration &&
         is_still_trusted(trust_, *source->get_certificate());
}

bool PoleTracker::is_reachable(const BeaconSource& source) const {
  return is_heard_within(&source, kRefreshAge) &&
         !link_.has_failed_since(source.get_neighbor(), source.get_heard_time());
}

BeaconSource* PoleTracker::find_source(std::optional<Neighbor> neighbor) {
  if (!neighbor) return nullptr;
  const auto found = std::ranges::find(sources_, *neighbor, &BeaconSource::get_neighbor);
  return found == sources_.end() ? nullptr : &*found;
}

BeaconSource& PoleTracker::find_or_create_source(Neighbor neighbor) {
  if (BeaconSource* source = find_source(neighbor)) return *source;
  if (sources_.size() < kMaxSourceCount) return sources_.emplace_back(neighbor);
  const auto evicted = std::ranges::min_element(sources_, {}, [&](const BeaconSource& source) {
    return std::pair(source.get_neighbor() == pole_, source.get_received_time());
  });
  return *evicted = BeaconSource(neighbor);
}

void PoleTracker::on_beacon(Neighbor sender, ByteSpan message) {
  if (message.size() > kMaxBeaconSize) {
    return environment_.counters.increment("drop.beacon_invalid");
  }
  BeaconSource& source = find_or_create_source(sender);
  source.store_beacon(message, environment_.now());
  // The next beacon would replace the answer before the next selection.
  if (source.has_challenge_answer()) verify_source(source);
  update_attachment();
}

void PoleTracker::on_solicitation_overheard() {
  if (!solicitation_timer_.is_running() || environment_.now() < next_suppression_at_) return;
  // The pole answers that solicitation with a broadcast.
  solicitation_timer_.start_after(draw_solicitation_backoff());
}

void PoleTracker::verify_source(BeaconSource& source) {
  const TimePoint now = environment_.now();
  if (!source.has_unverified_beacon() || source.get_received_time() < now - kTuning.pole_timeout)
    return;
  if (!verification_limit_.try_consume(now)) return;
  switch (source.verify_stored_beacon(trust_)) {
    case BeaconSource::Verdict::invalid:
      return environment_.counters.increment("drop.beacon_invalid");
    case BeaconSource::Verdict::replayed:
      return environment_.counters.increment("drop.beacon_replayed");
    case BeaconSource::Verdict::repeated:
      return;
    case BeaconSource::Verdict::fresh:
      break;
  }
  link_.record_crowd_size(source.get_neighbor().face,
                          static_cast<double>(source.get_viewer_count()));
  if (source.needs_challenge()) challenge_source(source);
}

void PoleTracker::challenge_source(BeaconSource& source) {
  if (!challenge_limit_.try_consume(environment_.now())) return;
  const Nonce challenge = draw_nonce(environment_.random);
  source.set_challenge(challenge);
  send_solicitation(source.get_neighbor(), challenge);
}

void PoleTracker::update_attachment() {
  if (!is_active()) return;
  BeaconSource* current = find_source(pole_);
  if (current) verify_source(*current);
  if (!current || !is_reachable(*current) || environment_.now() >= reselect_at_) select_pole();
  if (is_heard_within(find_source(pole_), kRefreshAge)) {
    solicitation_count_ = 0;
    solicitation_timer_.cancel();
  } else if (!solicitation_timer_.is_running()) {
    solicitation_timer_.start_after(
        environment_.random.draw_duration(0ms, kTuning.solicitation_window));
  }
}

void PoleTracker::select_pole() {
  const TimePoint now = environment_.now();
  reselect_at_ = now + kTuning.reselection_interval;
  // All phones rank the poles alike, so they concentrate on few and share their broadcasts.
  const auto get_rank = [&](const BeaconSource& source) {
    const bool is_current = source.get_neighbor() == pole_;
    const std::uint64_t viewer_count = source.get_viewer_count();
    const std::uint64_t hysteresis = is_current ? 1 + viewer_count / 4 : 0;
    return std::tuple(is_reachable(source),
                      is_current || source.get_silence_time() < now - kTuning.silence_penalty,
                      source.get_delivery_rank(now), viewer_count + hysteresis,
                      source.get_certificate()->public_key.get_id());
  };
  std::vector<BeaconSource*> candidates;
  for (BeaconSource& source : sources_) {
    verify_source(source);
    if (is_heard_within(&source, kTuning.pole_timeout)) candidates.push_back(&source);
  }
  if (candidates.empty()) return pole_.reset();
  BeaconSource* best = std::ranges::max(
      candidates, {}, [&](const BeaconSource* source) { return get_rank(*source); });
  // A device that sent beacons and answered nothing may be replaying those of several poles.
  if (std::ranges::count(sources_, BeaconSource::Liveness::doubted, &BeaconSource::get_liveness)) {
    BeaconSource* const preferred = best;
    best = std::ranges::max(candidates, {}, [&](const BeaconSource* source) {
      return std::tuple(is_reachable(*source), source->get_liveness(), get_rank(*source));
    });
    if (best != preferred && best->get_neighbor() == pole_) challenge_source(*preferred);
  }
  if (std::exchange(pole_, best->get_neighbor()) == best->get_neighbor()) return;
  best->record_attachment();
  environment_.counters.increment("routing.attachments");
  notification_timer_.start_after(0ms);
}

void PoleTracker::solicit_beacon() {
  if (!is_active()) return;
  solicitation_timer_.start_after(draw_solicitation_backoff());
  update_attachment();
  if (!solicitation_timer_.is_running()) return;
  if (pole_) return send_solicitation(*pole_, {});
  for (std::size_t face = 0; face < link_.get_face_count(); ++face) {
    send_solicitation({FaceId(face), kBroadcastAddress}, {});
  }
}

Duration PoleTracker::draw_solicitation_backoff() {
  const unsigned exponent = solicitation_count_++ / 3;
  const Duration backoff =
      from_seconds(std::min(to_seconds(kTuning.solicitation_window) * std::exp2(exponent),
                            to_seconds(kTuning.hello_interval)));
  next_suppression_at_ = environment_.now() + backoff / 2;
  return environment_.random.draw_duration(backoff, 2 * backoff);
}

void PoleTracker::send_solicitation(Neighbor pole, Nonce challenge) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(pole.address);
  writer.write_integer(challenge);
  environment_.counters.increment("routing.solicitations");
  link_.send_message({pole.face, kBroadcastAddress}, MessageType::solicitation, body);
}

void PoleTracker::notify_listeners() {
  const BeaconSource* source = find_source(pole_);
  if (!source) return;
  const CertificatePtr certificate = source->get_certificate();
  listeners_.notify_neighbor({*pole_, certificate->public_key.get_id(), certificate});
}

}  // namespace ridgecast::routing
