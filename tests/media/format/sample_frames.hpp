#pragma once

#include <string>

#include "media/format/layer_payload.hpp"
#include "media/format/thinned_base.hpp"

namespace ridgecast::media {

/// Packs the '0' and '1' characters of `bits` into bytes, padded with zeros.
inline Bytes pack_bits(std::string bits) {
  std::erase(bits, ' ');
  Bytes bytes((bits.size() + 7) / 8);
  for (std::size_t index = 0; index < bits.size(); ++index) {
    if (bits[index] == '1') bytes[index / 8] |= 0x80 >> index % 8;
  }
  return bytes;
}

/// Returns a frame with the given uncompressed header, up to its size field, and two data bytes.
inline Bytes build_frame(const std::string& header_bits) {
  Bytes frame = pack_bits(header_bits + "0000000000000001");
  frame.push_back(0xab);
  frame.push_back(0x12);
  return frame;
}

/// Frame context, loop filter, quantizer and segmentation, with no optional field.
inline const std::string kPlainParameters = "00 101010 101 0 11110000 000 0";

/// The header of a key frame 64 pixels square, after its first byte.
inline const std::string kKeyHeaderTail =
    "01001001 10000011 01000010 010 0 0000000000111111 0000000000111111 0" + kPlainParameters + "0";
/// The header of an inter frame that inherits its size, after its first byte.
inline const std::string kInterHeaderTail =
    "00000010 0000 0000 0000 1 0 1 1" + kPlainParameters + "0";

inline Bytes build_key_frame() { return build_frame("10000011" + kKeyHeaderTail); }
inline Bytes build_inter_frame() { return build_frame("10000111" + kInterHeaderTail); }

/// Returns the payloads of a whole segment of two layers.
inline std::vector<Bytes> build_payloads() {
  SegmentSamples base{std::vector(kFramesPerSegment, build_inter_frame()),
                      std::vector(kAudioPacketsPerSegment, Bytes{0xfc, 0xff, 0xfe})};
  const SegmentSamples enhancement{base.video_frames};
  base.video_frames.front() = build_key_frame();
  return {encode_layer_payload(base), encode_layer_payload(enhancement)};
}

/// As build_payloads(), with droppable base frames.
inline std::vector<Bytes> build_thinnable_payloads() {
  std::vector<Bytes> payloads = build_payloads();
  SegmentSamples base = decode_layer_payload(payloads.front()).value();
  for (unsigned index = 0; index < kFramesPerSegment; ++index) {
    if (is_droppable_frame(index)) base.video_frames[index][1] = 1 << kDroppableFrameBuffer;
    base.video_frames[index].resize(20 + index, 0x12);
  }
  payloads.front() = encode_layer_payload(base);
  return payloads;
}

}  // namespace ridgecast::media
