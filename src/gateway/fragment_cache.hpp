#pragma once

#include "content/segment_slice.hpp"
#include "gateway/http/exchange.hpp"

namespace ridgecast::gateway {

/// One fMP4 media segment.
struct Fragment {
  http::Body body;
  std::size_t layer_count = 0;
  bool is_thinned = false;
};

/// Builds each fMP4 segment once for all the players that request it.
class FragmentCache {
 public:
  explicit FragmentCache(std::size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// Returns `segment` with timestamps from `timeline_index` x 2 s. While unfinished responses
  /// hold the whole capacity, a new fragment has the base layer alone, which bounds the memory
  /// that slow clients can hold. See media::build_media_segment() for `is_padded`.
  Result<Fragment> get_fragment(const Segment& segment, SegmentNumber timeline_index,
                                bool is_padded = false);
  /// Returns a fragment with no video, whose layer count is 0.
  Result<Fragment> get_sound_fragment(const Segment& segment, SegmentNumber timeline_index);
  /// Returns the file with the first key frame of `segment`.
  Result<http::Body> get_thumbnail(const Segment& segment);
  /// Returns the thinned base layer, without the manifest, so that nobody can offer it as a copy.
  /// Fails unless the manifest lists its digest.
  Result<Fragment> get_thinned_fragment(const Segment& segment, SegmentNumber timeline_index);
  /// Returns `slice` of a live segment, without a manifest. `segment` is the whole segment, or the
  /// part of `parts` that is `slice`.
  Result<Fragment> get_slice_fragment(const Segment& segment, std::span<const ReceivedPart> parts,
                                      SegmentSlice slice);

 private:
  /// Stands for a thumbnail in an entry's layer count.
  static constexpr std::size_t kThumbnailLayerCount = SIZE_MAX;

  struct Entry {
    SegmentKey key;
    SegmentNumber timeline_index = 0;
    /// Absent if the segment needs no padding, so that the fragment serves either request.
    std::optional<bool> is_padded;
    Fragment fragment;
    SegmentSlice slice;
  };
  const Fragment* find_fragment(SegmentKey key, SegmentNumber timeline_index,
                                std::size_t layer_count, bool is_padded = false,
                                bool is_thinned = false, SegmentSlice slice = {}) const;
  Fragment insert_fragment(SegmentKey key, SegmentNumber timeline_index, std::size_t layer_count,
                           Bytes bytes, std::optional<bool> is_padded = {},
                           bool is_thinned = false);
  void evict_unused_entries();

  std::size_t capacity_bytes_;
  std::size_t used_bytes_ = 0;
  std::vector<Entry> entries_;  ///< Oldest first.
};

}  // namespace ridgecast::gateway
