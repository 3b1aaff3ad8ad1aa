#pragma once

#include "directory/messages.hpp"
#include "security/signed_data.hpp"

namespace ridgecast::directory {

/// Returns the site key under which a stored, and therefore verified, record was accepted.
inline std::optional<NodeId> get_site_id(const SignedRecord& record) {
  const auto data =
      ndn::decode_data(record.certificate.empty() ? record.packet : record.certificate);
  return data ? get_signer_id(*data) : std::nullopt;
}

}  // namespace ridgecast::directory
