#pragma once

#include "media/transfer/download_spool.hpp"
#include "media/transfer/selection.hpp"

namespace ridgecast::media {

/// What a download has saved, and what it lacks.
class DownloadReport {
 public:
  /// A segment with fewer than `layer_count` layers is part of a gap.
  explicit DownloadReport(unsigned layer_count) : layer_count_(layer_count) {}

  /// Must be called for each segment of `selection` in order, and then finish_selection().
  void add_segment(const Selection& selection, SegmentNumber number, unsigned saved_layer_count);
  void finish_selection(const Selection& selection);

  /// Returns true if nothing is missing but what had expired when the download began.
  bool is_complete() const { return gaps_.empty(); }
  bool has_expired_gaps() const { return !expired_gaps_.empty(); }
  const OutputContents& get_contents() const { return contents_; }
  nlohmann::json to_json() const;
  /// Returns one line about `path`, and one for each gap.
  std::string format_text(const std::filesystem::path& path) const;

 private:
  struct Gap {
    StreamPtr stream;
    /// Empty for an unknown number of segments after the last known one.
    SegmentRange segments;
    unsigned saved_layer_count = 0;
    Duration output_time{};
  };

  static nlohmann::json describe_gaps(const std::vector<Gap>& gaps);
  static std::string format_gap(const Gap& gap, unsigned layer_count);

  unsigned layer_count_;
  std::vector<StreamPtr> streams_;
  OutputContents contents_;
  Duration duration_{};
  std::vector<Gap> gaps_;
  /// The gaps of an earlier attempt that can no longer be filled.
  std::vector<Gap> expired_gaps_;
};

}  // namespace ridgecast::media
