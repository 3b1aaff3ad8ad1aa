// Comments name the syntax elements of section 6.2 of the VP9 bitstream specification.
#include "media/format/vp9_header.hpp"

#include "base/wire.hpp"

namespace ridgecast::media {
namespace {

// As kVp9InterFrameFirstByte, with frame_type 0.
constexpr std::uint32_t kKeyFrameFirstByte = 0b1000'0011;
constexpr std::uint32_t kSyncCode = 0x498342;
constexpr std::uint32_t kRgbColorSpace = 7;

/// Reads bits, most significant first. Reads past the end return zero, as ByteReader's do.
class BitReader {
 public:
  explicit BitReader(ByteSpan bytes) : reader_(bytes) {}

  bool is_valid() const { return reader_.is_valid(); }
  void invalidate() { reader_.invalidate(); }
  std::size_t get_bit_count() const { return bit_count_; }

  bool read_flag() {
    const unsigned bit_index = bit_count_++ % 8;
    if (bit_index == 0) byte_ = reader_.read_integer<std::uint8_t>();
    return (byte_ & 0x80 >> bit_index) != 0;
  }

  std::uint32_t read_bits(unsigned count) {
    std::uint32_t value = 0;
    while (count-- > 0) value = value << 1 | (read_flag() ? 1 : 0);
    return value;
  }

  /// Skips `field_count` fields, each a presence flag followed, if set, by `bit_count` bits.
  void skip_optional_fields(unsigned field_count, unsigned bit_count) {
    while (field_count-- > 0) {
      if (read_flag()) read_bits(bit_count);
    }
  }

 private:
  ByteReader reader_;
  std::uint8_t byte_ = 0;
  std::size_t bit_count_ = 0;
};

struct FrameSetup {
  std::uint32_t width = 0;
  std::uint32_t refresh_mask = 0;
  FrameSize key_frame_size;
};

FrameSize read_frame_size(BitReader& bits) {
  FrameSize size;
  size.width = bits.read_bits(16) + 1;
  size.height = bits.read_bits(16) + 1;
  // A side of 65,536 pixels wraps to 0.
  if (size.width == 0 || size.height == 0) bits.invalidate();
  return size;
}

FrameSetup read_key_frame_setup(BitReader& bits) {
  if (bits.read_bits(24) != kSyncCode || bits.read_bits(3) == kRgbColorSpace) bits.invalidate();
  bits.read_flag();  // color_range
  const FrameSize size = read_frame_size(bits);
  bits.skip_optional_fields(1, 32);  // render_size
  return {size.width, 0xff, size};
}

FrameSetup read_inter_frame_setup(BitReader& bits, const Vp9ReferenceWidths& reference_widths) {
  const std::uint32_t refresh_mask = bits.read_bits(8);
  std::array<std::uint32_t, 3> widths{};
  for (std::uint32_t& width : widths) {
    width = reference_widths[bits.read_bits(3)];
    if (width == 0) bits.invalidate();
    bits.read_flag();  // ref_frame_sign_bias
  }
  std::size_t index = 0;
  while (index < widths.size() && !bits.read_flag()) ++index;  // found_ref
  const std::uint32_t width = index < widths.size() ? widths[index] : read_frame_size(bits).width;
  bits.skip_optional_fields(1, 32);          // render_size
  bits.read_flag();                          // allow_high_precision_mv
  if (!bits.read_flag()) bits.read_bits(2);  // interpolation_filter
  return {width, refresh_mask};
}

void skip_loop_filter_parameters(BitReader& bits) {
  bits.read_bits(6 + 3);                                      // level, sharpness
  if (!bits.read_flag()) return;                              // delta_enabled
  if (bits.read_flag()) bits.skip_optional_fields(4 + 2, 7);  // ref_deltas, mode_deltas
}

void skip_quantization_parameters(BitReader& bits) {
  bits.read_bits(8);                // base_q_idx
  bits.skip_optional_fields(3, 5);  // delta_q
}

void skip_segmentation_parameters(BitReader& bits) {
  if (!bits.read_flag()) return;                            // enabled
  if (bits.read_flag()) {                                   // update_map
    bits.skip_optional_fields(7, 8);                        // tree_probs
    if (bits.read_flag()) bits.skip_optional_fields(3, 8);  // pred_probs
  }
  if (!bits.read_flag()) return;  // update_data
  bits.read_flag();               // abs_or_delta_update
  for (unsigned segment_id = 0; segment_id < 8; ++segment_id) {
    for (const unsigned bit_count : {9, 7, 2, 0}) bits.skip_optional_fields(1, bit_count);
  }
}

void skip_tile_info(BitReader& bits, std::uint32_t width) {
  // A tile column is 4 to 64 superblocks of 64 pixels wide.
  const std::uint32_t superblock_count = (width + 63) / 64;
  unsigned columns_log2 = 0;
  while (64U << columns_log2 < superblock_count) ++columns_log2;
  while (superblock_count >> (columns_log2 + 1) >= 4 && bits.read_flag()) ++columns_log2;
  bits.skip_optional_fields(1, 1);  // tile_rows_log2
}

}  // namespace

std::optional<Vp9Header> parse_vp9_header(ByteSpan frame, Vp9ReferenceWidths& reference_widths) {
  BitReader bits(frame);
  const std::uint32_t first_byte = bits.read_bits(8);
  const bool is_key_frame = first_byte == kKeyFrameFirstByte;
  if (!is_key_frame && first_byte != kVp9InterFrameFirstByte) return std::nullopt;
  const FrameSetup setup =
      is_key_frame ? read_key_frame_setup(bits) : read_inter_frame_setup(bits, reference_widths);
  bits.read_bits(2);  // frame_context_idx
  skip_loop_filter_parameters(bits);
  skip_quantization_parameters(bits);
  skip_segmentation_parameters(bits);
  skip_tile_info(bits, setup.width);
  const std::size_t compressed_header_size = bits.read_bits(16);
  if (!bits.is_valid() || compressed_header_size == 0 ||
      bits.get_bit_count() + compressed_header_size * 8 > frame.size() * 8) {
    return std::nullopt;
  }
  for (std::size_t index = 0; index < reference_widths.size(); ++index) {
    if ((setup.refresh_mask >> index & 1) != 0) reference_widths[index] = setup.width;
  }
  return Vp9Header{is_key_frame, bits.get_bit_count(), setup.key_frame_size};
}

std::optional<unsigned> read_vp9_refresh_mask(ByteSpan frame) {
  if (frame.size() < 2 || frame[0] != kVp9InterFrameFirstByte) return std::nullopt;
  return frame[1];
}

}  // namespace ridgecast::media
