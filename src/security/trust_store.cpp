#include "security/trust_store.hpp"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <list>

#include "security/signed_data.hpp"

namespace ridgecast {
namespace {

/// About 12,000 certificates. Only the site key can create one that counts against the cap.
constexpr std::size_t kMaxCertificateBytes = 4 << 20;

tl::unexpected<Error> reject_certificate(const Certificate& certificate, std::string_view reason) {
  return make_error(ErrorCode::unauthorized,
                    fmt::format("certificate {} {}", certificate.name.to_uri(), reason));
}

}  // namespace

struct TrustStore::State {
  CertificatePtr site_certificate;
  SiteTime site_time;
  boost::unordered_flat_map<NodeId, CertificatePtr> certificates;
  std::list<NodeId> insertion_order;
  std::size_t certificate_bytes = 0;
  boost::unordered_flat_set<NodeId> revoked_keys;
  std::function<void()> on_invalidation = [] {};

  /// Of two certificates for one key, keeps the one that expires later.
  void store_certificate(const CertificatePtr& certificate) {
    const NodeId key_id = certificate->public_key.get_id();
    CertificatePtr& stored = certificates[key_id];
    if (stored && stored->not_after >= certificate->not_after) return;
    if (!stored) insertion_order.push_back(key_id);
    certificate_bytes += certificate->packet.size() - (stored ? stored->packet.size() : 0);
    stored = certificate;
    for (; certificate_bytes > kMaxCertificateBytes; insertion_order.pop_front()) {
      const auto oldest = certificates.find(insertion_order.front());
      certificate_bytes -= oldest->second->packet.size();
      certificates.erase(oldest);
    }
  }

  CertificatePtr find_stored(NodeId key_id) const {
    if (key_id == site_certificate->public_key.get_id()) return site_certificate;
    const auto found = certificates.find(key_id);
    return found == certificates.end() ? nullptr : found->second;
  }

  Result<CertificatePtr> verify_and_store(const CertificatePtr& certificate) {
    CertificatePtr stored = find_stored(certificate->public_key.get_id());
    if (stored && std::ranges::equal(stored->packet, certificate->packet)) return stored;
    if (certificate->role == KeyRole::site ||
        !is_signed_by(*ndn::decode_data(certificate->packet), *site_certificate)) {
      return reject_certificate(*certificate, "was not issued by this site's key");
    }
    store_certificate(certificate);
    return certificate;
  }
};

TrustStore::TrustStore(CertificatePtr site_certificate) : state_(std::make_unique<State>()) {
  state_->site_time = site_certificate->not_before;
  state_->site_certificate = std::move(site_certificate);
}

TrustStore::~TrustStore() = default;

const CertificatePtr& TrustStore::get_site_certificate() const { return state_->site_certificate; }

Result<CertificatePtr> TrustStore::add_certificate(const Buffer& packet) {
  auto decoded = decode_certificate(packet);
  if (!decoded) return decoded;
  const Certificate& certificate = **decoded;
  if (is_revoked(certificate.public_key.get_id()))
    return reject_certificate(certificate, "is revoked");
  // Site time is a lower bound, so it cannot show that not_before lies in the future.
  if (certificate.not_after < state_->site_time)
    return reject_certificate(certificate, "has expired");
  return state_->verify_and_store(*decoded);
}

Result<CertificatePtr> TrustStore::verify_issuer(const Buffer& packet) {
  return decode_certificate(packet).and_then(
      [&](const CertificatePtr& certificate) { return state_->verify_and_store(certificate); });
}

CertificatePtr TrustStore::find_certificate(NodeId key_id) const {
  CertificatePtr certificate = state_->find_stored(key_id);
  if (!certificate || is_revoked(key_id) || certificate->not_after < state_->site_time) return {};
  return certificate;
}

void TrustStore::revoke_key(NodeId key_id) {
  if (state_->revoked_keys.insert(key_id).second) state_->on_invalidation();
}

bool TrustStore::is_revoked(NodeId key_id) const { return state_->revoked_keys.contains(key_id); }

SiteTime TrustStore::get_site_time() const { return state_->site_time; }

void TrustStore::set_site_time(SiteTime time) {
  const bool is_advance = time > state_->site_time;
  state_->site_time = time;
  if (is_advance) state_->on_invalidation();
}

void TrustStore::set_invalidation_listener(std::function<void()> listener) {
  state_->on_invalidation = std::move(listener);
}

}  // namespace ridgecast
