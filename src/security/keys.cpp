#include "security/keys.hpp"

#include <openssl/evp.h>
#include <openssl/pem.h>

#include <mutex>

#include "base/wire.hpp"
#include "security/openssl.hpp"
#include "security/signature_memo.hpp"

namespace ridgecast {
namespace {

using Pkcs8Key = openssl::Owned<PKCS8_PRIV_KEY_INFO, PKCS8_PRIV_KEY_INFO_free>;

/// What precedes the uncompressed point in the SubjectPublicKeyInfo of every P-256 key.
constexpr std::array<std::uint8_t, 26> kDerPrefix{
    0x30, 0x59, 0x30, 0x13, 0x06, 0x07, 0x2a, 0x86, 0x48, 0xce, 0x3d, 0x02, 0x01,
    0x06, 0x08, 0x2a, 0x86, 0x48, 0xce, 0x3d, 0x03, 0x01, 0x07, 0x03, 0x42, 0x00};
constexpr std::size_t kPointSize = 65;
using PublicKeyDer = std::array<std::uint8_t, kDerPrefix.size() + kPointSize>;

std::atomic<SignatureMemo*> signature_memo{nullptr};

openssl::Key create_empty_key() {
  return openssl::Key(EC_KEY_new_by_curve_name(NID_X9_62_prime256v1));
}

PublicKey extract_public_key(const EC_KEY* key) {
  PublicKeyDer der{};
  std::ranges::copy(kDerPrefix, der.begin());
  EC_POINT_point2oct(EC_KEY_get0_group(key), EC_KEY_get0_public_key(key),
                     POINT_CONVERSION_UNCOMPRESSED, &der[kDerPrefix.size()], kPointSize, nullptr);
  return *PublicKey::decode_der(der);
}

Digest compute_fingerprint(ByteSpan key, const Digest& message_digest, ByteSpan signature) {
  Bytes input;
  input.reserve(key.size() + message_digest.size() + signature.size());
  for (const ByteSpan part : {key, ByteSpan(message_digest), signature}) {
    ByteWriter(input).write_bytes(part);
  }
  return compute_sha256(input);
}

openssl::Number draw_scalar(const EC_GROUP* group, Random& random) {
  while (true) {
    Bytes seed;
    while (seed.size() < sizeof(Digest)) ByteWriter(seed).write_integer(random.draw_bits());
    openssl::Number scalar = openssl::to_number(compute_sha256(seed));
    if (openssl::is_valid_scalar(scalar.get(), group)) return scalar;
  }
}

/// RFC 2104, section 2.
std::array<std::uint8_t, 64> pad_hmac_key(const Digest& key, std::uint8_t pad) {
  std::array<std::uint8_t, 64> block{};
  std::ranges::copy(key, block.begin());
  for (std::uint8_t& byte : block) byte ^= pad;
  return block;
}

/// Decodes a SEC 1 key. One that names no curve is read as P-256.
openssl::Key decode_sec1_key(const unsigned char* der, long size) {
  openssl::Key key = create_empty_key();
  EC_KEY* target = key.get();
  return d2i_ECPrivateKey(&target, &der, size) ? std::move(key) : nullptr;
}

/// Reads a PKCS #8 or SEC 1 key. PEM_read_bio_ECPrivateKey() would load OpenSSL's provider and all
/// its decoders, which take 2 MB of memory.
openssl::Key read_pem_key(std::string_view pem) {
  const openssl::Bio input = openssl::open_text(pem);
  unsigned char* der = nullptr;
  long size = 0;
  if (!PEM_bytes_read_bio(&der, &size, nullptr, PEM_STRING_EVP_PKEY, input.get(),
                          openssl::refuse_password, nullptr))
    return nullptr;
  const unsigned char* cursor = der;
  const Pkcs8Key wrapper(d2i_PKCS8_PRIV_KEY_INFO(nullptr, &cursor, size));
  const unsigned char* key_der = der;
  int key_size = size;
  if (wrapper) PKCS8_pkey_get0(nullptr, &key_der, &key_size, nullptr, wrapper.get());
  openssl::Key key = decode_sec1_key(key_der, key_size);
  OPENSSL_clear_free(der, size);
  return key;
}

}  // namespace

struct PublicKey::State {
  PublicKeyDer der;
  NodeId id;
  mutable std::once_flag import_flag;
  mutable openssl::Key key;

  /// Imports the point on first use. Returns null if it is not on the curve.
  EC_KEY* get_key() const {
    std::call_once(import_flag, [this] {
      key = create_empty_key();
      if (!EC_KEY_oct2key(key.get(), &der[kDerPrefix.size()], kPointSize, nullptr)) key.reset();
    });
    return key.get();
  }

