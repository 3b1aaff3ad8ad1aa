#pragma once

#include "routing/session.hpp"
#include "routing/tuning.hpp"
#include "security/trust_store.hpp"

namespace ridgecast::routing {

inline constexpr std::size_t kMaxBeaconSize = 2048;

/// What a pole signs for the phones around it. The signature also covers its link address.
struct Beacon {
  /// Identifies one run of the pole's process.
  Nonce epoch{};
  /// The milliseconds since the epoch began. It increases with each beacon.
  std::uint64_t counter = 0;
  /// The nonce of the solicitation that the beacon answers, if it had one.
  Nonce challenge{};
  std::uint64_t viewer_count = 0;
  CertificatePtr certificate;
};

Bytes sign_beacon(const Beacon& beacon, LinkAddress sender, const PrivateKey& key);
/// Returns nothing unless a pole signed `message` for `sender`.
std::optional<Beacon> verify_beacon(ByteSpan message, LinkAddress sender, TrustStore& trust);

/// Returns what a pole signs for a broadcast with `digest`. `timestamp` is as a beacon's counter.
Bytes encode_signed_broadcast(Nonce epoch, std::uint64_t timestamp, const Digest& digest);

}  // namespace ridgecast::routing
