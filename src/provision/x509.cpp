#include "provision/x509.hpp"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "provision/access_network.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"
#include "security/openssl.hpp"

namespace ridgecast::provision {
namespace {

using X509Certificate = openssl::Owned<X509, X509_free>;

/// Apple's systems refuse a server certificate that is valid for more than 825 days.
constexpr std::chrono::days kServerValidity{800};
constexpr std::chrono::days kClockTolerance{1};

struct CertificateRequest {
  PrivateKey key;
  std::string unit_name;
  SiteTime not_before;
  SiteTime not_after;
  std::vector<std::pair<int, std::string>> extensions;
};

void check_success(bool is_success) {
  if (is_success) return;
  throw std::runtime_error(fmt::format("cannot create an X.509 certificate: {}",
                                       ERR_error_string(ERR_get_error(), nullptr)));
}

X509Certificate decode_x509(std::string_view pem) {
  return X509Certificate(
      PEM_read_bio_X509(openssl::open_text(pem).get(), nullptr, nullptr, nullptr));
}

openssl::GenericKey decode_generic_key(std::string_view pem) {
  return openssl::GenericKey(PEM_read_bio_PrivateKey(openssl::open_text(pem).get(), nullptr,
                                                     openssl::refuse_password, nullptr));
}

/// The name has no common name, which verifiers may compare with the name constraints.
void set_name(X509_NAME* name, const Identity& site, const std::string& unit_name) {
  for (const auto& [field, text] :
       {std::pair("O", fmt::format("Ridgecast {:016x}", fmt::underlying(site.get_id()))),
        std::pair("OU", unit_name)}) {
    check_success(X509_NAME_add_entry_by_txt(name, field, MBSTRING_UTF8, to_bytes(text).data(),
                                             text.size(), -1, 0));
  }
}

/// A null `issuer` makes the certificate its own issuer.
std::string sign_certificate(const Identity& site, const X509* issuer,
                             const CertificateRequest& request, Random& random) {
  const X509Certificate owner(X509_new());
  X509* certificate = owner.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), random.draw_bits());
  set_name(X509_get_subject_name(certificate), site, request.unit_name);
  check_success(X509_set_issuer_name(
      certificate, X509_get_subject_name(issuer != nullptr ? issuer : certificate)));
  ASN1_TIME_set(X509_getm_notBefore(certificate), (request.not_before - kClockTolerance).count());
  ASN1_TIME_set(X509_getm_notAfter(certificate), request.not_after.count());
  X509_set_pubkey(certificate, decode_generic_key(request.key.encode_pem()).get());
  const auto site_key = decode_generic_key(site.key.encode_pem());
  X509V3_CTX context;
  X509V3_set_ctx(&context, certificate, certificate, nullptr, nullptr, 0);
  X509V3_set_issuer_pkey(&context, site_key.get());
  auto extensions = request.extensions;
  extensions.insert(extensions.end(), {{NID_authority_key_identifier, "keyid:always"},
                                       {NID_subject_key_identifier, "hash"}});
  for (const auto& [identifier, value] : extensions) {
    const openssl::Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_nconf_nid(nullptr, &context, identifier, value.c_str()));
    check_success(extension && X509_add_ext(certificate, extension.get(), -1));
  }
  check_success(X509_sign(certificate, site_key.get(), EVP_sha256()));
  const openssl::Bio output = openssl::open_text("");
  PEM_write_bio_X509(output.get(), certificate);
  return openssl::get_text(output);
}

/// Returns the first DNS name without a wildcard, or an empty string.
std::string find_host_name(const X509* certificate) {
  const openssl::Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)));
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), index);
    if (name->type != GEN_DNS) continue;
    std::string text(to_string_view(
        ByteSpan(ASN1_STRING_get0_data(name->d.dNSName), ASN1_STRING_length(name->d.dNSName))));
    if (!text.starts_with('*')) return text;
  }
  return {};
}

}  // namespace

std::string create_authority_certificate(const Identity& site, Random& random) {
  const CertificateRequest request{
      site.key,
      fmt::format("Site authority {:016x}", random.draw_bits()),
      site.certificate->not_before,
      site.certificate->not_after,
      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
       {NID_key_usage, "critical,keyCertSign"},
       {NID_ext_key_usage, "serverAuth"},
       {NID_name_constraints,
        fmt::format("critical,permitted;DNS:{},permitted;IP:{}/255.255.255.255", kSiteHostName,
                    kServiceAddress)}}};
  return sign_certificate(site, nullptr, request, random);
}

std::string issue_server_certificate(const Identity& site, std::string_view authority_pem,
                                     const std::string& label, SiteTime now, Random& random) {
  const CertificateRequest request{
      PrivateKey::generate_key(random),
      label,
      now,
      now + kServerValidity,
      {{NID_basic_constraints, "critical,CA:FALSE"},
       {NID_key_usage, "critical,digitalSignature"},
       {NID_ext_key_usage, "serverAuth"},
       {NID_subject_alt_name, fmt::format("DNS:{},IP:{}", kSiteHostName, kServiceAddress)}}};
  const X509Certificate authority = decode_x509(authority_pem);
  check_success(authority != nullptr);
  return request.key.encode_pem() + sign_certificate(site, authority.get(), request, random);
}

bool has_issuer(std::string_view pem, std::string_view authority_pem) {
  const X509Certificate certificate = decode_x509(pem);
  const X509Certificate authority = decode_x509(authority_pem);
  return certificate && authority &&
         X509_check_issued(authority.get(), certificate.get()) == X509_V_OK;
}

bool is_certificate_current(std::string_view pem, const Identity& site, SiteTime time) {
  const X509Certificate certificate = decode_x509(pem);
  return certificate &&
         X509_verify(certificate.get(), decode_generic_key(site.key.encode_pem()).get()) == 1 &&
         ASN1_TIME_cmp_time_t(X509_get0_notAfter(certificate.get()), time.count()) > 0;
}

PublicCertificate load_public_certificate(const std::filesystem::path& chain_path,
                                          const std::filesystem::path& key_path,
                                          std::string host_name, SiteTime now) {
  const auto check_condition = [&](bool is_met, std::string_view problem) {
    if (!is_met) throw_invalid_input("{} {}", chain_path.string(), problem);
  };
  const std::string chain_pem = read_small_file(chain_path);
  const std::string key_pem = read_small_file(key_path);
  const X509Certificate certificate = decode_x509(chain_pem);
  check_condition(certificate != nullptr, "has no certificate in PEM format");
  const openssl::GenericKey key = decode_generic_key(key_pem);
  if (!key) {
    throw_invalid_input("{} has no unencrypted private key in PEM format; check --certificate-key",
                        key_path.string());
  }
  check_condition(X509_check_private_key(certificate.get(), key.get()) == 1,
                  "does not start with the certificate of " + key_path.string());
  check_condition(ASN1_TIME_cmp_time_t(X509_get0_notAfter(certificate.get()), now.count()) > 0,
                  "has expired");
  if (host_name.empty()) host_name = find_host_name(certificate.get());
  check_condition(!host_name.empty(), "has no DNS name without a wildcard; pass --host-name");
  // Browsers ignore the subject's common name.
  check_condition(X509_check_host(certificate.get(), host_name.c_str(), 0,
                                  X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) == 1,
                  "does not cover the host name " + host_name);
  return {key_pem == chain_pem ? chain_pem : chain_pem + '\n' + key_pem, std::move(host_name)};
}

}  // namespace ridgecast::provision
