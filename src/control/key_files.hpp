#pragma once

#include <filesystem>
#include <set>

#include "security/certificate.hpp"

/// An identity is two files side by side: NAME.key, the PEM private key (mode 0600), and
/// NAME.cert, the NDN certificate in base64, as ndnsec writes it. A key directory holds site.key,
/// site.cert and one pair for each pole and publisher. The functions throw Failure.
namespace ridgecast {

CertificatePtr load_certificate(const std::filesystem::path& certificate_path);
/// Loads `key_path` and the certificate beside it, and checks that they match.
Identity load_identity(const std::filesystem::path& key_path);

/// Never overwrites a file.
void save_certificate(const Certificate& certificate,
                      const std::filesystem::path& certificate_path);
/// Creates `key_path` and the certificate beside it. Never overwrites a file.
void save_identity(const Identity& identity, const std::filesystem::path& key_path);

std::filesystem::path get_certificate_path(std::filesystem::path key_path);

/// Lists the identifiers of a site's poles, one on each line, beside a pole's site.cert.
inline constexpr const char* kPoleListFile = "pole-ids";

/// Returns the poles in the kPoleListFile of `directory`, and those whose certificates there name
/// `site` as their issuer. It skips whatever it cannot read, so the result is a lower bound.
std::set<NodeId> list_issued_poles(const std::filesystem::path& directory, const Certificate& site);

/// Throws Failure unless `label` can name both a certificate's owner and a file.
void check_label(std::string_view label);

}  // namespace ridgecast
