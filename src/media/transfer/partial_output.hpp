#pragma once

#include <filesystem>
#include <functional>

namespace ridgecast::media {

/// A file or directory that is written as DESTINATION.PID.partial and gets its real name only when
/// it is complete. Destruction without commit_output() removes it.
class PartialOutput {
 public:
  /// Gets the path of the finished, synced output. It prevents the rename by throwing.
  using RenameCheck = std::function<void(const std::filesystem::path&)>;

  explicit PartialOutput(const std::filesystem::path& destination);
  PartialOutput(const PartialOutput&) = delete;
  ~PartialOutput();

  /// Removes the partial files of `destination` that other processes have left.
  static void remove_abandoned_files(const std::filesystem::path& destination);

  const std::filesystem::path& get_path() const { return partial_path_; }
  /// Syncs the output to disk, renames it, and syncs its new name.
  void commit_output(const RenameCheck& before_rename = {});

 private:
  std::filesystem::path destination_;
  std::filesystem::path partial_path_;
};

}  // namespace ridgecast::media
