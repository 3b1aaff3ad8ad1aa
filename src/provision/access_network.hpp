#pragma once

/// What is the same at every pole, so that a phone notices nothing when it roams.
namespace ridgecast::provision {

/// The name in the certificates of the site's own authority.
inline constexpr const char* kSiteHostName = "ridgecast.internal";
/// The answer to every DNS query. It is reserved (RFC 2544) but not private (RFC 1918), because
/// Android can treat a private answer for its probe's host as proof that there is no internet.
inline constexpr const char* kServiceAddress = "198.18.0.1";

}  // namespace ridgecast::provision
