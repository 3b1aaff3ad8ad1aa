#include "telemetry/pole_report.hpp"

#include <boost/describe/members.hpp>
#include <boost/mp11/algorithm.hpp>

#include "base/wire.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr std::uint8_t kFormatVersion = 2;
/// The first bytes of datagrams. Those of an Interest and a Data packet are 5 and 6.
constexpr std::uint8_t kSubscriptionType = 1;
constexpr std::uint8_t kNoticeType = 2;

template <typename Struct>
using Members = boost::describe::describe_members<Struct, boost::describe::mod_public>;

/// Writes a big-endian integer, a structure's members, or a count byte and that many elements.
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
  } else {
    boost::mp11::mp_for_each<Members<Value>>(
        [&](auto member) { read_value(reader, value.*member.pointer); });
  }
}

template <typename Message>
Bytes encode_message(std::uint8_t type, const Message& message) {
  Bytes bytes{type};
  ByteWriter writer(bytes);
  write_value(writer, message);
  return bytes;
}

template <typename Message>
std::optional<Message> decode_message(std::uint8_t type, ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<std::uint8_t>() != type) return std::nullopt;
  Message message;
  read_value(reader, message);
  return reader.is_complete() ? std::optional(message) : std::nullopt;
}

}  // namespace

Bytes encode_report(const ReportContent& content) {
  Bytes bytes = encode_message(kFormatVersion, content.report);
  ByteWriter(bytes).write_bytes(content.certificate);
  return bytes;
}

std::optional<ReportContent> decode_report(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<std::uint8_t>() != kFormatVersion) return std::nullopt;
  PoleReport report;
  read_value(reader, report);
  if (!reader.is_valid()) return std::nullopt;
  return ReportContent{std::move(report), Buffer(reader.get_remaining())};
}

Bytes encode_subscription(const Subscription& subscription) {
  return encode_message(kSubscriptionType, subscription);
}

std::optional<Subscription> decode_subscription(ByteSpan bytes) {
  return decode_message<Subscription>(kSubscriptionType, bytes);
}

Bytes encode_notice(const ChangeNotice& notice) { return encode_message(kNoticeType, notice); }

std::optional<ChangeNotice> decode_notice(ByteSpan bytes) {
  return decode_message<ChangeNotice>(kNoticeType, bytes);
}

std::vector<NodeId> list_lost_pole_ids(const PoleReport& report) {
  std::vector<NodeId> ids(report.lost_poles.size());
  std::ranges::transform(report.lost_poles, ids.begin(), &LostPole::id);
  return ids;
}

ndn::Name make_report_prefix(ndn::Name site_prefix, NodeId pole) {
  site_prefix.append_text("telemetry", ndn::component_type::kKeyword)
      .append_number(ndn::component_type::kGeneric, static_cast<std::uint64_t>(pole));
  return site_prefix;
}

}  // namespace ridgecast::telemetry
