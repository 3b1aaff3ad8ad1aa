#include "testbed/crowd/segment_parser.hpp"

#include "media/format/fragmented_mp4.hpp"
#include "media/format/signed_mp4.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kMaxRecentBytes = 32 << 20;

Bytes rebuild_file(const std::vector<Slices>& parts, const Buffer& manifest, SegmentNumber number) {
  std::vector<Bytes> payloads;
  payloads.reserve(parts.size());
  for (const Slices& part : parts) payloads.push_back(join_slices(part));
  Bytes file = media::build_media_segment(payloads, number).value();
  media::append_signed_packets(file, manifest);
  return file;
}

}  // namespace

MessageBody SegmentParser::parse_segment(ByteSpan file, SegmentNumber number) {
  const auto found = std::ranges::find_if(recent_files_, [&](const ParsedFile& parsed) {
    return std::equal(file.data(), file.data() + file.size(), parsed.file.data(),
                      parsed.file.data() + parsed.file.size());
  });
  if (found != recent_files_.end()) return found->body;

  const std::optional<media::SignedContent> content = media::parse_signed_file(file);
  if (!content || content->payloads.empty()) return {.layer_count = 1, .parts = {{Buffer(file)}}};
  MessageBody body{.layer_count = static_cast<std::uint8_t>(content->payloads.size()),
                   .manifest = {Buffer(content->packets)}};
  for (const Bytes& payload : content->payloads) body.parts.push_back({intern_payload(payload)});
  body.build_file = std::bind_front(rebuild_file, body.parts, body.manifest.front(), number);

  recent_files_.push_front({{file.begin(), file.end()}, body});
  for (recent_bytes_ += file.size(); recent_bytes_ > kMaxRecentBytes; recent_files_.pop_back())
    recent_bytes_ -= recent_files_.back().file.size();
  return body;
}

Buffer SegmentParser::intern_payload(ByteSpan payload) {
  const Buffer buffer(payload);
  return payloads_.try_emplace(buffer.get_digest(), buffer).first->second;
}

MessageBody parse_init_segment(ByteSpan file) {
  const Buffer buffer(file);
  return {.parts = {{buffer}},
          .build_file = [buffer] { return Bytes(buffer.begin(), buffer.end()); }};
}

}  // namespace ridgecast::testbed
