#include "routing/authenticator.hpp"

#include "link/site_limits.hpp"

namespace ridgecast::routing {

struct Authenticator::Message {
  ByteSpan certificate;
  Nonce epoch{};
  Nonce sender_nonce{};
  Nonce receiver_nonce{};
  /// The sender has accepted the session of these two nonces and needs no reply.
  bool is_established = false;
  Tag tag{};
};

Authenticator::Authenticator(Environment& environment, MessageLink& link, TrustStore& trust,
                             Identity identity, NeighborTable& neighbors, ControlBudget& budget)
    : environment_(environment),
      link_(link),
      trust_(trust),
      identity_(std::move(identity)),
      neighbors_(neighbors),
      budget_(budget),
      epoch_(draw_nonce(environment.random)) {
  link_.set_handler(MessageType::handshake, std::bind_front(&Authenticator::on_handshake, this));
}

bool Authenticator::start_handshake(Neighbor neighbor) {
  const TimePoint now = environment_.now();
  Challenge& challenge = get_challenge(neighbor);
  if (now < challenge.next_attempt_at) return false;
  // The initiator pays for all four messages, so that a handshake that starts can also end.
  if (!has_begun_handshake(neighbor) &&
      !budget_.try_charge(neighbor, identity_.certificate->packet.size(), ControlClass::discovery,
                          4))
    return false;
  const unsigned attempt_count = ++challenge.attempt_count;
  // A neighbour that has sent its nonce hears this node, so its link is lossy and not one-way.
  challenge.next_attempt_at =
      now + kTuning.reply_timeout * attempt_count * (challenge.pending_session ? 1 : attempt_count);
  const Adjacency* adjacency = neighbors_.find_adjacency(neighbor);
  const Session* pending = challenge.pending_session ? &*challenge.pending_session : nullptr;
  send_handshake(neighbor, adjacency ? &adjacency->session : pending, adjacency != nullptr);
  return true;
}

bool Authenticator::has_begun_handshake(Neighbor neighbor) const {
  const auto found = challenges_.find(neighbor);
  return neighbors_.find_adjacency(neighbor) ||
         (found != challenges_.end() && found->second.pending_session);
}

void Authenticator::on_handshake(Neighbor sender, ByteSpan body) {
  const LinkProperties& properties = link_.get_properties(sender.face);
  ByteReader reader(body);
  const Message message{reader.read_bytes(reader.read_var_number()),
                        reader.read_integer<Nonce>(),
                        reader.read_integer<Nonce>(),
                        reader.read_integer<Nonce>(),
                        reader.read_integer<std::uint8_t>() != 0,
                        reader.read_integer<Tag>()};
  if (!reader.is_complete() || !properties.is_backbone) {
    return environment_.counters.increment("drop.handshake_malformed");
  }
  const CertificatePtr certificate = admit_certificate(sender, message.certificate);
  if (!certificate) return;
  const Session claimed{identity_.key.derive_shared_key(certificate->public_key),
                        {identity_.get_id(), properties.local_address, message.receiver_nonce},
                        {certificate->public_key.get_id(), sender.address, message.sender_nonce}};
  if (message.sender_nonce != Nonce{} &&
      message.tag != compute_tag(claimed.receive_key, body.first(body.size() - sizeof(Tag)))) {
    return environment_.counters.increment("drop.handshake_unauthenticated");
  }
  answer_handshake(sender, message, certificate, claimed);
}

CertificatePtr Authenticator::admit_certificate(Neighbor sender, ByteSpan packet) {
  const auto reject = [&](std::string_view counter) {
    environment_.counters.increment(counter);
    return nullptr;
  };
  if (!verification_limit_.try_consume(environment_.now())) {
    return reject("drop.handshake_rate_limit");
  }
  CertificatePtr certificate = trust_.add_certificate(Buffer(packet)).value_or(nullptr);
  if (!certificate || certificate->role == KeyRole::site ||
      certificate->public_key.get_id() == identity_.get_id()) {
    return reject("drop.handshake_certificate");
  }
  if (!neighbors_.find_adjacency(sender) && !neighbors_.has_capacity(certificate->role)) {
    return reject("drop.neighbor_table_full");
  }
  return certificate;
}

void Authenticator::answer_handshake(Neighbor sender, const Message& message,
                                     const CertificatePtr& certificate, const Session& claimed) {
  const Adjacency* adjacency = neighbors_.find_adjacency(sender);
  if (adjacency && adjacency->session.peer.nonce == message.sender_nonce) {
    if (!message.is_established) send_handshake(sender, &adjacency->session, true);
    return;
  }
  Challenge& challenge = get_challenge(sender);
  Endpoint local = claimed.local;
  local.nonce = challenge.nonce;
  const Session session{claimed.shared_key, local, claimed.peer};
  if (message.sender_nonce != Nonce{}) challenge.pending_session = session;
  const bool is_proved = message.sender_nonce != Nonce{} && message.receiver_nonce == local.nonce;
  if (!is_proved || !message.is_established) send_handshake(sender, &session, is_proved);
  if (is_proved) establish_session(sender, certificate, message.epoch, session);
}

void Authenticator::establish_session(Neighbor sender, const CertificatePtr& certificate,
                                      Nonce epoch, const Session& session) {
  challenges_.erase(sender);
  environment_.counters.increment("routing.handshakes");
  Adjacency* adjacency = neighbors_.find_adjacency(sender);
  if (adjacency && adjacency->epoch == epoch && adjacency->get_id() == session.peer.id) {
    adjacency->session = session;
    return;
  }
  neighbors_.remove_adjacency(sender);
  neighbors_.add_adjacency({sender, certificate, epoch, session,
                            LinkCostEstimator(link_.get_properties(sender.face)),
                            environment_.now()});
}

void Authenticator::send_handshake(Neighbor neighbor, const Session* session, bool is_established) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_var_number(identity_.certificate->packet.size());
  writer.write_bytes(identity_.certificate->packet);
  writer.write_integer(epoch_);
  writer.write_integer(session ? session->local.nonce : Nonce{});
  writer.write_integer(session ? session->peer.nonce : Nonce{});
  writer.write_integer<std::uint8_t>(is_established);
  writer.write_integer(session ? compute_tag(session->send_key, body) : Tag{});
  if (budget_.try_charge(neighbor, body.size(), ControlClass::exchange))
    link_.send_message(neighbor, MessageType::handshake, body);
}

Authenticator::Challenge& Authenticator::get_challenge(Neighbor neighbor) {
  const TimePoint now = environment_.now();
  const auto found = challenges_.find(neighbor);
  if (found != challenges_.end() && now < found->second.expires_at) return found->second;
  if (challenges_.size() >= kMaxNearbyNodeCount) {
    challenges_.erase(std::ranges::min_element(
        challenges_, {}, [](const auto& entry) { return entry.second.expires_at; }));
  }
  return challenges_[neighbor] = {draw_nonce(environment_.random), now + kTuning.neighbor_timeout};
}

}  // namespace ridgecast::routing
