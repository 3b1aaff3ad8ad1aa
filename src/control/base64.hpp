#pragma once

#include <string>

#include "base/buffer.hpp"

namespace ridgecast {

std::string encode_base64(ByteSpan bytes);
/// Ends a line after each 64 characters, and after the last.
std::string encode_base64_lines(ByteSpan bytes);
/// Returns no bytes if `text` is not base64.
Bytes decode_base64(std::string_view text);

}  // namespace ridgecast
