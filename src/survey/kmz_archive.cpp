#include "survey/kmz_archive.hpp"

#include <minizip/unzip.h>

#include <boost/algorithm/string/predicate.hpp>
#include <fstream>

#include "survey/input_file.hpp"

namespace ridgecast {
namespace {

/// Returns nullopt if the current entry is encrypted, or differs from its size or checksum.
std::optional<std::string> read_current_entry(unzFile archive, const unz_file_info64& entry) {
  constexpr unsigned kEncryptedFlag = 1;
  if ((entry.flag & kEncryptedFlag) != 0 || unzOpenCurrentFile(archive) != UNZ_OK) {
    return std::nullopt;
  }
  std::string text(entry.uncompressed_size, '\0');
  const int read_size = unzReadCurrentFile(archive, text.data(), text.size());
  if (unzCloseCurrentFile(archive) != UNZ_OK || read_size != std::ssize(text)) return std::nullopt;
  return text;
}

}  // namespace

bool is_zip_archive(const std::filesystem::path& path) {
  std::error_code error;
  std::string signature(4, '\0');
  return is_regular_file(path, error) &&
         std::ifstream(path, std::ios::binary).read(signature.data(), std::ssize(signature)) &&
         signature == "PK\3\4";
}

Result<XmlDocuments> read_kmz_archive(const std::filesystem::path& path) {
  const std::unique_ptr<void, int (*)(unzFile)> archive(unzOpen64(path.c_str()), unzClose);
  XmlDocuments documents;
  std::size_t available_size = kMaxInputFileSize;
  int status = archive ? unzGoToFirstFile(archive.get()) : UNZ_BADZIPFILE;
  for (; status == UNZ_OK; status = unzGoToNextFile(archive.get())) {
    unz_file_info64 entry{};
    std::string name(UINT16_MAX, '\0');
    status = unzGetCurrentFileInfo64(archive.get(), &entry, name.data(), name.size(), nullptr, 0,
                                     nullptr, 0);
    if (status != UNZ_OK) break;
    name.resize(entry.size_filename);
    // macOS stores each file's attributes under the same name, in __MACOSX.
    if (!boost::iends_with(name, ".kml") || name.starts_with("__MACOSX/")) continue;
    if (entry.uncompressed_size > available_size) {
      return reject_survey("the KML in the archive exceeds {} MiB", kMaxInputFileSize >> 20);
    }
    available_size -= entry.uncompressed_size;
    std::optional<std::string> text = read_current_entry(archive.get(), entry);
    if (!text) return reject_survey("{} in the ZIP archive is damaged or encrypted", name);
    if (!documents.emplace(name, std::move(*text)).second) {
      return reject_survey("the ZIP archive has two entries named {}", name);
    }
  }
  if (status != UNZ_END_OF_LIST_OF_FILE) {
    return reject_survey("the ZIP archive is damaged or truncated");
  }
  if (documents.empty()) {
    return reject_survey(
        "the ZIP archive has no KML file; export a spreadsheet or a shapefile as CSV");
  }
  return documents;
}

}  // namespace ridgecast
