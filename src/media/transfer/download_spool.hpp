#pragma once

#include <set>

#include "media/transfer/selection.hpp"

namespace ridgecast::media {

/// The number of layers of each segment that a video file has.
using OutputContents = std::map<SegmentKey, unsigned>;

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

  /// Returns the segments that have a file, damaged or not.
  std::set<SegmentKey> list_segments() const;
  /// Extends `selection` to the last requested segment that an earlier attempt has saved.
  void extend_selection(Selection& selection) const;
  /// Durably records `stream`, so that its segments can be identified when no node describes it any
  /// more.
  void save_stream(const StreamPtr& stream) const;
  /// Returns the streams that save_stream() has recorded, except those whose files are damaged.
  std::vector<StreamPtr> load_streams() const;
  /// Makes the saved segments survive a power loss.
  void sync_segments() const;

  /// Durably records that the file `new_path`, which is about to become the output, has `contents`.
  /// Earlier records stay, so that either file is recognised after a crash.
  void record_output(const std::filesystem::path& new_path, const OutputContents& contents) const;
  /// Returns the contents of the existing output, or nothing unless it is a recorded file. Where
  /// the record is unclear about a segment, it is taken to have `layer_count` layers.
  std::optional<OutputContents> find_output_contents(unsigned layer_count) const;
  /// Removes the segments and the description of the stream `id`, which has been withdrawn.
  void remove_stream(StreamId id) const;
  /// Empties the spool if the output's `contents` include all its segments and layers. Otherwise it
  /// removes nothing, because a later file with the rest needs the saved segments too, and returns
  /// the number of segments that `contents` lacks or has with fewer layers.
  std::size_t remove_if_saved(const OutputContents& contents) const;

 private:
  std::filesystem::path get_segment_path(SegmentKey key) const;
  std::filesystem::path get_stream_path(StreamId id) const;
  std::filesystem::path get_record_path(const std::filesystem::path& video_path) const;
  std::optional<OutputContents> migrate_timestamp_record(unsigned layer_count) const;

  std::filesystem::path output_path_;
  std::filesystem::path directory_;
  int lock_descriptor_;
};

}  // namespace ridgecast::media
