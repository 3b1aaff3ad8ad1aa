#pragma once

#include <filesystem>

#include "survey/layout.hpp"

namespace ridgecast {

bool is_zip_archive(const std::filesystem::path& path);

/// Returns the KML documents in the ZIP archive at `path`, at most kMaxInputFileSize bytes in all.
Result<XmlDocuments> read_kmz_archive(const std::filesystem::path& path);

}  // namespace ridgecast
