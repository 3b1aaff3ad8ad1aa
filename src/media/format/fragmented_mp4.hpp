#pragma once

#include "base/identifiers.hpp"
#include "content/segment_slice.hpp"
#include "media/format/layer_payload.hpp"

namespace ridgecast::media {

/// Returns the RFC 6381 names of the two tracks' codecs, for the layers of `layer_sizes`.
std::string format_mp4_codecs(std::span<const FrameSize> layer_sizes);

/// Returns the fMP4 initialisation segment, which serves every layer count of the stream.
Bytes build_init_segment(const MediaParameters& parameters);

/// Returns one fMP4 media segment, with video and audio, from the lowest `payloads.size()` layers.
/// Both tracks start at exactly `segment_index` x 2 s. With `is_padded`, both also last 2 s: a
/// short segment holds its last picture, in silence.
Result<Bytes> build_media_segment(std::span<const Bytes> payloads, SegmentNumber segment_index,
                                  bool is_padded = false);
/// Returns true if `is_padded` changes the segment whose base layer is `base_payload`.
bool is_short_segment(ByteSpan base_payload);

/// As build_media_segment(), but with only the samples of `slice`. `payloads` begin at the start of
/// the segment, and may end anywhere. If they end before `slice`, the result is one `free` box.
Result<Bytes> build_media_slice(std::span<const Bytes> payloads, SegmentNumber segment_index,
                                SegmentSlice slice);

/// As build_media_segment(), from the result of thin_base_payload(). Each picture lasts longer.
Result<Bytes> build_thinned_segment(ByteSpan thinned_payload, SegmentNumber segment_index);

/// As build_init_segment() and build_media_segment(), but with the audio track alone.
Bytes build_sound_init_segment();
Result<Bytes> build_sound_segment(ByteSpan base_payload, SegmentNumber segment_index);

/// Returns a complete MP4 file whose only sample is the key frame of `base_payload`.
Result<Bytes> build_thumbnail(ByteSpan base_payload);

}  // namespace ridgecast::media
