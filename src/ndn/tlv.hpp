#pragma once

#include <bit>
#include <chrono>
#include <optional>
#include <utility>

#include "base/wire.hpp"

namespace ridgecast::ndn {

/// The element types of NDN packet format 0.3.
namespace tlv {
inline constexpr std::uint64_t kInterest = 5;
inline constexpr std::uint64_t kData = 6;
inline constexpr std::uint64_t kName = 7;
inline constexpr std::uint64_t kNonce = 10;
inline constexpr std::uint64_t kInterestLifetime = 12;
inline constexpr std::uint64_t kMustBeFresh = 18;
inline constexpr std::uint64_t kMetaInfo = 20;
inline constexpr std::uint64_t kContent = 21;
inline constexpr std::uint64_t kSignatureInfo = 22;
inline constexpr std::uint64_t kSignatureValue = 23;
inline constexpr std::uint64_t kContentType = 24;
inline constexpr std::uint64_t kFreshnessPeriod = 25;
inline constexpr std::uint64_t kFinalBlockId = 26;
inline constexpr std::uint64_t kSignatureType = 27;
inline constexpr std::uint64_t kKeyLocator = 28;
inline constexpr std::uint64_t kForwardingHint = 30;
inline constexpr std::uint64_t kCanBePrefix = 33;
inline constexpr std::uint64_t kHopLimit = 34;
inline constexpr std::uint64_t kApplicationParameters = 36;
inline constexpr std::uint64_t kInterestSignatureInfo = 44;
inline constexpr std::uint64_t kInterestSignatureValue = 46;
inline constexpr std::uint64_t kValidityPeriod = 253;
inline constexpr std::uint64_t kNotBefore = 254;
inline constexpr std::uint64_t kNotAfter = 255;
inline constexpr std::uint64_t kAdditionalDescription = 258;
inline constexpr std::uint64_t kDescriptionEntry = 512;
inline constexpr std::uint64_t kDescriptionKey = 513;
inline constexpr std::uint64_t kDescriptionValue = 514;
}  // namespace tlv

/// The largest packet that NDN implementations accept.
inline constexpr std::size_t kMaxPacketSize = 8800;

/// The value of an element that may be absent.
using Field = std::optional<ByteSpan>;

/// Returns the size of `number` as a NonNegativeInteger: 1, 2, 4 or 8 bytes.
constexpr std::size_t get_number_size(std::uint64_t number) {
  if (number <= 0xff) return 1;
  if (number <= 0xffff) return 2;
  return number <= 0xffffffff ? 4 : 8;
}

/// Decodes a NonNegativeInteger. Fails if `value` is absent or does not fit `Integer`.
template <typename Integer = std::uint64_t>
inline std::optional<Integer> decode_number(const Field& value) {
  if (!value || !std::has_single_bit(value->size()) || value->size() > 8) return std::nullopt;
  std::uint64_t number = 0;
  for (const std::uint8_t byte : *value) number = number << 8 | byte;
  if (!std::in_range<Integer>(number)) return std::nullopt;
  return static_cast<Integer>(number);
}

/// Decodes a period in milliseconds. It saturates at 49 days, so clock arithmetic cannot overflow.
std::optional<std::chrono::milliseconds> decode_milliseconds(const Field& value);

/// Returns the value of each of `types` in `value`, where they appear in that order. Skips other
/// elements unless their type is critical (odd, or below 32), which is an error.
template <std::uint64_t... types>
std::optional<std::array<Field, sizeof...(types)>> decode_fields(ByteSpan value) {
  static constexpr std::array kTypes{types...};
  std::array<Field, sizeof...(types)> fields;
  ByteReader reader(value);
  for (auto next = kTypes.begin(); reader.has_more();) {
    const auto element = reader.read_element();
    const auto found = std::find(next, kTypes.end(), element.type);
    if (found != kTypes.end()) {
      fields[found - kTypes.begin()] = element.value;
      next = found + 1;
    } else if (element.type < 32 || element.type % 2 == 1) {
      return std::nullopt;
    }
  }
  if (!reader.is_valid()) return std::nullopt;
  return fields;
}

/// Returns the value of `wire` if it is exactly one element of `type`.
Field decode_element(ByteSpan wire, std::uint64_t type);

/// Builds a sequence of elements.
class Encoder {
 public:
  Encoder() { bytes_.reserve(kInitialCapacity); }

  Encoder& add_bytes(std::uint64_t type, ByteSpan value);
  Encoder& add_number(std::uint64_t type, std::uint64_t number);
  Encoder& add_nested(std::uint64_t type, const Encoder& value);
  /// Appends elements that are already encoded.
  Encoder& add_encoded(ByteSpan elements);

  ByteSpan get_bytes() const { return bytes_; }
  /// Returns one element of `type` whose value is the sequence.
  Buffer to_packet(std::uint64_t type) const;

 private:
  /// Enough for a typical Interest in one allocation.
  static constexpr std::size_t kInitialCapacity = 128;

  Bytes bytes_;
};

}  // namespace ridgecast::ndn
