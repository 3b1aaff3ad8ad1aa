#include "interest/packet_name_parser.hpp"

#include <gtest/gtest.h>

#include "content/sample_site.hpp"

namespace ridgecast::interest {
namespace {

TEST(PacketNameParserTest, AgreesWithAFullParseAfterAnyPreviousName) {
  std::vector<ndn::Name> names;
  for (const char* suffix :
       {"v=1/seq=0", "v=1/seq=1", "v=1/seq=1/0/seg=0", "v=1/seq=1/0/seg=255", "v=2/seq=1/0/seg=3",
        "v=1/seq=1/1/seg=3", "v=1/seq=1/0/seg=256", "v=1/seq=1/0/seg=300", "v=1/seq=1/0/seg=600",
        "v=1/seq=1/0/32=index/seg=0", "v=1/seq=1/0/32=index/seg=1", "v=1/seq=1/0/a"}) {
    names.push_back(parse_name(std::string("/site/goal/") + suffix));
  }
  for (const std::uint8_t last_byte : {0, 7}) {
    Digest digest{};
    digest.back() = last_byte;
    names.push_back(
        ndn::Name(names[2]).append_component({ndn::component_type::kImplicitDigest, digest}));
  }
  PacketNameParser parser;
  for (const ndn::Name& previous : names) {
    for (const ndn::Name& name : names) {
      parser.parse_name(previous);
      EXPECT_EQ(parser.parse_name(name), parse_packet_name(name)) << name.to_uri();
    }
  }
}

}  // namespace
}  // namespace ridgecast::interest
