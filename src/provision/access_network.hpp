#pragma once

#include <cstdint>

/// What is the same at every pole, so that a phone notices nothing when it roams.
namespace ridgecast::provision {

/// The name in the certificates of the site's own authority.
inline constexpr const char* kSiteHostName = "ridgecast.internal";
/// The answer to every DNS query. It is reserved (RFC 2544) but not private (RFC 1918), because
/// Android can treat a private answer for its probe's host as proof that there is no internet.
inline constexpr const char* kServiceAddress = "198.18.0.1";
/// Both are locally administered.
inline constexpr const char* kGatewayMacAddress = "02:52:43:00:00:01";
inline constexpr const char* kBssidPrefix = "02:52:43:01";

/// The phones' subnet is 10.0.0.0/8. Its first block holds the gateway, and each pole leases the
/// addresses of one of the others.
inline constexpr std::uint32_t kSubnetAddress = 10 << 24;
inline constexpr std::uint32_t kAddressBlockSize = 1 << 14;
inline constexpr std::uint32_t kAddressBlockCount = (1 << 24) / kAddressBlockSize - 1;

}  // namespace ridgecast::provision
