#include "provision/change_log.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "control/key_files.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"

namespace ridgecast::provision {
namespace {

constexpr const char* kChangeLogFile = ".unreported.json";

/// Covers only the kinds of file that a run rewrites, since a pole may keep its data beside them.
std::string compute_files_digest(const std::filesystem::path& directory) {
  const std::set<std::string> extensions{".conf", ".pem", ".service", ".sh", ".toml"};
  std::set<std::string> files;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::filesystem::path& path = entry.path();
    if (extensions.contains(path.extension()) || path.filename() == kPoleListFile)
      files.insert(path.filename().string() + '/' + read_small_file(path));
  }
  const std::string text = fmt::to_string(fmt::join(files, "\n"));
  return fmt::format("{:02x}", fmt::join(compute_sha256(to_bytes(text)), ""));
}

}  // namespace

ChangeLog::ChangeLog(std::filesystem::path output_directory, const std::vector<SurveyedPole>& poles)
    : output_directory_(std::move(output_directory)) {
  if (const auto log_path = output_directory_ / kChangeLogFile; exists(log_path)) {
    try {
      nlohmann::json::parse(read_small_file(log_path, 16 << 20)).get_to(digests_by_label_);
    } catch (const nlohmann::json::exception& error) {
      throw_invalid_input("{}: {}", log_path.string(), error.what());
    }
  }
  for (const SurveyedPole& pole : poles) {
    const std::filesystem::path directory = output_directory_ / pole.label;
    digests_by_label_.try_emplace(pole.label,
                                  exists(directory) ? compute_files_digest(directory) : "");
  }
  save_digests();
}

DirectoryChange ChangeLog::take_change(const std::string& label) {
  const std::string digest = digests_by_label_.extract(label).mapped();
  if (digest.empty()) return DirectoryChange::created;
  return digest == compute_files_digest(output_directory_ / label) ? DirectoryChange::unchanged
                                                                   : DirectoryChange::updated;
}

void ChangeLog::save_digests() const {
  const std::filesystem::path log_path = output_directory_ / kChangeLogFile;
  if (digests_by_label_.empty()) {
    remove(log_path);
  } else {
    replace_file(log_path, nlohmann::json(digests_by_label_).dump(), FileAccess::owner_only);
  }
}

}  // namespace ridgecast::provision
