#include "testbed/crowd/segment_parser.hpp"

#include <gtest/gtest.h>

#include "media/format/fragmented_mp4.hpp"
#include "media/format/sample_frames.hpp"
#include "media/format/signed_mp4.hpp"

namespace ridgecast::testbed {
namespace {

Bytes build_gateway_file() {
  Bytes file = media::build_media_segment(media::build_payloads(), 7).value();
  media::append_signed_packets(file, to_bytes("manifest"));
  return file;
}

std::vector<Bytes> list_payloads(const MessageBody& body) {
  std::vector<Bytes> payloads;
  payloads.reserve(body.parts.size());
  for (const Slices& part : body.parts) payloads.push_back(join_slices(part));
  return payloads;
}

TEST(SegmentParser, RecoversThePublishedPayloadsAndTheFile) {
  const MessageBody body = SegmentParser().parse_segment(build_gateway_file(), 7);
  EXPECT_EQ(body.layer_count, 2);
  EXPECT_EQ(list_payloads(body), media::build_payloads());
  EXPECT_EQ(body.build_file(), build_gateway_file());
}

TEST(SegmentParser, DoesNotTakeAnAlteredFileForOneThatItHasParsed) {
  SegmentParser parser;
  Bytes file = build_gateway_file();
  parser.parse_segment(file, 7);
  constexpr std::size_t kFreeBoxSize = 16;
  file[file.size() - kFreeBoxSize - 1] ^= 1;
  EXPECT_NE(list_payloads(parser.parse_segment(file, 7)), media::build_payloads());
}

}  // namespace
}  // namespace ridgecast::testbed
