#pragma once

#include "routing/beacon_sender.hpp"
#include "routing/neighbor_table.hpp"
#include "routing/phone_sessions.hpp"

namespace ridgecast::routing {

/// A pole's or publisher's credentials: a tag under the session key for a unicast to an adjacency
/// or a phone, and a signature for a pole's broadcast to phones.
class BackboneCredentials final : public MessageAuthenticator {
 public:
  BackboneCredentials(Environment& environment, const MessageLink& link, Identity identity,
                      NeighborTable& neighbors, const std::map<FaceId, BeaconSender>& beacons);

  Bytes create_credential(Neighbor destination, const Digest& digest) override;
  std::optional<LinkAddress> verify_claim(const SenderClaim& claim) override;
  LinkAddress resolve_alias(LinkAddress alias) const override {
    return phones_.resolve_alias(alias);
  }

 private:
  Bytes sign_broadcast(FaceId face, const Digest& digest) const;
  std::optional<LinkAddress> verify_phone(const SenderClaim& claim, ByteReader credential);

  Environment& environment_;
  const MessageLink& link_;
  Identity identity_;
  NeighborTable& neighbors_;
  const std::map<FaceId, BeaconSender>& beacons_;
  PhoneSessions phones_;
};

}  // namespace ridgecast::routing
