#pragma once

#include <functional>

#include "security/certificate.hpp"

namespace ridgecast {

/// One node's verified certificates (capped in bytes), revoked keys and site time.
class TrustStore {
 public:
  explicit TrustStore(CertificatePtr site_certificate);
  ~TrustStore();

  const CertificatePtr& get_site_certificate() const;
  /// Verifies `packet` against the site key, the revocations and site time, and keeps it.
  Result<CertificatePtr> add_certificate(const Buffer& packet);
  /// As add_certificate(), but it also succeeds for a key that is revoked or has expired.
  Result<CertificatePtr> verify_issuer(const Buffer& packet);
  /// Returns null if `key_id` is unknown, evicted, expired or revoked.
  CertificatePtr find_certificate(NodeId key_id) const;

  void revoke_key(NodeId key_id);
  bool is_revoked(NodeId key_id) const;
  SiteTime get_site_time() const;
  void set_site_time(SiteTime time);
  /// `listener` runs after each new revocation and each advance of site time. It must not call into
  /// the directory.
  void set_invalidation_listener(std::function<void()> listener);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ridgecast
