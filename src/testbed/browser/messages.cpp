#include "testbed/browser/messages.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kRequestHeaderSize = 450;
constexpr std::size_t kResponseHeaderSize = 200;

}  // namespace

Buffer encode_http_query(const HttpQuery& query, std::size_t slice_size) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_var_number(query.name.size());
  writer.write_bytes(query.name);
  writer.write_integer(query.key.stream);
  writer.write_integer(query.key.segment);
  writer.write_integer(query.layer_count);
  writer.write_var_number(query.enhancement_timeout.count());
  writer.write_var_number(query.buffered_time.count());
  writer.write_var_number(query.stalled_time.count());
  writer.write_integer(query.file_size);
  bytes.resize(std::max(bytes.size(), std::min(kRequestHeaderSize, slice_size)));
  return Buffer(bytes);
}

HttpQuery decode_http_query(const Buffer& request) {
  ByteReader reader(request);
  const ByteSpan name = reader.read_bytes(reader.read_var_number());
  return {Bytes(name.begin(), name.end()),
          {reader.read_integer<StreamId>(), reader.read_integer<SegmentNumber>()},
          reader.read_integer<std::uint8_t>(),
          Duration(reader.read_var_number()),
          Duration(reader.read_var_number()),
          Duration(reader.read_var_number()),
          reader.read_integer<std::uint32_t>()};
}

TcpResponse encode_http_response(const HttpResponse& response,
                                 std::optional<AccessCategory> category) {
  Bytes header;
  ByteWriter writer(header);
  writer.write_integer(response.error.value_or(ErrorCode{}));
  writer.write_var_number(response.retry_after.count());
  writer.write_integer(response.live_edge);
  writer.write_var_number(response.live_position.count());
  writer.write_var_number(response.age.count());
  writer.write_integer(response.layer_count);
  writer.write_var_number(response.parts.size());
  TcpMessage encoded{Slices(1)};
  for (const Slices& part : response.parts) {
    writer.write_var_number(part.size());
    if (response.layer_count > 1 && &part != response.parts.data())
      encoded.layer_starts.push_back(encoded.slices.size());
    encoded.slices.insert(encoded.slices.end(), part.begin(), part.end());
  }
  encoded.slices.insert(encoded.slices.end(), response.manifest.begin(), response.manifest.end());
  header.resize(kResponseHeaderSize);
  encoded.slices[0] = Buffer(header);
  // A rendition counts as the layer that it replaces.
  if (response.layer_count > 1) encoded.layer_starts.resize(response.layer_count - 1);
  return {std::move(encoded), category};
}

HttpResponse decode_http_response(const Slices& slices) {
  ByteReader reader(slices.at(0));
  const auto error = reader.read_integer<ErrorCode>();
  HttpResponse response{error == ErrorCode{} ? std::nullopt : std::optional(error),
                        Duration(reader.read_var_number()),
                        reader.read_integer<SegmentNumber>(),
                        Duration(reader.read_var_number()),
                        Duration(reader.read_var_number()),
                        reader.read_integer<std::uint8_t>()};
  response.parts.resize(reader.read_var_number());
  std::span remaining = std::span(slices).subspan(1);
  for (Slices& part : response.parts) {
    const std::span taken = remaining.first(reader.read_var_number());
    part.assign(taken.begin(), taken.end());
    remaining = remaining.subspan(taken.size());
  }
  response.manifest.assign(remaining.begin(), remaining.end());
  return response;
}

}  // namespace ridgecast::testbed
