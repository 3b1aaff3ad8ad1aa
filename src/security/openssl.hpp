#pragma once

#include <openssl/bn.h>
#include <openssl/ec.h>
#include <openssl/evp.h>

#include <memory>
#include <string>

#include "base/buffer.hpp"

/// Ownership of OpenSSL objects.
namespace ridgecast::openssl {

template <auto free_object>
struct Deleter {
  void operator()(auto* object) const { free_object(object); }
};
template <typename Object, auto free_object>
using Owned = std::unique_ptr<Object, Deleter<free_object>>;

using Number = Owned<BIGNUM, BN_clear_free>;
using Point = Owned<EC_POINT, EC_POINT_free>;
using Key = Owned<EC_KEY, EC_KEY_free>;
using GenericKey = Owned<EVP_PKEY, EVP_PKEY_free>;
using Bio = Owned<BIO, BIO_free>;

/// Returns a memory stream that starts with `text`.
inline Bio open_text(std::string_view text) {
  Bio stream(BIO_new(BIO_s_mem()));
  BIO_write(stream.get(), text.data(), text.size());
  return stream;
}

inline std::string get_text(const Bio& stream) {
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(stream.get(), &text);
  return {text, size};
}

/// A pem_password_cb that makes an encrypted key fail instead of prompting on the terminal.
inline int refuse_password(char*, int, int, void*) { return -1; }

inline Number to_number(const Digest& bytes) {
  Number number(BN_bin2bn(bytes.data(), bytes.size(), nullptr));
  BN_set_flags(number.get(), BN_FLG_CONSTTIME);
  return number;
}

/// Returns true if `number` lies in [1, order of `group`).
inline bool is_valid_scalar(const BIGNUM* number, const EC_GROUP* group) {
  return !BN_is_zero(number) && BN_cmp(number, EC_GROUP_get0_order(group)) < 0;
}

inline Point multiply_generator(const EC_GROUP* group, const BIGNUM* scalar) {
  Point point(EC_POINT_new(group));
  EC_POINT_mul(group, point.get(), scalar, nullptr, nullptr, nullptr);
  return point;
}

/// Returns the DER signature of `digest` with the nonce of RFC 6979.
Bytes sign_digest(EC_KEY* key, const Digest& digest);

}  // namespace ridgecast::openssl
