#include "daemon/tree_digest.hpp"

#include <fmt/format.h>

#include <fstream>
#include <set>

#include "base/wire.hpp"
#include "security/keys.hpp"

namespace ridgecast {

std::string compute_tree_digest(const std::filesystem::path& directory) {
  std::set<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (!entry.is_symlink() && entry.is_regular_file()) paths.insert(entry);
  }
  paths.erase(directory / kTreeDigestFile);
  Bytes digests;
  std::string block(64 << 10, '\0');
  for (const std::filesystem::path& path : paths) {
    ByteWriter(digests).write_bytes(to_bytes(path.lexically_relative(directory).string()));
    for (std::ifstream file(path, std::ios::binary); file;) {
      file.read(block.data(), std::ssize(block));
      ByteWriter(digests).write_bytes(compute_sha256(to_bytes(block).first(file.gcount())));
    }
  }
  return fmt::format("{:02x}\n", fmt::join(compute_sha256(digests), ""));
}

}  // namespace ridgecast
