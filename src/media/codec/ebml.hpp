#pragma once

#include <bit>

#include "base/wire.hpp"

namespace ridgecast::media {

/// The ID of Matroska's Segment element, from RFC 9559.
inline constexpr std::uint64_t kSegmentId = 0x18538067;

/// Reads an EBML variable-size integer. An ID keeps its length marker, and a size does not.
inline std::uint64_t read_ebml_integer(ByteReader& reader, bool is_id) {
  const auto first_byte = reader.read_integer<std::uint8_t>();
  const int extra_byte_count = std::countl_zero(first_byte);
  std::uint64_t value = is_id ? first_byte : first_byte & (0x7f >> extra_byte_count);
  for (const std::uint8_t byte : reader.read_bytes(extra_byte_count)) value = value << 8 | byte;
  return value;
}

}  // namespace ridgecast::media
