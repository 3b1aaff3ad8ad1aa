#pragma once

#include <map>

#include "provision/pole_directory.hpp"

namespace ridgecast::provision {

/// Remembers on disk what each pole's directory held before a run, until a run reports the change.
/// The run after a failed or interrupted one therefore also reports what that one rewrote.
class ChangeLog {
 public:
  /// Call it before any directory of `poles` is written.
  ChangeLog(std::filesystem::path output_directory, const std::vector<SurveyedPole>& poles);

  /// Returns how the directory of `label` has changed, and forgets it at the next save_digests().
  DirectoryChange take_change(const std::string& label);
  void save_digests() const;

 private:
  std::filesystem::path output_directory_;
  /// Empty for a directory that did not exist.
  std::map<std::string, std::string> digests_by_label_;
};

}  // namespace ridgecast::provision
