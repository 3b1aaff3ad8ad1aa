#pragma once

#include <nlohmann/json.hpp>

#include "download_options.hpp"

namespace ridgecast::cli {

/// The video files in the directory `options.video_path`, each with a JSON file that describes it.
class ArchiveDirectory {
 public:
  /// The segments of one file.
  struct Part {
    media::Selection selection;
    /// Null unless the file is complete already.
    const nlohmann::json* description = nullptr;
  };

  /// Throws Failure if another process uses the directory. With `expiry_error`, the poles may serve
  /// segments that the node takes for expired, so a file that lacks such segments stays incomplete.
  ArchiveDirectory(const DownloadOptions& options, std::optional<std::string> expiry_error);
  ArchiveDirectory(const ArchiveDirectory&) = delete;
  ~ArchiveDirectory();

  /// Returns the complete files of a version, and the files to write for the rest of `selection`.
  std::vector<Part> list_parts(const media::Selection& selection) const;
  /// Writes the file of `part` unless it is complete, and returns its description. Different
  /// threads may save different parts.
  nlohmann::json save_part(const Part& part, media::Downloader& downloader) const;
  /// Returns the files that had a FILE.partial when the run began, each with its first segment.
  /// They are those under `prefix`, as far as a file name can tell.
  std::map<std::filesystem::path, SegmentNumber> list_unfinished_files(
      const ndn::Name& prefix) const;
  std::filesystem::path get_video_path(const Stream& stream, SegmentNumber first) const;
  /// Also makes durable what an interrupted run has left, and the directory's own name.
  void sync_files() const;

 private:
  void load_description(const std::filesystem::path& video_path);
  /// Appends the files to write for the segments of `selection` from `first` up to `end`.
  void add_missing_parts(const media::Selection& selection, SegmentNumber first, SegmentNumber end,
                         std::vector<Part>& parts) const;
  /// Returns the first segment of each unfinished file of `stream`.
  std::set<SegmentNumber> list_spool_starts(const Stream& stream) const;
  /// Appends the unfinished file that starts at `first`, with only what its spool has.
  void add_spooled_part(const StreamPtr& stream, SegmentNumber first,
                        std::vector<Part>& parts) const;
  nlohmann::json describe_settings() const;

  const DownloadOptions& options_;
  std::optional<std::string> expiry_error_;
  int lock_descriptor_;
  /// The descriptions, by stream and first segment.
  std::map<SegmentKey, nlohmann::json> complete_files_;
  /// The names in the directory when this run began.
  std::set<std::string> entry_names_;
};

}  // namespace ridgecast::cli
