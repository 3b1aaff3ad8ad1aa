#include "control/base64.hpp"

#include <openssl/evp.h>

#include <memory>

namespace ridgecast {
namespace {

using Base64Context = std::unique_ptr<EVP_ENCODE_CTX, decltype(&EVP_ENCODE_CTX_free)>;

}  // namespace

std::string encode_base64_lines(ByteSpan bytes) {
  const Base64Context context(EVP_ENCODE_CTX_new(), &EVP_ENCODE_CTX_free);
  Bytes text(EVP_ENCODE_LENGTH(bytes.size()));
  int size = 0;
  int final_size = 0;
  EVP_EncodeInit(context.get());
  EVP_EncodeUpdate(context.get(), text.data(), &size, bytes.data(), bytes.size());
  EVP_EncodeFinal(context.get(), text.data() + size, &final_size);
  return {text.begin(), text.begin() + size + final_size};
}

std::string encode_base64(ByteSpan bytes) {
  std::string text = encode_base64_lines(bytes);
  std::erase(text, '\n');
  return text;
}

Bytes decode_base64(std::string_view text) {
  const Base64Context context(EVP_ENCODE_CTX_new(), &EVP_ENCODE_CTX_free);
  Bytes bytes(EVP_DECODE_LENGTH(text.size()));
  int size = 0;
  int final_size = 0;
  EVP_DecodeInit(context.get());
  if (EVP_DecodeUpdate(context.get(), bytes.data(), &size, to_bytes(text).data(), text.size()) <
          0 ||
      EVP_DecodeFinal(context.get(), bytes.data() + size, &final_size) < 0) {
    return {};
  }
  bytes.resize(size + final_size);
  return bytes;
}

}  // namespace ridgecast
