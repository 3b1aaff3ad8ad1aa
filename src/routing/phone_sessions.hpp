#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "routing/router.hpp"
#include "routing/session.hpp"
#include "routing/tuning.hpp"

namespace ridgecast::routing {

/// A pole's sessions with phones, by alias. A phone's first valid tag creates its session, and
/// creates it again under the same alias after an eviction.
class PhoneSessions {
 public:
  PhoneSessions(Environment& environment, PrivateKey key);

  /// `credential` is the part after the kind. Returns the sender's alias if it is valid.
  std::optional<LinkAddress> verify_credential(const Endpoint& pole, const SenderClaim& claim,
                                               ByteReader credential);
  /// Returns no bytes if `alias` has no session.
  Bytes create_credential(LinkAddress alias, const Digest& digest);
  LinkAddress resolve_alias(LinkAddress alias) const;

 private:
  struct PhoneSession {
    LinkAddress address{};
    /// The keys cover it, and it can change when the interface returns.
    LinkAddress pole_address{};
    MessageChannel channel;
    TimePoint heard_at;
  };

  LinkAddress compute_alias(Neighbor phone, ByteSpan x_coordinate) const;
  std::optional<MessageChannel> derive_channel(const Endpoint& pole, LinkAddress phone,
                                               ByteSpan x_coordinate);
  void evict_oldest_session();

  Environment& environment_;
  PrivateKey key_;
  /// Keeps aliases unpredictable, so that no device can aim at a phone's bucket in a hashed quota.
  Digest alias_key_;
  boost::unordered_flat_map<LinkAddress, PhoneSession> sessions_;
  /// The tags sent in all sessions, from which the counter of a new session starts.
  std::uint64_t sent_tag_count_ = 0;
  TokenBucket key_agreement_limit_ = kTuning.key_agreement_limit;
};

}  // namespace ridgecast::routing
