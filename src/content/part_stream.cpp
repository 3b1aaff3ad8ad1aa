#include "content/part_stream.hpp"

#include <fmt/format.h>

#include "content/naming.hpp"

namespace ridgecast {
namespace {

std::string_view get_part_keyword(unsigned part_count) {
  return part_count == 2 ? "parts2" : "parts4";
}

/// Returns the stream under whose name the parts of `feed` are signed. It has no record of its own:
/// that of `feed` authorises its publisher.
Stream derive_part_stream(const Stream& feed, unsigned part_count) {
  Stream stream;
  stream.name = feed.name;
  stream.name.append_text(get_part_keyword(part_count), ndn::component_type::kKeyword);
  stream.id = compute_stream_id(stream.name, feed.version);
  stream.versioned_name = make_versioned_name(stream.name, feed.version);
  stream.publisher = feed.publisher;
  return stream;
}

SegmentNumber get_sequence_number(PartId part) { return part.segment * part.count + part.index; }

ManifestPtr assign_part_key(Manifest manifest, const Stream& feed, PartId part) {
  manifest.key = {feed.id, part.encode_number()};
  return std::make_shared<const Manifest>(std::move(manifest));
}

}  // namespace

Result<Segment> package_part(const Stream& feed, PartId part, std::span<const Bytes> payloads,
                             const Identity& publisher, std::size_t packet_size) {
  Result<Segment> segment =
      package_segment(derive_part_stream(feed, part.count), get_sequence_number(part), payloads,
                      publisher, packet_size);
  if (segment) segment->manifest = assign_part_key(*segment->manifest, feed, part);
  return segment;
}

Result<ManifestPtr> verify_part_manifest(const Stream& feed, PartId part, const Buffer& packet) {
  Result<ManifestPtr> manifest = verify_manifest(derive_part_stream(feed, part.count), packet);
  if (!manifest) return manifest;
  if ((*manifest)->key.segment != get_sequence_number(part)) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("the manifest is not that of part {} of segment {} of {}",
                                  part.index, part.segment, feed.name.to_uri()));
  }
  return assign_part_key(**manifest, feed, part);
}

bool is_part_keyword(std::string_view keyword) {
  return keyword == get_part_keyword(2) || keyword == get_part_keyword(4);
}

}  // namespace ridgecast
