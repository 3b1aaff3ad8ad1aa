#include "media/format/vp9_superframe.hpp"

#include <boost/container/static_vector.hpp>

#include "base/wire.hpp"

namespace ridgecast::media {
namespace {

constexpr std::uint8_t kShowFrameMask = 0x02;
constexpr std::uint8_t kInterFrameMask = 0x04;
// An index begins and ends with the byte 110SSNNN: S + 1 bytes for each size, N + 1 frames.
constexpr std::uint8_t kMarkerMask = 0b1110'0000;
constexpr std::uint8_t kMarker = 0b1100'0000;
constexpr std::uint8_t kFourByteSizes = 0b0001'1000;

using FrameSizes = boost::container::static_vector<std::uint32_t, 8>;

/// Appends `frame` with show_frame cleared. A hidden inter frame also has an intra_only bit (0)
/// after its first byte, which shifts the rest of the header and can lengthen it by a byte.
void write_hidden_frame(ByteWriter<>& writer, ByteSpan frame, const Vp9Header& header) {
  ByteReader reader(frame);
  writer.write_integer<std::uint8_t>(reader.read_integer<std::uint8_t>() & ~kShowFrameMask);
  if (!header.is_key_frame) {
    std::uint8_t carry = 0;
    for (const std::uint8_t byte : reader.read_bytes((header.bit_count - 1) / 8)) {
      writer.write_integer<std::uint8_t>(carry | byte >> 1);
      carry = byte << 7;
    }
    if (header.bit_count % 8 == 0) writer.write_integer(carry);
  }
  writer.write_bytes(reader.get_remaining());
}

void write_index(ByteWriter<>& writer, const FrameSizes& frame_sizes) {
  const std::uint8_t marker = kMarker | kFourByteSizes | (frame_sizes.size() - 1);
  writer.write_integer(marker);
  // Sizes are little-endian.
  for (const std::uint32_t size : frame_sizes) {
    writer.write_integer(boost::endian::endian_reverse(size));
  }
  writer.write_integer(marker);
}

}  // namespace

std::vector<ByteSpan> split_superframe(ByteSpan superframe) {
  if (superframe.empty()) return {};
  const std::uint8_t marker = superframe.back();
  const unsigned size_length = (marker >> 3 & 3) + 1;
  const unsigned frame_count = (marker & 7) + 1;
  const std::size_t index_size = 2 + size_length * frame_count;
  if ((marker & kMarkerMask) != kMarker || index_size > superframe.size()) return {superframe};
  ByteReader index(superframe.last(index_size));
  if (index.read_integer<std::uint8_t>() != marker) return {superframe};

  ByteReader data(superframe.first(superframe.size() - index_size));
  std::vector<ByteSpan> frames;
  while (frames.size() < frame_count) {
    std::uint64_t size = 0;
    for (unsigned shift = 0; shift < size_length * 8; shift += 8) {
      size |= std::uint64_t{index.read_integer<std::uint8_t>()} << shift;
    }
    frames.push_back(data.read_bytes(size));
  }
  return data.is_complete() ? frames : std::vector<ByteSpan>{};
}

std::optional<Bytes> restore_shown_frame(ByteSpan frame, Vp9ReferenceWidths& reference_widths) {
  if (frame.empty()) return std::nullopt;
  Bytes shown(frame.begin(), frame.end());
  shown[0] |= kShowFrameMask;
  const bool has_intra_only_bit =
      (frame[0] & (kShowFrameMask | kInterFrameMask)) == kInterFrameMask;
  // The header's length is known only after parsing, so the whole frame is shifted first.
  for (std::size_t index = 1; has_intra_only_bit && index + 1 < frame.size(); ++index) {
    shown[index] = frame[index] << 1 | frame[index + 1] >> 7;
  }
  const auto header = parse_vp9_header(shown, reference_widths);
  if (!header) return std::nullopt;
  if (has_intra_only_bit) {
    shown.resize((header->bit_count + 7) / 8);
    if (header->bit_count % 8 != 0) shown.back() &= ~1U;  // Padding.
    ByteWriter(shown).write_bytes(frame.subspan(header->bit_count / 8 + 1));
  }
  return shown;
}

bool SuperframeBuilder::append_superframe(std::span<const ByteSpan> frames, Bytes& output) {
  ByteWriter writer(output);
  FrameSizes frame_sizes;
  for (const ByteSpan& frame : frames) {
    const auto header = parse_vp9_header(frame, reference_widths_);
    if (!header) return false;
    const std::size_t offset = output.size();
    if (&frame == &frames.back()) {
      writer.write_bytes(frame);
    } else {
      write_hidden_frame(writer, frame, *header);
    }
    frame_sizes.push_back(output.size() - offset);
  }
  if (frames.size() > 1) write_index(writer, frame_sizes);
  return true;
}

}  // namespace ridgecast::media
