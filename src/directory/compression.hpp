#pragma once

#include <optional>

#include "base/buffer.hpp"

// Raw DEFLATE (RFC 1951), ended by a sync flush.
namespace ridgecast::directory {

Bytes compress_bytes(ByteSpan input);
/// Returns nothing if `input` is malformed, or expands to more than `max_size` bytes.
std::optional<Bytes> decompress_bytes(ByteSpan input, std::size_t max_size);

}  // namespace ridgecast::directory
