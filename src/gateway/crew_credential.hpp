#pragma once

#include "base/random.hpp"
#include "security/trust_store.hpp"

namespace ridgecast::gateway {

/// Returns 128 random bits in hexadecimal. A device signs them with its request, and a pole uses
/// them for one request, so a recorded request is valid on no other connection.
std::string draw_challenge(Random& random);

/// Converts a base64 ECDSA signature from WebCrypto's format (IEEE P1363) to DER. Throws Failure.
Bytes decode_web_signature(std::string_view base64);

/// Returns the certificate in `certificate_base64` if it is a valid publisher's and its key has
/// signed `challenge` and `request`. Throws Failure.
CertificatePtr authenticate_device(TrustStore& trust, std::string_view certificate_base64,
                                   std::string_view challenge, std::string_view request,
                                   std::string_view signature_base64);

}  // namespace ridgecast::gateway
