#include "content/part_stream.hpp"

#include "content/naming.hpp"

namespace ridgecast {
namespace {

std::string_view get_part_keyword(unsigned part_count) {
  return part_count == 2 ? "parts2" : "parts4";
}

}  // namespace

StreamPtr derive_part_stream(const Stream& feed, unsigned part_count) {
  auto stream = std::make_shared<Stream>(feed);
  stream->name.append_text(get_part_keyword(part_count), ndn::component_type::kKeyword);
  stream->id = compute_stream_id(stream->name, feed.version);
  stream->versioned_name = make_versioned_name(stream->name, feed.version);
  stream->next_segment = get_part_number(feed.next_segment, 0, part_count);
  if (feed.segment_count)
    stream->segment_count = get_part_number(*feed.segment_count, 0, part_count);
  return stream;
}

bool is_part_keyword(std::string_view keyword) {
  return keyword == get_part_keyword(2) || keyword == get_part_keyword(4);
}

}  // namespace ridgecast
