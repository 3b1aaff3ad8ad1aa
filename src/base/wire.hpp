#pragma once

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/buffer.hpp"

namespace ridgecast {

/// The bounds-checked cursor behind every parser. A read past the end returns zero or an empty
/// span and invalidates the reader, so a parser checks is_valid() once after its reads.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes) : remaining_(bytes) {}

  bool is_valid() const { return is_valid_; }
  bool has_more() const { return !remaining_.empty(); }
  /// Returns true if every read succeeded and no byte remains.
  bool is_complete() const { return is_valid_ && remaining_.empty(); }
  ByteSpan get_remaining() const { return remaining_; }
  void invalidate() {
    is_valid_ = false;
    remaining_ = {};
  }

  [[gnu::always_inline]] ByteSpan read_bytes(std::uint64_t count) {
    if (count > remaining_.size()) {
      invalidate();
      return {};
    }
    const ByteSpan bytes = remaining_.first(count);
    remaining_ = remaining_.subspan(count);
    return bytes;
  }

  /// Reads a big-endian integer or enumeration.
  template <typename Integer>
  [[gnu::always_inline]] Integer read_integer() {
    const ByteSpan bytes = read_bytes(sizeof(Integer));
    if (bytes.empty()) return Integer{};
    return boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::big>(
        bytes.data());
  }

  /// Reads an NDN variable-length number: 1, 3, 5 or 9 bytes.
  [[gnu::always_inline]] std::uint64_t read_var_number() {
    const auto first = read_integer<std::uint8_t>();
    if (first < 253) [[likely]]
      return first;
    if (first == 253) return read_integer<std::uint16_t>();
    return first == 254 ? read_integer<std::uint32_t>() : read_integer<std::uint64_t>();
  }

  struct Element {
    std::uint64_t type = 0;
    ByteSpan value;
  };
  /// Reads one NDN type-length-value element.
  [[gnu::always_inline]] Element read_element() {
    const std::uint64_t type = read_var_number();
    return {type, read_bytes(read_var_number())};
  }

 private:
  ByteSpan remaining_;
  bool is_valid_ = true;
};

constexpr std::size_t get_var_number_size(std::uint64_t value) {
  if (value < 253) return 1;
  if (value <= 0xffff) return 3;
  return value <= 0xffffffff ? 5 : 9;
}

constexpr std::size_t get_element_size(std::uint64_t type, std::size_t value_size) {
  return get_var_number_size(type) + get_var_number_size(value_size) + value_size;
}

/// Appends what ByteReader reads to a byte container.
template <typename Container = Bytes>
class ByteWriter {
 public:
  explicit ByteWriter(Container& output) : output_(output) {}

  void write_bytes(ByteSpan bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }

  template <typename Integer>
  void write_integer(Integer value) {
    output_.resize(output_.size() + sizeof(Integer));
    boost::endian::endian_store<Integer, sizeof(Integer), boost::endian::order::big>(
        output_.data() + output_.size() - sizeof(Integer), value);
  }

  void write_var_number(std::uint64_t value) {
    switch (get_var_number_size(value)) {
      case 1:
        return write_integer<std::uint8_t>(value);
      case 3:
        write_integer<std::uint8_t>(253);
        return write_integer<std::uint16_t>(value);
      case 5:
        write_integer<std::uint8_t>(254);
        return write_integer<std::uint32_t>(value);
      default:
        write_integer<std::uint8_t>(255);
        return write_integer(value);
    }
  }

  void write_element(std::uint64_t type, ByteSpan value) {
    write_var_number(type);
    write_var_number(value.size());
    write_bytes(value);
  }

 private:
  Container& output_;
};

}  // namespace ridgecast
