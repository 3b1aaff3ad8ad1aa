#pragma once

#include "media/transfer/selection.hpp"

namespace ridgecast::media {

/// The directory OUTPUT.partial, which keeps the fetched segments of an unfinished download for the
/// next attempt. Different threads may load and save different segments.
class DownloadSpool {
 public:
  /// Throws Failure if another process uses the directory.
  explicit DownloadSpool(const std::filesystem::path& output_path);
  DownloadSpool(const DownloadSpool&) = delete;
  /// Removes the directory if it is empty.
  ~DownloadSpool();

  /// Returns no layers if the segment is absent or damaged.
  control::LayerPayloads load_segment(SegmentKey key) const;
  void save_segment(SegmentKey key, const control::LayerPayloads& payloads) const;

  /// Records that the output file, as it is now, was written from this spool.
  void record_output() const;
  /// Returns true if the output file is the recorded one, and `selections` include all its
  /// segments.
  bool can_replace_output(const std::vector<Selection>& selections) const;
  void remove_contents() const;

 private:
  std::filesystem::path get_segment_path(SegmentKey key) const;
  std::vector<std::filesystem::path> list_segment_paths() const;
  std::string describe_output() const;

  std::filesystem::path output_path_;
  std::filesystem::path directory_;
  int lock_descriptor_;
};

}  // namespace ridgecast::media
