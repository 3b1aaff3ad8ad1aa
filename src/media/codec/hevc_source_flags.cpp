#include "media/codec/hevc_source_flags.hpp"

#include <algorithm>
#include <array>

namespace ridgecast::media {
namespace {

/// Returns the payload of the first sequence parameter set, without emulation prevention bytes.
Bytes read_sequence_parameters(ByteSpan stream) {
  constexpr std::array<std::uint8_t, 5> kStartCodeAndHeader{0, 0, 1, 0x42, 1};
  const auto start = std::search(stream.begin(), stream.end(), kStartCodeAndHeader.begin(),
                                 kStartCodeAndHeader.end());
  if (start == stream.end()) return {};
  Bytes payload;
  unsigned zero_count = 0;
  for (const std::uint8_t byte : ByteSpan(start + kStartCodeAndHeader.size(), stream.end())) {
    if (zero_count < 2 || byte != 3) payload.push_back(byte);
    zero_count = byte == 0 ? zero_count + 1 : 0;
  }
  return payload;
}

}  // namespace

bool has_interlaced_hevc_source(ByteSpan extradata) {
  // In both structures the flags follow one byte, the profile and its 32 compatibility flags.
  constexpr std::size_t kFlagsOffset = 6;
  constexpr std::uint8_t kProgressiveFlag = 0x80;
  constexpr std::uint8_t kInterlacedFlag = 0x40;
  const bool is_hvcc = !extradata.empty() && extradata[0] == 1;
  const Bytes bytes =
      is_hvcc ? Bytes(extradata.begin(), extradata.end()) : read_sequence_parameters(extradata);
  return bytes.size() > kFlagsOffset &&
         (bytes[kFlagsOffset] & (kProgressiveFlag | kInterlacedFlag)) == kInterlacedFlag;
}

}  // namespace ridgecast::media
