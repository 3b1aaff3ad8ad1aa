#pragma once

#include <bitset>

#include "link/message_authenticator.hpp"
#include "security/keys.hpp"

namespace ridgecast::routing {

/// A random value that is never zero. Zero means "absent" on the wire.
enum class Nonce : std::uint64_t {};
inline Nonce draw_nonce(Random& random) { return Nonce{random.draw_bits() | 1}; }

/// The first 8 bytes of an HMAC-SHA256.
enum class Tag : std::uint64_t {};
Tag compute_tag(const Digest& key, ByteSpan message);

/// One end of a session.
struct Endpoint {
  NodeId id{};
  LinkAddress address{};
  Nonce nonce{};
};

/// Returns the key for messages from `sender` to `receiver`. `shared_key` is their ECDH key.
Digest derive_session_key(const Digest& shared_key, const Endpoint& sender,
                          const Endpoint& receiver);

/// Accepts each message counter once, in any order within a sliding window.
class ReplayWindow {
 public:
  static constexpr std::size_t kSize = 512;

  bool accept_counter(std::uint64_t counter);

 private:
  std::uint64_t highest_counter_ = 0;
  std::bitset<kSize> seen_;
};

/// The first byte of a credential. docs/reference/link-protocol.md gives the formats.
enum class CredentialKind : std::uint8_t {
  absent,
  tag,          ///< A unicast from a pole or publisher.
  key_and_tag,  ///< A unicast from a phone to a pole.
  signature,    ///< A pole's broadcast to phones.
};

/// The keys and counters that authenticate the link layer's unicasts to and from one peer.
class MessageChannel {
 public:
  /// If an earlier channel had the same keys, `sent_counter` is at least its last counter.
  MessageChannel(const Digest& shared_key, const Endpoint& local, const Endpoint& peer,
                 std::uint64_t sent_counter = 0);

  /// Returns the kind, `phone_key`, the next counter, and the tag of that counter and `digest`.
  Bytes create_credential(const Digest& digest, ByteSpan phone_key = {});
  /// Returns true if `reader` holds a counter that is new and a valid tag for `digest`.
  bool verify_tag(ByteReader reader, const Digest& digest);

 private:
  Digest send_key_;
  Digest receive_key_;
  std::uint64_t sent_counter_;
  ReplayWindow received_counters_;
};

/// The keys and replay state that this node shares with one neighbour.
struct Session {
  Digest shared_key{};
  Endpoint local;
  Endpoint peer;
  Digest send_key = derive_session_key(shared_key, local, peer);
  Digest receive_key = derive_session_key(shared_key, peer, local);
  std::uint64_t sent_unicast_counter = 0;
  std::uint64_t received_broadcast_counter = 0;
  ReplayWindow received_unicasts;
  MessageChannel messages{shared_key, local, peer};
};

}  // namespace ridgecast::routing
