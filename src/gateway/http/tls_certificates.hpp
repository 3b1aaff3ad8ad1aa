#pragma once

#include <openssl/ssl.h>

#include <filesystem>
#include <vector>

#include "security/openssl.hpp"

namespace ridgecast::http {

/// A server's certificates, of which the client's server name indication (SNI) selects one.
class TlsCertificates {
 public:
  /// What a client gets if no certificate has its server name.
  enum class UnknownName { first_certificate, handshake_failure };

  /// Each of `pem_paths` holds a private key and its certificate chain; there is at least one.
  /// Throws Failure.
  TlsCertificates(const std::vector<std::filesystem::path>& pem_paths, UnknownName unknown_name);
  TlsCertificates(const TlsCertificates&) = delete;

  /// The caller owns the result.
  SSL* create_session() const { return SSL_new(contexts_.front().get()); }

 private:
  static int select_certificate(SSL* session, int* alert, void* self);

  std::vector<openssl::Owned<SSL_CTX, SSL_CTX_free>> contexts_;
  UnknownName unknown_name_;
};

}  // namespace ridgecast::http
