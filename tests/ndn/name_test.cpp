#include "ndn/name.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "support/test_seed.hpp"

namespace ridgecast::ndn {
namespace {

Name parse_name(std::string_view uri) { return Name::parse_uri(uri).value(); }

TEST(NameTest, EncodesTheNamingConventions) {
  EXPECT_THAT(parse_name("/a/v=256/seq=1/seg=0/32=b").get_value(),
              testing::Truly([](ByteSpan value) {
                return std::ranges::equal(
                    value, Bytes{8, 1, 'a', 54, 2, 1, 0, 58, 1, 1, 50, 1, 0, 32, 1, 'b'});
              }));
}

TEST(NameTest, AcceptsUnescapedText) {
  EXPECT_EQ(parse_name("/Café goal").to_uri(), "/Caf%C3%A9%20goal");
  EXPECT_EQ(parse_name("/100%/a=b").to_uri(), "/100%25/a%3Db");
  EXPECT_EQ(parse_name("ndn:/a//b/"), parse_name("/a/b"));
  EXPECT_EQ(parse_name("/").size(), 0);
}

TEST(NameTest, RejectsInvalidUris) {
  for (const char* uri :
       {"", "a/b", "/a/..", "/v=x", "/seg=-1", "/0=a", "/1=a", "/sha256digest=00"}) {
    EXPECT_THAT(Name::parse_uri(uri).error().message, testing::HasSubstr(uri));
  }
}

TEST(NameTest, RandomNamesRoundTripThroughUriAndWire) {
  SeededRandom random(get_test_seed());
  constexpr std::array<std::uint16_t, 7> kTypes{8, 8, 32, 50, 54, 58, 65535};
  for (int trial = 0; trial < 5000; ++trial) {
    Name name;
    for (std::size_t count = random.draw_index(5); count > 0; --count) {
      Bytes value(random.draw_index(9));
      for (std::uint8_t& byte : value)
        byte = random.draw_index(2) == 0 ? ".=%/\0"[random.draw_index(5)] : random.draw_bits();
      name.append_component({kTypes[random.draw_index(kTypes.size())], value});
    }
    EXPECT_EQ(parse_name(name.to_uri()), name);
    EXPECT_EQ(Name::decode_value(name.get_value()), name);
  }
}

TEST(NameTest, SortsByTypeThenLengthThenValue) {
  const std::vector names{parse_name("/"),        parse_name("/z"),
                          parse_name("/z/a"),     parse_name("/%FF"),
                          parse_name("/aa"),      parse_name("/" + std::string(300, 'a')),
                          parse_name("/seg=255"), parse_name("/seg=256")};
  EXPECT_TRUE(std::ranges::is_sorted(names));
}

TEST(NameTest, PrefixesEndAtComponentBoundaries) {
  EXPECT_TRUE(parse_name("/a").is_prefix_of(parse_name("/a/b")));
  EXPECT_FALSE(parse_name("/a").is_prefix_of(parse_name("/ab")));
  EXPECT_EQ(parse_name("/a/b/c").get_prefix(2), parse_name("/a/b"));
  EXPECT_EQ(parse_name("/a").get_component(1).type, 0);
}

TEST(NameTest, RejectsMalformedComponents) {
  EXPECT_FALSE(Name::decode_value(Bytes{8, 2, 'a'}));
  EXPECT_FALSE(Name::decode_value(Bytes{8, 253, 0, 1, 'a'}));
  EXPECT_FALSE(Name::decode_value(Bytes{0, 0}));
  Name name;
  while (name.size() <= kMaxComponentCount) name.append_text("");
  EXPECT_FALSE(Name::decode_value(name.get_value()));
  EXPECT_FALSE(Name::parse_uri(name.to_uri()));
}

}  // namespace
}  // namespace ridgecast::ndn
