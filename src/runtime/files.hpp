#pragma once

#include <filesystem>
#include <string>

namespace ridgecast {

enum class FileAccess { owner_only = 0600, world_readable = 0644 };

/// Returns the text in `path`. Throws Failure (invalid_input) if it is unreadable or larger
/// than `max_size`.
std::string read_small_file(const std::filesystem::path& path, std::size_t max_size = 1 << 20);

/// Creates `directory` if need be, and returns a descriptor that holds an exclusive lock on it.
/// Throws Failure (storage_failure) if another process, which it calls `user_name`, has the lock.
int lock_directory(const std::filesystem::path& directory, std::string_view user_name);

/// Creates `path` and its parent directories. Throws Failure (invalid_input) if `path` exists.
void create_file(const std::filesystem::path& path, std::string_view contents, FileAccess access);

/// Creates or atomically replaces `path`.
void replace_file(const std::filesystem::path& path, std::string_view contents, FileAccess access);

/// As replace_file(), with the guarantees of rename_durably().
void replace_file_durably(const std::filesystem::path& path, std::string_view contents,
                          FileAccess access);

/// As replace_file(). Returns false, and writes nothing, if it has `contents`.
bool update_file(const std::filesystem::path& path, std::string_view contents, FileAccess access);

/// Syncs the file or directory tree `source` and renames it. After a power loss, `destination` is
/// either unchanged or complete; after the call it is complete.
void rename_durably(const std::filesystem::path& source, const std::filesystem::path& destination);

/// Makes the contents of the file `path`, or the entries of the directory `path`, durable.
void sync_file(const std::filesystem::path& path);

/// Makes everything on the file system of `directory` durable, in one call for any number of files.
void sync_file_system(const std::filesystem::path& directory);

}  // namespace ridgecast
