#include "runtime/files.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>

#include "runtime/failure.hpp"

namespace ridgecast {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

using File = std::unique_ptr<std::FILE, decltype(&std::fclose)>;

void sync_path(const std::filesystem::path& path, int (*sync_descriptor)(int)) {
  const File file(std::fopen(path.c_str(), "re"), &std::fclose);
  if (file && sync_descriptor(fileno(file.get())) == 0) return;
  throw Failure(ErrorCode::storage_failure,
                fmt::format("cannot sync {}: {}", path.string(), std::strerror(errno)));
}

std::filesystem::path create_replacement_file(const std::filesystem::path& path,
                                              std::string_view contents, FileAccess access) {
  auto temporary_path = std::filesystem::path(path) += ".partial";
  remove(temporary_path);
  create_file(temporary_path, contents, access);
  return temporary_path;
}

}  // namespace

void sync_file(const std::filesystem::path& path) { sync_path(path, fsync); }

void sync_file_system(const std::filesystem::path& directory) { sync_path(directory, syncfs); }

std::string read_small_file(const std::filesystem::path& path, std::size_t max_size) {
  const File file(std::fopen(path.c_str(), "rbe"), &std::fclose);
  std::string contents;
  while (file && !std::feof(file.get()) && !std::ferror(file.get())) {
    char block[4096];
    contents.append(block, std::fread(block, 1, sizeof block, file.get()));
    if (contents.size() > max_size) {
      throw_invalid_input("{} is larger than the limit of {} bytes", path.string(), max_size);
    }
  }
  if (!file || std::ferror(file.get())) {
    throw_invalid_input("cannot read {}: {}", path.string(), std::strerror(errno));
  }
  if (contents.starts_with(kByteOrderMark)) contents.erase(0, kByteOrderMark.size());
  return contents;
}

int lock_directory(const std::filesystem::path& directory, std::string_view user_name) {
  std::error_code error;
  if (std::filesystem::create_directories(directory, error)) {
    std::error_code ignored;  // FAT has no permissions.
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, ignored);
  }
  const int descriptor = error ? -1 : open(directory.c_str(), O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) {
    throw Failure(ErrorCode::storage_failure,
                  fmt::format("cannot open directory {}: {}", directory.string(),
                              error ? error.message() : std::strerror(errno)));
  }
  if (flock(descriptor, LOCK_EX | LOCK_NB) == 0) return descriptor;
  close(descriptor);
  throw Failure(ErrorCode::storage_failure,
                fmt::format("directory {} is in use by another {}", directory.string(), user_name));
}

void create_file(const std::filesystem::path& path, std::string_view contents, FileAccess access) {
  if (path.has_parent_path()) std::filesystem::create_directories(path.parent_path());
  const int descriptor =
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, static_cast<mode_t>(access));
  if (descriptor < 0) {
    throw_invalid_input("cannot create {}: {}", path.string(), std::strerror(errno));
  }
  const File file(fdopen(descriptor, "wb"), &std::fclose);
  if (std::fwrite(contents.data(), 1, contents.size(), file.get()) != contents.size() ||
      std::fflush(file.get()) != 0) {
    const std::string reason = std::strerror(errno);
    std::filesystem::remove(path);
    throw Failure(ErrorCode::storage_failure,
                  fmt::format("cannot write {}: {}", path.string(), reason));
  }
}

void replace_file(const std::filesystem::path& path, std::string_view contents, FileAccess access) {
  rename(create_replacement_file(path, contents, access), path);
}

void replace_file_durably(const std::filesystem::path& path, std::string_view contents,
                          FileAccess access) {
  rename_durably(create_replacement_file(path, contents, access), path);
}

bool update_file(const std::filesystem::path& path, std::string_view contents, FileAccess access) {
  if (exists(path) && read_small_file(path) == contents) return false;
  replace_file(path, contents, access);
  return true;
}

void rename_durably(const std::filesystem::path& source, const std::filesystem::path& destination) {
  if (is_directory(source)) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(source)) {
      if (!entry.is_symlink()) sync_file(entry);
    }
  }
  sync_file(source);
  rename(source, destination);
  sync_file(absolute(destination).parent_path());
}

}  // namespace ridgecast
