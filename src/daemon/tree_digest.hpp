#pragma once

#include <filesystem>
#include <string>

namespace ridgecast {

/// Where a release's directory keeps its own digest, which does not cover this file.
inline constexpr const char* kTreeDigestFile = "tree.sha256";

/// Returns a digest of the names and contents of the regular files under `directory`. Installed
/// launchers of earlier versions verify releases with it, so it never changes.
std::string compute_tree_digest(const std::filesystem::path& directory);

}  // namespace ridgecast
