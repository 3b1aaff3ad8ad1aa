#pragma once

#include <boost/circular_buffer.hpp>

#include "routing/pole_tracker.hpp"

namespace ridgecast::routing {

/// A phone's credentials. It derives a key for each pole from the pole's beacon and an anonymous
/// key of its own, which it sends with each tag, so a session needs no round trip.
class PhoneCredentials final : public MessageAuthenticator {
 public:
  PhoneCredentials(Environment& environment, const MessageLink& link, const PoleTracker& tracker)
      : environment_(environment), link_(link), tracker_(tracker) {}

  Bytes create_credential(Neighbor destination, const Digest& digest) override;
  std::optional<LinkAddress> verify_claim(const SenderClaim& claim) override;
  LinkAddress resolve_alias(LinkAddress alias) const override { return alias; }

 private:
  struct PoleSession {
    Neighbor pole;
    Nonce epoch{};
    /// The keys cover it, and it can change when the interface returns.
    LinkAddress local_address{};
    MessageChannel channel;
  };

  MessageChannel& find_or_create_channel(const BeaconSource& pole);
  bool verify_credential(const BeaconSource& pole, const SenderClaim& claim);

  Environment& environment_;
  const MessageLink& link_;
  const PoleTracker& tracker_;
  /// Generated on first use, so an idle phone has none.
  std::optional<PrivateKey> key_;
  boost::circular_buffer_space_optimized<PoleSession> sessions_{4};
  /// The tags sent in all sessions, from which the counter of a new session starts.
  std::uint64_t sent_tag_count_ = 0;
};

}  // namespace ridgecast::routing
