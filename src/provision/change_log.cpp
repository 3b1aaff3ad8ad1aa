#include "provision/change_log.hpp"

#include <nlohmann/json.hpp>

#include "daemon/tree_digest.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"

namespace ridgecast::provision {
namespace {

constexpr const char* kChangeLogFile = ".unreported.json";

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
                                  exists(directory) ? compute_tree_digest(directory) : "");
  }
  save_digests();
}

DirectoryChange ChangeLog::take_change(const std::string& label) {
  const std::string digest = digests_by_label_.extract(label).mapped();
  if (digest.empty()) return DirectoryChange::created;
  return digest == compute_tree_digest(output_directory_ / label) ? DirectoryChange::unchanged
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
