#pragma once

#include "content/segment.hpp"
#include "ndn/tlv.hpp"

/// The manifest's entry for a thinned base layer: a subset of the base layer that plays by itself.
/// A pole derives it from the base layer, so it has no packets.
namespace ridgecast {

struct ThinnedBase {
  std::uint32_t payload_size = 0;  ///< At least 1, and less than the base layer's.
  Digest digest{};                 ///< SHA-256 of the payload.
};

/// Returns nullopt if `manifest` lists no thinned base layer, or an impossible one.
std::optional<ThinnedBase> read_thinned_base(const Manifest& manifest);

ndn::Encoder encode_manifest_content(const Manifest& manifest,
                                     const std::optional<ThinnedBase>& thinned_base);

/// As package_segment(). The manifest also lists `thinned_payload`, unless that is empty.
Result<Segment> package_thinnable_segment(const Stream& stream, SegmentNumber number,
                                          std::span<const Bytes> payloads, ByteSpan thinned_payload,
                                          const Identity& publisher,
                                          std::size_t packet_size = kDefaultPacketSize);

}  // namespace ridgecast
