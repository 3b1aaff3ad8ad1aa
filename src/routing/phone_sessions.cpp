#include "routing/phone_sessions.hpp"

#include "link/site_limits.hpp"

namespace ridgecast::routing {

PhoneSessions::PhoneSessions(Environment& environment, PrivateKey key)
    : environment_(environment),
      key_(std::move(key)),
      alias_key_(key_.derive_shared_key(key_.get_public_key())) {}

std::optional<LinkAddress> PhoneSessions::verify_credential(const Endpoint& pole,
                                                            const SenderClaim& claim,
                                                            ByteReader credential) {
  const ByteSpan x_coordinate = credential.read_bytes(PublicKey::kCoordinateSize);
  const LinkAddress alias = compute_alias(claim.sender, x_coordinate);
  const auto found = sessions_.find(alias);
  if (found != sessions_.end() && found->second.pole_address == pole.address) {
    if (!found->second.channel.verify_tag(credential, claim.digest)) return std::nullopt;
    found->second.heard_at = environment_.now();
    return alias;
  }
  auto channel = derive_channel(pole, claim.sender.address, x_coordinate);
  if (!channel || !channel->verify_tag(credential, claim.digest)) return std::nullopt;
  if (found == sessions_.end() && sessions_.size() == kMaxPhoneCount) evict_oldest_session();
  sessions_.insert_or_assign(
      alias, PhoneSession{claim.sender.address, pole.address, *channel, environment_.now()});
  return alias;
}

Bytes PhoneSessions::create_credential(LinkAddress alias, const Digest& digest) {
  const auto found = sessions_.find(alias);
  if (found == sessions_.end()) return {};
  ++sent_tag_count_;
  return found->second.channel.create_credential(digest);
}

LinkAddress PhoneSessions::resolve_alias(LinkAddress alias) const {
  const auto found = sessions_.find(alias);
  return found == sessions_.end() ? alias : found->second.address;
}

LinkAddress PhoneSessions::compute_alias(Neighbor phone, ByteSpan x_coordinate) const {
  Bytes input(x_coordinate.begin(), x_coordinate.end());
  ByteWriter writer(input);
  writer.write_integer(phone.face);
  writer.write_integer(phone.address);
  return make_alias(static_cast<std::uint64_t>(compute_tag(alias_key_, input)));
}

std::optional<MessageChannel> PhoneSessions::derive_channel(const Endpoint& pole, LinkAddress phone,
                                                            ByteSpan x_coordinate) {
  if (!key_agreement_limit_.try_consume(environment_.now())) {
    environment_.counters.increment("drop.phone_session_rate_limit");
    return std::nullopt;
  }
  const std::optional<PublicKey> phone_key = PublicKey::decode_x_coordinate(x_coordinate);
  if (!phone_key) return std::nullopt;
  return MessageChannel(key_.derive_shared_key(*phone_key), pole, {.address = phone},
                        sent_tag_count_);
}

void PhoneSessions::evict_oldest_session() {
  environment_.counters.increment("drop.phone_session_table_full");
  sessions_.erase(std::ranges::min_element(
      sessions_, {}, [](const auto& entry) { return entry.second.heard_at; }));
}

}  // namespace ridgecast::routing
