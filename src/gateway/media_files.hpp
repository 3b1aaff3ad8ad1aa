#pragma once

#include "directory/directory.hpp"
#include "gateway/fragment_cache.hpp"

namespace ridgecast::gateway {

/// Builds the fMP4 files that HLS and the page's channel both serve.
class MediaFiles {
 public:
  MediaFiles(Counters& counters, const Directory& directory);

  /// With video, it includes the signed records, so that a page can share its copy.
  Result<http::Body> build_init_segment(const Stream& stream, bool is_sound_only) const;
  /// See FragmentCache. Each call counts as one segment served.
  Result<Fragment> get_fragment(const Segment& segment, SegmentNumber timeline_index,
                                bool is_sound_only, bool is_padded = false);
  Result<http::Body> get_thumbnail(const Segment& segment) {
    return fragments_.get_thumbnail(segment);
  }
  Result<Fragment> get_thinned_fragment(const Segment& segment, SegmentNumber timeline_index);
  /// The last slice of a segment counts as one segment served.
  Result<Fragment> get_slice_fragment(const Segment& segment, std::span<const ReceivedPart> parts,
                                      SegmentSlice slice);

 private:
  Counters& counters_;
  const Directory& directory_;
  FragmentCache fragments_;
};

}  // namespace ridgecast::gateway
