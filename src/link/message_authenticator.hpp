#pragma once

#include "link/message_link.hpp"

namespace ridgecast {

/// The most bytes that a credential adds to a frame.
inline constexpr std::size_t kMaxCredentialSize = 87;

/// Returns false for the messages that authenticate themselves, and for those that are harmless
/// from any sender. Every other type, a new one included, is covered by a credential.
constexpr bool needs_credential(MessageType type) {
  switch (type) {
    case MessageType::block_symbol:
    case MessageType::gateway_data:
    case MessageType::gateway_request:
    case MessageType::peer_query:
    case MessageType::peer_offer:
    case MessageType::copy_discovery:
    case MessageType::copy_control:
    case MessageType::copy_chunk:
    case MessageType::addressee:
    case MessageType::beacon:
    case MessageType::solicitation:
    case MessageType::handshake:
    case MessageType::routing:
    case MessageType::directory_summary:
    case MessageType::directory_push:
    case MessageType::credential:
      return false;
    default:
      return true;
  }
}

/// A pole identifies each phone by an alias that it derives from the phone's key, so a device that
/// forges the phone's link address is another neighbour. No frame is accepted from an alias.
inline constexpr std::uint64_t kAliasPrefix = 0xfffffe;
inline constexpr unsigned kAliasHashBitCount = 40;

constexpr LinkAddress make_alias(std::uint64_t hash) {
  return LinkAddress{kAliasPrefix << kAliasHashBitCount | hash >> (64 - kAliasHashBitCount)};
}
constexpr bool is_alias(LinkAddress address) {
  return static_cast<std::uint64_t>(address) >> kAliasHashBitCount == kAliasPrefix;
}

/// What a received frame claims about some of its messages.
struct SenderClaim {
  Neighbor sender;
  /// Empty if the messages have none.
  ByteSpan credential;
  /// The digest of the messages and the frame's fragment.
  Digest digest{};
  TimePoint received_at;
};

/// Creates and verifies credentials for the link layer, with the router's keys.
class MessageAuthenticator {
 public:
  virtual ~MessageAuthenticator() = default;
  /// Returns no bytes if this node has no key that `destination` can verify.
  virtual Bytes create_credential(Neighbor destination, const Digest& digest) = 0;
  /// Returns the sender's address or alias, or nothing if `claim` is forged, altered or replayed.
  /// A sender that is no known pole or publisher needs no credential.
  virtual std::optional<LinkAddress> verify_claim(const SenderClaim& claim) = 0;
  /// Returns the link address behind `alias`, or `alias` itself if its session has been evicted.
  virtual LinkAddress resolve_alias(LinkAddress alias) const = 0;
};

}  // namespace ridgecast
