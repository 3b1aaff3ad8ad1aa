#include "routing/backbone_credentials.hpp"

namespace ridgecast::routing {

BackboneCredentials::BackboneCredentials(Environment& environment, const MessageLink& link,
                                         Identity identity, NeighborTable& neighbors,
                                         const std::map<FaceId, BeaconSender>& beacons)
    : environment_(environment),
      link_(link),
      identity_(std::move(identity)),
      neighbors_(neighbors),
      beacons_(beacons),
      phones_(environment, identity_.key) {}

Bytes BackboneCredentials::create_credential(Neighbor destination, const Digest& digest) {
  if (destination.address == kBroadcastAddress) return sign_broadcast(destination.face, digest);
  if (Adjacency* adjacency = neighbors_.find_adjacency(destination))
    return adjacency->session.messages.create_credential(digest);
  return phones_.create_credential(destination.address, digest);
}

std::optional<LinkAddress> BackboneCredentials::verify_claim(const SenderClaim& claim) {
  ByteReader reader(claim.credential);
  const auto kind = reader.read_integer<CredentialKind>();
  // A broadcast that another pole signed is meant for its phones.
  if (kind == CredentialKind::signature) return std::nullopt;
  if (Adjacency* adjacency = neighbors_.find_adjacency(claim.sender)) {
    if (kind == CredentialKind::tag && adjacency->session.messages.verify_tag(reader, claim.digest))
      return claim.sender.address;
  } else if (kind != CredentialKind::key_and_tag) {
    // A tag is from a session that this node has lost, so the sender's route may be a loop.
    if (kind != CredentialKind::tag) return claim.sender.address;
  } else if (const std::optional<LinkAddress> alias = verify_phone(claim, reader)) {
    return alias;
  }
  environment_.counters.increment("drop.message_unauthenticated");
  return std::nullopt;
}

Bytes BackboneCredentials::sign_broadcast(FaceId face, const Digest& digest) const {
  const auto found = beacons_.find(face);
  if (found == beacons_.end()) return {};
  const BeaconSender& beacon = found->second;
  Bytes credential;
  ByteWriter writer(credential);
  writer.write_integer(CredentialKind::signature);
  writer.write_var_number(beacon.get_timestamp());
  writer.write_bytes(identity_.key.sign_message(
      encode_signed_broadcast(beacon.get_epoch(), beacon.get_timestamp(), digest)));
  return credential;
}

std::optional<LinkAddress> BackboneCredentials::verify_phone(const SenderClaim& claim,
                                                             ByteReader credential) {
  const FaceId face = claim.sender.face;
  const auto found = beacons_.find(face);
  if (found == beacons_.end()) return std::nullopt;
  const Endpoint pole{identity_.get_id(), link_.get_properties(face).local_address,
                      found->second.get_epoch()};
  return phones_.verify_credential(pole, claim, credential);
}

}  // namespace ridgecast::routing
