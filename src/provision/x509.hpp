#pragma once

#include <filesystem>

#include "security/certificate.hpp"

/// The gateways' X.509 certificates, as PEM text. The functions throw Failure.
namespace ridgecast::provision {

/// Returns the site key's certificate as an authority. Its name constraints permit only the poles'
/// name and address, so trusting it exposes no other website. Each call gives it a new subject, so
/// it does not vouch for the certificates of an earlier authority, such as a stolen pole's.
std::string create_authority_certificate(const Identity& site, Random& random);

/// Returns a new private key and its server certificate, issued by the authority in
/// `authority_pem`.
std::string issue_server_certificate(const Identity& site, std::string_view authority_pem,
                                     const std::string& label, SiteTime now, Random& random);

/// Returns true if the certificate in `pem` names the authority in `authority_pem` as its issuer.
bool has_issuer(std::string_view pem, std::string_view authority_pem);

/// Returns true if the key of `site` signed the certificate in `pem`, and it expires after `time`.
bool is_certificate_current(std::string_view pem, const Identity& site, SiteTime time);

struct PublicCertificate {
  std::string pem;  ///< The private key and the chain.
  std::string host_name;
};

/// Loads a certificate from the operator, and checks that it matches its key, has not expired and
/// covers `host_name`. An empty `host_name` selects the certificate's first name.
PublicCertificate load_public_certificate(const std::filesystem::path& chain_path,
                                          const std::filesystem::path& key_path,
                                          std::string host_name, SiteTime now);

}  // namespace ridgecast::provision
