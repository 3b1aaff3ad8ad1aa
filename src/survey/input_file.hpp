#pragma once

#include <filesystem>

#include "base/result.hpp"

namespace ridgecast {

inline constexpr std::size_t kMaxInputFileSize = 16 << 20;

/// Reads a text file of at most kMaxInputFileSize bytes. The error's message omits the path.
Result<std::string> read_input_file(const std::filesystem::path& path);

}  // namespace ridgecast
