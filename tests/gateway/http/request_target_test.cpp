#include "gateway/http/request_target.hpp"

#include <gtest/gtest.h>

namespace ridgecast::http {
namespace {

TEST(RequestTargetTest, KeepsTheCharactersThatBrowsersLeaveUnescaped) {
  const RequestTarget target =
      parse_request_target("/a|b%20%zz?tags[]={x}&off=10%&t=%C3%A9#top").value();
  EXPECT_EQ(target.path, "/a%7Cb%20%25zz");
  EXPECT_EQ(target.query, (Query{{"tags[]", "{x}"}, {"off", "10%"}, {"t", "é"}}));
}

TEST(RequestTargetTest, DecodesOnlyUnreservedCharactersInThePath) {
  EXPECT_EQ(parse_request_target("/%61pi/%7e%2F%3D%2561%").value().path, "/api/~%2F%3D%2561%25");
}

TEST(RequestTargetTest, TakesTheHostFromTheAbsoluteForm) {
  const RequestTarget target = parse_request_target("http://[::1]:80?a=b").value();
  EXPECT_EQ(target.host, "[::1]:80");
  EXPECT_EQ(target.path, "/");
  EXPECT_EQ(target.query, (Query{{"a", "b"}}));
}

TEST(RequestTargetTest, AcceptsTheAsteriskFormAndEmptySegments) {
  EXPECT_EQ(parse_request_target("*").value().path, "*");
  EXPECT_EQ(parse_request_target("//a//?").value().path, "//a//");
  EXPECT_FALSE(parse_request_target("index.html"));
}

}  // namespace
}  // namespace ridgecast::http
