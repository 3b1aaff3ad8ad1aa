#include "gateway/http/tls_certificates.hpp"

#include <openssl/x509v3.h>

#include "runtime/failure.hpp"

namespace ridgecast::http {

TlsCertificates::TlsCertificates(const std::vector<std::filesystem::path>& pem_paths,
                                 UnknownName unknown_name)
    : unknown_name_(unknown_name) {
  for (const std::filesystem::path& path : pem_paths) {
    SSL_CTX* context = contexts_.emplace_back(SSL_CTX_new(TLS_server_method())).get();
    SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_default_passwd_cb(context, openssl::refuse_password);
    SSL_CTX_set_tlsext_servername_callback(context, select_certificate);
    SSL_CTX_set_tlsext_servername_arg(context, this);
    if (!SSL_CTX_use_certificate_chain_file(context, path.c_str()) ||
        !SSL_CTX_use_PrivateKey_file(context, path.c_str(), SSL_FILETYPE_PEM) ||
        !SSL_CTX_check_private_key(context)) {
      throw_invalid_input(
          "{} must be a PEM file with a certificate and its unencrypted private key",
          path.string());
    }
  }
}

int TlsCertificates::select_certificate(SSL* session, int* /*alert*/, void* self) {
  const auto& certificates = *static_cast<const TlsCertificates*>(self);
  const char* name = SSL_get_servername(session, TLSEXT_NAMETYPE_host_name);
  if (name == nullptr) return SSL_TLSEXT_ERR_NOACK;
  for (const auto& context : certificates.contexts_) {
    if (X509_check_host(SSL_CTX_get0_certificate(context.get()), name, 0, 0, nullptr) == 1) {
      SSL_set_SSL_CTX(session, context.get());
      return SSL_TLSEXT_ERR_OK;
    }
  }
  return certificates.unknown_name_ == UnknownName::first_certificate ? SSL_TLSEXT_ERR_NOACK
                                                                      : SSL_TLSEXT_ERR_ALERT_FATAL;
}

}  // namespace ridgecast::http
