#include "control/message.hpp"

#include "runtime/failure.hpp"

namespace ridgecast::control {
namespace {

constexpr std::uint64_t kMessageType = 128;
constexpr std::uint64_t kHeaderType = 129;
constexpr std::uint64_t kAttachmentType = 130;
/// Copying and printing JSON is recursive, so its depth is limited.
constexpr int kMaxHeaderDepth = 16;

void check_depth(const Json& value, int depth = 0) {
  if (depth > kMaxHeaderDepth) {
    throw_invalid_input("control message is nested more than {} levels deep", kMaxHeaderDepth);
  }
  if (!value.is_structured()) return;
  for (const Json& element : value) check_depth(element, depth + 1);
}

}  // namespace

std::vector<Bytes> assemble_layers(const Segment& segment) {
  std::vector<Bytes> payloads;
  for (unsigned layer = 0; layer < segment.layers.size(); ++layer) {
    payloads.push_back(assemble_layer(segment, layer));
  }
  return payloads;
}

void encode_message(const Json& header, std::span<const Bytes> attachments, Bytes& output) {
  const std::string text = format_json(header);
  std::size_t size = get_element_size(kHeaderType, text.size());
  for (const Bytes& attachment : attachments) {
    size += get_element_size(kAttachmentType, attachment.size());
  }
  ByteWriter writer(output);
  writer.write_var_number(kMessageType);
  writer.write_var_number(size);
  writer.write_element(kHeaderType, to_bytes(text));
  for (const Bytes& attachment : attachments) writer.write_element(kAttachmentType, attachment);
}

Message decode_message(ByteSpan wire, std::size_t max_header_size) {
  const ByteReader::Element outer = ByteReader(wire).read_element();
  ByteReader reader(outer.value);
  Message message;
  const std::string_view text = to_string_view(reader.read_element().value);
  if (text.size() > max_header_size) {
    throw_invalid_input("control message has {} bytes of JSON; the limit is {}", text.size(),
                        max_header_size);
  }
  // With a callback, the parser takes quadratic time for an array of objects.
  message.header = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  check_depth(message.header);
  while (reader.has_more() && message.attachments.size() < kMaxLayerCount) {
    const ByteSpan attachment = reader.read_element().value;
    message.attachments.emplace_back(attachment.begin(), attachment.end());
  }
  if (outer.type != kMessageType || !reader.is_complete() || !message.header.is_object()) {
    throw_invalid_input("control message is not a JSON object and at most {} attachments",
                        kMaxLayerCount);
  }
  return message;
}

}  // namespace ridgecast::control
