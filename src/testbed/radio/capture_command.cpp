#include "testbed/radio/capture_command.hpp"

namespace ridgecast::testbed {
namespace {

/// A private NDNLPv2 field that is not a MessageType.
constexpr std::uint64_t kCaptureField = 852;

}  // namespace

Frame encode_capture_command(const std::optional<CaptureFilter>& filter) {
  Bytes body;
  ByteWriter writer(body);
  if (filter) {
    writer.write_var_number(filter->senders.size());
    for (const LinkAddress sender : filter->senders) writer.write_integer(sender);
    for (const Bytes& prefix : filter->field_prefixes) writer.write_element(0, prefix);
  }
  Frame frame;
  ByteWriter(frame.fields).write_element(kCaptureField, body);
  return frame;
}

bool is_capture_command(const Frame& frame) {
  return frame.fragment.empty() &&
         ByteReader(frame.get_fields()).read_var_number() == kCaptureField;
}

std::optional<CaptureFilter> decode_capture_command(const Frame& frame) {
  ByteReader reader(ByteReader(frame.get_fields()).read_element().value);
  if (!reader.has_more()) return std::nullopt;
  CaptureFilter filter{std::vector<LinkAddress>(reader.read_var_number())};
  for (LinkAddress& sender : filter.senders) sender = reader.read_integer<LinkAddress>();
  while (reader.has_more()) {
    const ByteSpan prefix = reader.read_element().value;
    filter.field_prefixes.emplace_back(prefix.begin(), prefix.end());
  }
  return filter;
}

}  // namespace ridgecast::testbed
