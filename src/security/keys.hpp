#pragma once

#include <optional>

#include "base/buffer.hpp"
#include "base/identifiers.hpp"
#include "base/random.hpp"
#include "base/result.hpp"

namespace ridgecast {

/// An ECDSA P-256 public key. Copies are cheap, and threads may share one.
class PublicKey {
 public:
  static constexpr std::size_t kCoordinateSize = 32;

  static std::optional<PublicKey> decode_der(ByteSpan subject_public_key_info);
  ByteSpan get_der() const;
  /// Returns one of the two keys with `x_coordinate`. Both give the same shared keys.
  static std::optional<PublicKey> decode_x_coordinate(ByteSpan x_coordinate);
  ByteSpan get_x_coordinate() const;
  NodeId get_id() const;
  bool verify_signature(ByteSpan message, ByteSpan signature) const;

 private:
  friend class PrivateKey;
  struct State;
  std::shared_ptr<const State> state_;
};

/// An ECDSA P-256 private key. Copies are cheap, and threads may share one.
class PrivateKey {
 public:
  static PrivateKey generate_key(Random& random);
  static Result<PrivateKey> decode_pem(std::string_view pem);
  std::string encode_pem() const;
  const PublicKey& get_public_key() const;
  /// Returns a DER signature that depends only on the key and `message` (RFC 6979).
  Bytes sign_message(ByteSpan message) const;
  /// Returns a symmetric key that only this key's owner and `peer`'s owner can compute (ECDH).
  Digest derive_shared_key(const PublicKey& peer) const;

 private:
  struct State;
  std::shared_ptr<const State> state_;
};

Digest compute_hmac(const Digest& key, ByteSpan message);

/// Makes verify_signature() memoise its results for the whole process. For the simulator.
void enable_signature_memoisation();

}  // namespace ridgecast
