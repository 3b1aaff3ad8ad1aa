#include "control/key_files.hpp"

#include <charconv>
#include <fstream>

#include "control/base64.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"
#include "security/signed_data.hpp"

namespace ridgecast {

CertificatePtr load_certificate(const std::filesystem::path& certificate_path) {
  auto certificate = decode_certificate(Buffer(decode_base64(read_small_file(certificate_path))));
  if (!certificate) {
    throw_invalid_input("{} is not a base64 Ridgecast certificate: {}", certificate_path.string(),
                        certificate.error().message);
  }
  return *certificate;
}

Identity load_identity(const std::filesystem::path& key_path) {
  const auto key = PrivateKey::decode_pem(read_small_file(key_path));
  if (!key) throw_invalid_input("{}: {}", key_path.string(), key.error().message);
  const auto certificate_path = get_certificate_path(key_path);
  Identity identity{*key, load_certificate(certificate_path)};
  if (identity.get_id() != identity.certificate->public_key.get_id()) {
    throw_invalid_input("{} is not the certificate of {}", certificate_path.string(),
                        key_path.string());
  }
  return identity;
}

void save_certificate(const Certificate& certificate,
                      const std::filesystem::path& certificate_path) {
  create_file(certificate_path, encode_base64_lines(certificate.packet),
              FileAccess::world_readable);
}

void save_identity(const Identity& identity, const std::filesystem::path& key_path) {
  create_file(key_path, identity.key.encode_pem(), FileAccess::owner_only);
  try {
    save_certificate(*identity.certificate, get_certificate_path(key_path));
  } catch (const Failure&) {
    std::filesystem::remove(key_path);
    throw;
  }
}

std::filesystem::path get_certificate_path(std::filesystem::path key_path) {
  return key_path.replace_extension(".cert");
}

std::set<NodeId> list_issued_poles(const std::filesystem::path& directory,
                                   const Certificate& site) {
  std::set<NodeId> poles;
  std::ifstream list(directory / kPoleListFile);
  for (std::string line; std::getline(list, line);) {
    std::uint64_t id = 0;
    const char* end = line.data() + line.size();
    if (line.size() == 2 * sizeof(id) && std::from_chars(line.data(), end, id, 16).ptr == end)
      poles.insert(NodeId{id});
  }
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() != ".cert" || !entry.is_regular_file(error)) continue;
    try {
      const CertificatePtr certificate = load_certificate(entry.path());
      if (certificate->role == KeyRole::pole &&
          get_signer_id(*ndn::decode_data(certificate->packet)) == site.public_key.get_id()) {
        poles.insert(certificate->public_key.get_id());
      }
    } catch (const Failure&) {
      continue;  // Other programs use the same extension.
    }
  }
  return poles;
}

void check_label(std::string_view label) {
  constexpr std::size_t kMaxLabelSize = 64;
  const auto is_forbidden = [](unsigned char byte) { return byte == '/' || std::iscntrl(byte); };
  if (label.empty() || label.size() > kMaxLabelSize || label.starts_with('.') ||
      std::ranges::any_of(label, is_forbidden)) {
    throw_invalid_input(
        "label {:?} must have 1 to {} bytes, with no '/', control character or leading '.'", label,
        kMaxLabelSize);
  }
}

}  // namespace ridgecast