  bool verify_digest(const Digest& digest, ByteSpan signature) const {
    return get_key() && ECDSA_verify(0, digest.data(), digest.size(), signature.data(),
                                     signature.size(), get_key()) == 1;
  }
};

std::optional<PublicKey> PublicKey::decode_der(ByteSpan subject_public_key_info) {
  if (subject_public_key_info.size() != sizeof(PublicKeyDer) ||
      !std::ranges::equal(subject_public_key_info.first(kDerPrefix.size()), kDerPrefix)) {
    return std::nullopt;
  }
  auto state = std::make_shared<State>();
  std::ranges::copy(subject_public_key_info, state->der.begin());
  state->id = ByteReader(compute_sha256(state->der)).read_integer<NodeId>();
  PublicKey key;
  key.state_ = std::move(state);
  return key;
}

ByteSpan PublicKey::get_der() const { return state_->der; }

std::optional<PublicKey> PublicKey::decode_x_coordinate(ByteSpan x_coordinate) {
  Bytes point{POINT_CONVERSION_COMPRESSED};
  ByteWriter(point).write_bytes(x_coordinate);
  const openssl::Key key = create_empty_key();
  if (!EC_KEY_oct2key(key.get(), point.data(), point.size(), nullptr)) return std::nullopt;
  return extract_public_key(key.get());
}

ByteSpan PublicKey::get_x_coordinate() const {
  return get_der().subspan(kDerPrefix.size() + 1, kCoordinateSize);
}

NodeId PublicKey::get_id() const { return state_->id; }

bool PublicKey::verify_signature(ByteSpan message, ByteSpan signature) const {
  const Digest digest = compute_sha256(message);
  SignatureMemo* memo = signature_memo.load(std::memory_order_acquire);
  if (!memo) return state_->verify_digest(digest, signature);

  const Digest fingerprint = compute_fingerprint(state_->der, digest, signature);
  if (memo->contains(fingerprint)) return true;
  const bool is_valid = state_->verify_digest(digest, signature);
  if (is_valid) memo->insert(fingerprint);
  return is_valid;
}

struct PrivateKey::State {
  explicit State(openssl::Key owned_key)
      : key(std::move(owned_key)), public_key(extract_public_key(key.get())) {}

  openssl::Key key;
  PublicKey public_key;
};

PrivateKey PrivateKey::generate_key(Random& random) {
  openssl::Key key = create_empty_key();
  const EC_GROUP* group = EC_KEY_get0_group(key.get());
  const openssl::Number scalar = draw_scalar(group, random);
  EC_KEY_set_private_key(key.get(), scalar.get());
  EC_KEY_set_public_key(key.get(), openssl::multiply_generator(group, scalar.get()).get());
  PrivateKey private_key;
  private_key.state_ = std::make_shared<State>(std::move(key));
  return private_key;
}

Result<PrivateKey> PrivateKey::decode_pem(std::string_view pem) {
  openssl::Key key = read_pem_key(pem);
  if (!key || EC_GROUP_get_curve_name(EC_KEY_get0_group(key.get())) != NID_X9_62_prime256v1 ||
      !EC_KEY_check_key(key.get())) {
    return make_error(ErrorCode::invalid_input,
                      "expected an unencrypted ECDSA P-256 private key in PEM format");
  }
  PrivateKey private_key;
  private_key.state_ = std::make_shared<State>(std::move(key));
  return private_key;
}

std::string PrivateKey::encode_pem() const {
  const openssl::GenericKey key(EVP_PKEY_new());
  EVP_PKEY_set1_EC_KEY(key.get(), state_->key.get());
  const openssl::Bio output = openssl::open_text("");
  PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  return openssl::get_text(output);
}

const PublicKey& PrivateKey::get_public_key() const { return state_->public_key; }

Bytes PrivateKey::sign_message(ByteSpan message) const {
  const Digest digest = compute_sha256(message);
  Bytes signature = openssl::sign_digest(state_->key.get(), digest);
  if (SignatureMemo* memo = signature_memo.load(std::memory_order_acquire))
    memo->insert(compute_fingerprint(state_->public_key.get_der(), digest, signature));
  return signature;
}

Digest PrivateKey::derive_shared_key(const PublicKey& peer) const {
  const EC_KEY* peer_key = peer.state_->get_key();
  // A point off the curve has no owner, so the result is a key that no other party can compute.
  const EC_POINT* point = EC_KEY_get0_public_key(peer_key ? peer_key : state_->key.get());
  Digest secret;
  ECDH_compute_key(secret.data(), secret.size(), point, state_->key.get(), nullptr);
  return compute_sha256(secret);
}

Digest compute_hmac(const Digest& key, ByteSpan message) {
  // OpenSSL's HMAC would load its providers, which raises the daemon's idle memory.
  return compute_sha256(pad_hmac_key(key, 0x5c), compute_sha256(pad_hmac_key(key, 0x36), message));
}

void enable_signature_memoisation() {
  static SignatureMemo memo;
  signature_memo.store(&memo, std::memory_order_release);
}

}  // namespace ridgecast
