#pragma once

#include "ndn/name.hpp"

namespace ridgecast {

inline constexpr std::size_t kMaxOfferPictureSize = 2200;

/// The content of a ShowKind::offer document.
struct ReplayOffer {
  /// With its version. The signer's prefix must cover it.
  ndn::Name replay;
  /// A JPEG or WebP file, or empty.
  Bytes picture;

  /// Returns an empty string if `picture` has neither format.
  std::string_view get_picture_type() const;
};

Bytes encode_offer(const ReplayOffer& offer);
Result<ReplayOffer> decode_offer(ByteSpan content);

}  // namespace ridgecast
