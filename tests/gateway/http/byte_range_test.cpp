#include "gateway/http/byte_range.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace ridgecast::http {
namespace {

/// Returns the status, the value of the last header and the body.
std::string request_range(std::string_view range, std::string_view if_range = "") {
  Response response{.body = create_body("abcde"), .headers = {{"ETag", "\"2\""}}};
  const ByteSpan body = select_byte_range(response, range, if_range);
  return fmt::format("{} {} {}", response.status, response.headers.back().second,
                     to_string_view(body));
}

TEST(ByteRangeTest, SelectsOneRange) {
  EXPECT_EQ(request_range("bytes=1-2"), "206 bytes 1-2/5 bc");
  EXPECT_EQ(request_range("bytes=3-"), "206 bytes 3-4/5 de");
  EXPECT_EQ(request_range("bytes=3-99", "\"2\""), "206 bytes 3-4/5 de");
  EXPECT_EQ(request_range("bytes=-1"), "206 bytes 4-4/5 e");
  EXPECT_EQ(request_range("bytes=-9"), "206 bytes 0-4/5 abcde");
  EXPECT_EQ(request_range("bytes=5-"), "416 bytes */5 ");
  EXPECT_EQ(request_range("bytes=-0"), "416 bytes */5 ");
}

TEST(ByteRangeTest, SendsTheWholeBodyOtherwise) {
  for (const char* range : {"", "bytes=-", "bytes=2-1", "bytes=0-1,3-4", "bytes=x-", "rows=0-1"}) {
    EXPECT_EQ(request_range(range), "200 bytes abcde") << range;
  }
  EXPECT_EQ(request_range("bytes=1-2", "\"1\""), "200 bytes abcde");
}

}  // namespace
}  // namespace ridgecast::http
