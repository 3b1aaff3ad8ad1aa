#pragma once

#include "ndn/name.hpp"
#include "security/keys.hpp"

namespace ridgecast {

/// Unix time as the site key attests it: a lower bound, which only the site key moves.
using SiteTime = std::chrono::seconds;

enum class KeyRole : std::uint8_t { site, pole, publisher };

std::string_view to_string(KeyRole role);

/// A decoded NDN certificate. The site's is self-signed; the site key signs all others.
struct Certificate {
  Buffer packet;
  ndn::Name name;
  KeyRole role = KeyRole::site;
  /// The prefix under which a publisher may sign; the site prefix for the site key.
  ndn::Name prefix;
  /// The operator's name for the key's owner, such as "pole-17".
  std::string label;
  PublicKey public_key;
  SiteTime not_before{};
  SiteTime not_after{};

  /// Returns `<prefix>/KEY/<key identifier>`, which signed packets carry as their KeyLocator.
  ndn::Name get_key_name() const { return name.get_prefix(name.size() - 2); }
  bool can_publish(const ndn::Name& content_name) const {
    return role != KeyRole::pole && prefix.is_prefix_of(content_name);
  }
};
using CertificatePtr = std::shared_ptr<const Certificate>;

/// Decodes `packet` without checking its signature.
Result<CertificatePtr> decode_certificate(const Buffer& packet);

/// Returns the key identifier in a key name or a certificate name.
std::optional<NodeId> parse_key_id(const ndn::Name& name);

struct Identity {
  PrivateKey key;
  CertificatePtr certificate;

  NodeId get_id() const { return key.get_public_key().get_id(); }
};

struct IdentityRequest {
  KeyRole role = KeyRole::pole;
  ndn::Name prefix;  ///< Required for a publisher.
  std::string label;
  std::optional<SiteTime> not_after;  ///< Default: that of the site certificate.
};

Identity create_site_identity(const ndn::Name& site_prefix, SiteTime now, Random& random);
Identity issue_identity(const Identity& site, const IdentityRequest& request, Random& random);

}  // namespace ridgecast
