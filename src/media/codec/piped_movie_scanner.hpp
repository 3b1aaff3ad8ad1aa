#pragma once

#include <optional>

#include "media/codec/appended_recording.hpp"

namespace ridgecast::media {

/// Follows the top-level boxes of an MP4 file as its bytes pass through a pipe. The demuxer takes
/// anything after the last packet for a box that it can skip.
class PipedMovieScanner {
 public:
  /// `offset` is the position of `bytes` in the pipe. Bytes may be repeated, but not omitted.
  void add_bytes(ByteSpan bytes, std::int64_t offset);
  /// Returns true once further bytes cannot change the results.
  bool is_finished() const { return header_.size() >= kProbeSize; }
  /// Returns the position of a fragment header inside which the bytes end.
  std::optional<std::int64_t> find_truncated_fragment() const;
  /// Returns the position of another recording at or after `end_offset`.
  std::optional<std::int64_t> find_appended_recording(std::int64_t end_offset) const;

 private:
  /// Moves to the next box if `header_` begins with a whole, valid header.
  bool skip_box();

  /// The position of the next box, or of the first bytes that are no box, and those bytes.
  std::int64_t box_offset_ = 0;
  Bytes header_;
  std::int64_t byte_count_ = 0;
  /// The positions of the last `ftyp` box, and of the previous box if it is a `moof`.
  std::int64_t file_type_offset_ = 0;
  std::optional<std::int64_t> fragment_offset_;
};

}  // namespace ridgecast::media
