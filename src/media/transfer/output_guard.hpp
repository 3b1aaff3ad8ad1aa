#pragma once

#include "media/transfer/download_report.hpp"

namespace ridgecast::media {

/// Which existing file a download may replace.
enum class Replacement : std::uint8_t {
  /// An unchanged output of the same spool, with one that has all its segments and layers.
  own_output,
  /// Also a file with unknown contents, with one that has no gap and is no smaller. The caller must
  /// know that the file holds nothing but a part of the same selection.
  own_or_unrecorded_output,
  any_file,
};

/// Keeps a download from replacing the file `path` with less.
class OutputGuard {
 public:
  /// Throws Failure (invalid_input) if no download of `layer_count` layers of `selections` could
  /// replace the file. `spool` may be null. The file may lose the segments of `withdrawn_versions`.
  OutputGuard(std::filesystem::path path, Replacement replacement, const DownloadSpool* spool,
              const std::vector<Selection>& selections, unsigned layer_count,
              const std::map<StreamId, ndn::Name>& withdrawn_versions);

  /// Throws Failure unless `new_path`, which `report` describes, may replace the file as it is now.
  void check_new_output(const std::filesystem::path& new_path, const DownloadReport& report) const;

 private:
  using FileState = std::optional<std::pair<std::uintmax_t, std::filesystem::file_time_type>>;

  /// Returns the size and modification time of the file, if it exists.
  FileState get_file_state() const;

  std::filesystem::path path_;
  Replacement replacement_;
  FileState initial_state_ = get_file_state();
  std::optional<OutputContents> contents_;
};

}  // namespace ridgecast::media
