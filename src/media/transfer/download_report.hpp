#pragma once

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

  bool is_complete() const { return gaps_.empty(); }
  SegmentNumber get_segment_count() const { return segment_count_; }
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

  static std::string format_gap(const Gap& gap, unsigned layer_count);

  unsigned layer_count_;
  std::vector<StreamPtr> streams_;
  SegmentNumber segment_count_ = 0;
  Duration duration_{};
  std::vector<Gap> gaps_;
};

}  // namespace ridgecast::media
