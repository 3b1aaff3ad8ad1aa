#pragma once

#include <boost/describe/members.hpp>
#include <boost/mp11/algorithm.hpp>

#include "audience/counts.hpp"
#include "base/wire.hpp"

namespace ridgecast::telemetry {

template <typename Struct>
using Members = boost::describe::describe_members<Struct, boost::describe::mod_public>;

/// Writes a big-endian integer, a structure's members, or a count byte and that many elements.
/// The members of AudienceCounts, which are mostly small, are variable-length numbers.
template <typename Value>
void write_value(ByteWriter<>& writer, const Value& value) {
  if constexpr (std::is_same_v<Value, bool>) {
    writer.write_integer<std::uint8_t>(value);
  } else if constexpr (std::is_scalar_v<Value>) {
    writer.write_integer(value);
  } else if constexpr (std::ranges::range<Value>) {
    writer.write_integer<std::uint8_t>(value.size());
    for (const auto& element : value) write_value(writer, element);
  } else if constexpr (requires { value.has_value(); }) {
    writer.write_integer<std::uint8_t>(value.has_value());
    if (value) write_value(writer, *value);
  } else if constexpr (std::is_same_v<Value, audience::AudienceCounts>) {
    boost::mp11::mp_for_each<Members<Value>>(
        [&](auto member) { writer.write_var_number(value.*member.pointer); });
  } else {
    boost::mp11::mp_for_each<Members<Value>>(
        [&](auto member) { write_value(writer, value.*member.pointer); });
  }
}

template <typename Value>
void read_value(ByteReader& reader, Value& value) {
  if constexpr (std::is_same_v<Value, bool>) {
    value = reader.read_integer<std::uint8_t>() != 0;
  } else if constexpr (std::is_scalar_v<Value>) {
    value = reader.read_integer<Value>();
  } else if constexpr (std::ranges::range<Value>) {
    value.resize(reader.read_integer<std::uint8_t>());
    for (auto& element : value) read_value(reader, element);
  } else if constexpr (requires { value.has_value(); }) {
    if (reader.read_integer<std::uint8_t>() != 0) read_value(reader, value.emplace());
  } else if constexpr (std::is_same_v<Value, audience::AudienceCounts>) {
    boost::mp11::mp_for_each<Members<Value>>(
        [&](auto member) { value.*member.pointer = reader.read_var_number(); });
  } else {
    boost::mp11::mp_for_each<Members<Value>>(
        [&](auto member) { read_value(reader, value.*member.pointer); });
  }
}

/// A message is its one-byte `type`, and then its members.
template <typename Message>
Bytes encode_message(auto type, const Message& message) {
  Bytes bytes{static_cast<std::uint8_t>(type)};
  ByteWriter writer(bytes);
  write_value(writer, message);
  return bytes;
}

template <typename Message>
std::optional<Message> decode_message(auto type, ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<decltype(type)>() != type) return std::nullopt;
  Message message;
  read_value(reader, message);
  return reader.is_complete() ? std::optional(message) : std::nullopt;
}

}  // namespace ridgecast::telemetry
