#include "gateway/crew_credential.hpp"

#include <fmt/format.h>

#include "control/base64.hpp"
#include "runtime/failure.hpp"
#include "security/openssl.hpp"

namespace ridgecast::gateway {

std::string draw_challenge(Random& random) {
  return fmt::format("{:016x}{:016x}", random.draw_bits(), random.draw_bits());
}

Bytes decode_web_signature(std::string_view base64) {
  constexpr std::size_t kScalarSize = 32;
  const Bytes scalars = decode_base64(base64);
  if (scalars.size() != 2 * kScalarSize)
    throw_invalid_input("the signature has {} bytes; expected {}", scalars.size(), 2 * kScalarSize);
  const openssl::Owned<ECDSA_SIG, ECDSA_SIG_free> signature(ECDSA_SIG_new());
  ECDSA_SIG_set0(signature.get(), BN_bin2bn(scalars.data(), kScalarSize, nullptr),
                 BN_bin2bn(&scalars[kScalarSize], kScalarSize, nullptr));
  Bytes der(i2d_ECDSA_SIG(signature.get(), nullptr));
  std::uint8_t* output = der.data();
  i2d_ECDSA_SIG(signature.get(), &output);
  return der;
}

CertificatePtr authenticate_device(TrustStore& trust, std::string_view certificate_base64,
                                   std::string_view challenge, std::string_view request,
                                   std::string_view signature_base64) {
  CertificatePtr certificate =
      get_or_throw(decode_certificate(Buffer(decode_base64(certificate_base64))));
  const auto reject = [&](std::string_view reason) {
    throw Failure(ErrorCode::unauthorized,
                  fmt::format("the credential '{}' {}", certificate->label, reason));
  };
  if (!trust.verify_issuer(certificate->packet)) reject("belongs to another site");
  if (certificate->role != KeyRole::publisher) reject("was not issued by 'ridgecast enrol'");
  // No NDN packet's signed bytes begin with this text.
  const std::string message = fmt::format("ridgecast crew request\n{}\n{}", challenge, request);
  if (!certificate->public_key.verify_signature(to_bytes(message),
                                                decode_web_signature(signature_base64)))
    reject("has not signed this request for this connection");
  if (trust.is_revoked(certificate->public_key.get_id())) reject("is revoked");
  if (certificate->not_after < trust.get_site_time()) reject("has expired");
  return certificate;
}

}  // namespace ridgecast::gateway
