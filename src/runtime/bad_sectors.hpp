#pragma once

#include <filesystem>

namespace ridgecast {

/// Writes zeros over the sectors in the first `byte_count` bytes of `path` that cannot be read for
/// kReadRetryTimeout, so that the drive replaces them. Returns their number. It changes nothing if
/// they are more than kMaxUnreadablePageCount pages, or if both ends of the file are unreadable.
/// SQLite must not have the file open, because closing a descriptor releases its locks.
std::size_t clear_bad_sectors(const std::filesystem::path& path, std::uintmax_t byte_count);

}  // namespace ridgecast
