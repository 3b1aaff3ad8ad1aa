#include "testbed/browser/messages.hpp"

#include "base/wire.hpp"

namespace ridgecast::testbed {
namespace {

/// It is in the byte of the layer count.
constexpr std::uint8_t kPartFlag = 128;

/// Returns the bytes that Chromium or the gateway sends besides the text and the body.
std::size_t get_header_size(MessageKind kind) {
  switch (kind) {
    case MessageKind::document_request:
    case MessageKind::thumbnail_request:
    case MessageKind::rendition_request:
      return 450;
    case MessageKind::probe_request:
      return 300;
    case MessageKind::upgrade_request:
      return 500;
    case MessageKind::response:
      return 200;
    case MessageKind::init_segment:
      return 1000;
    default:
      return 6;
  }
}

}  // namespace

std::size_t MessageBody::get_size() const {
  std::size_t size = count_bytes(manifest);
  for (const Slices& part : parts) size += count_bytes(part);
  return size;
}

TcpMessage encode_message(const Message& message, std::size_t slice_size) {
  const MessageBody& body = message.body;
  Bytes header;
  ByteWriter writer(header);
  writer.write_integer(message.kind);
  writer.write_integer<std::uint8_t>(body.layer_count | (body.is_part ? kPartFlag : 0));
  writer.write_var_number(body.parts.size());
  for (const Slices& part : body.parts) writer.write_var_number(part.size());
  writer.write_var_number(body.manifest.size());
  writer.write_var_number(message.text.size());
  header.insert(header.end(), message.text.begin(), message.text.end());
  header.resize(std::max(header.size(), get_header_size(message.kind) + message.text.size()));

  TcpMessage encoded{split_into_slices(header, slice_size)};
  for (const Slices& part : body.parts) {
    if (body.layer_count > 1 && &part != body.parts.data())
      encoded.layer_starts.push_back(encoded.slices.size());
    encoded.slices.insert(encoded.slices.end(), part.begin(), part.end());
  }
  encoded.slices.insert(encoded.slices.end(), body.manifest.begin(), body.manifest.end());
  // A rendition counts as the layer that it replaces.
  if (body.layer_count > 1) encoded.layer_starts.resize(body.layer_count - 1);
  return encoded;
}

Message decode_message(const Slices& slices) {
  ByteReader reader(slices.at(0));
  Message message{.kind = reader.read_integer<MessageKind>()};
  MessageBody& body = message.body;
  const auto layer_byte = reader.read_integer<std::uint8_t>();
  body.layer_count = layer_byte & ~kPartFlag;
  body.is_part = (layer_byte & kPartFlag) != 0;
  body.parts.resize(reader.read_var_number());
  std::size_t body_count = 0;
  for (Slices& part : body.parts) {
    part.resize(reader.read_var_number());
    body_count += part.size();
  }
  body.manifest.resize(reader.read_var_number());
  const std::size_t text_size = reader.read_var_number();

  auto slice = slices.begin() + 1;
  message.text.assign(reader.get_remaining().begin(), reader.get_remaining().end());
  for (const auto body_start = slices.end() - std::ptrdiff_t(body_count + body.manifest.size());
       slice != body_start; ++slice)
    message.text.append(slice->begin(), slice->end());
  message.text.resize(text_size);
  for (Slices& part : body.parts)
    for (Buffer& buffer : part) buffer = *slice++;
  for (Buffer& buffer : body.manifest) buffer = *slice++;
  return message;
}

}  // namespace ridgecast::testbed
