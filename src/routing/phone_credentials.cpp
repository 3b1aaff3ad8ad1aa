#include "routing/phone_credentials.hpp"

namespace ridgecast::routing {

Bytes PhoneCredentials::create_credential(Neighbor destination, const Digest& digest) {
  const BeaconSource* pole = tracker_.find_verified_source(destination);
  if (!pole) return {};
  MessageChannel& channel = find_or_create_channel(*pole);
  ++sent_tag_count_;
  return channel.create_credential(digest, key_->get_public_key().get_x_coordinate());
}

std::optional<LinkAddress> PhoneCredentials::verify_claim(const SenderClaim& claim) {
  const BeaconSource* pole = tracker_.find_verified_source(claim.sender);
  if (!pole || verify_credential(*pole, claim)) return claim.sender.address;
  environment_.counters.increment("drop.message_unauthenticated");
  return std::nullopt;
}

bool PhoneCredentials::verify_credential(const BeaconSource& pole, const SenderClaim& claim) {
  ByteReader reader(claim.credential);
  const auto kind = reader.read_integer<CredentialKind>();
  if (kind == CredentialKind::signature)
    return pole.verify_broadcast(reader, claim.digest, claim.received_at);
  return kind == CredentialKind::tag &&
         find_or_create_channel(pole).verify_tag(reader, claim.digest);
}

MessageChannel& PhoneCredentials::find_or_create_channel(const BeaconSource& pole) {
  const Neighbor neighbor = pole.get_neighbor();
  const LinkAddress local_address = link_.get_properties(neighbor.face).local_address;
  for (PoleSession& session : sessions_) {
    if (session.pole == neighbor && session.epoch == pole.get_epoch() &&
        session.local_address == local_address)
      return session.channel;
  }
  if (!key_) key_ = PrivateKey::generate_key(environment_.random);
  const PublicKey& pole_key = pole.get_certificate()->public_key;
  const MessageChannel channel(key_->derive_shared_key(pole_key), {.address = local_address},
                               {pole_key.get_id(), neighbor.address, pole.get_epoch()},
                               sent_tag_count_);
  sessions_.push_back({neighbor, pole.get_epoch(), local_address, channel});
  return sessions_.back().channel;
}

}  // namespace ridgecast::routing
