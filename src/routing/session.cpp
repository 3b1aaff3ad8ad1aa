#include "routing/session.hpp"

namespace ridgecast::routing {
namespace {

/// The input has 40 bytes, unlike that of a routing message (32) or a handshake under the same key.
Tag compute_message_tag(const Digest& key, std::uint64_t counter, const Digest& digest) {
  std::array<std::uint8_t, sizeof(counter) + sizeof(digest)> input{};
  boost::endian::store_big_u64(input.data(), counter);
  std::ranges::copy(digest, input.begin() + sizeof(counter));
  return compute_tag(key, input);
}

}  // namespace

Tag compute_tag(const Digest& key, ByteSpan message) {
  return ByteReader(compute_hmac(key, message)).read_integer<Tag>();
}

Digest derive_session_key(const Digest& shared_key, const Endpoint& sender,
                          const Endpoint& receiver) {
  Bytes context;
  ByteWriter writer(context);
  writer.write_bytes(to_bytes("ridgecast session"));
  for (const Endpoint& endpoint : {sender, receiver}) {
    writer.write_integer(endpoint.id);
    writer.write_integer(endpoint.address);
    writer.write_integer(endpoint.nonce);
  }
  return compute_hmac(shared_key, context);
}

bool ReplayWindow::accept_counter(std::uint64_t counter) {
  if (counter > highest_counter_) {
    seen_ <<= std::min<std::uint64_t>(counter - highest_counter_, kSize);
    highest_counter_ = counter;
  }
  const std::uint64_t offset = highest_counter_ - counter;
  if (offset >= kSize || seen_[offset]) return false;
  seen_[offset] = true;
  return true;
}

MessageChannel::MessageChannel(const Digest& shared_key, const Endpoint& local,
                               const Endpoint& peer, std::uint64_t sent_counter)
    : send_key_(derive_session_key(shared_key, local, peer)),
      receive_key_(derive_session_key(shared_key, peer, local)),
      sent_counter_(sent_counter) {}

Bytes MessageChannel::create_credential(const Digest& digest, ByteSpan phone_key) {
  Bytes credential;
  credential.reserve(kMaxCredentialSize);
  ByteWriter writer(credential);
  writer.write_integer(phone_key.empty() ? CredentialKind::tag : CredentialKind::key_and_tag);
  writer.write_bytes(phone_key);
  writer.write_var_number(++sent_counter_);
  writer.write_integer(compute_message_tag(send_key_, sent_counter_, digest));
  return credential;
}

bool MessageChannel::verify_tag(ByteReader reader, const Digest& digest) {
  const std::uint64_t counter = reader.read_var_number();
  const auto tag = reader.read_integer<Tag>();
  return reader.is_complete() && tag == compute_message_tag(receive_key_, counter, digest) &&
         received_counters_.accept_counter(counter);
}

}  // namespace ridgecast::routing
