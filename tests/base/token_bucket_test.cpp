#include "base/token_bucket.hpp"

#include <gtest/gtest.h>

namespace ridgecast {
namespace {

TEST(TokenBucketTest, AdmitsNothingUntilAnOverdraftIsRepaid) {
  TokenBucket bucket(1s, 4);
  bucket.consume_tokens(6.5, TimePoint{0s});
  EXPECT_DOUBLE_EQ(bucket.get_token_count(TimePoint{0s}), -2.5);
  EXPECT_FALSE(bucket.try_consume(TimePoint{3s}));
  EXPECT_TRUE(bucket.try_consume(TimePoint{4s}));
  EXPECT_DOUBLE_EQ(bucket.get_token_count(TimePoint{60s}), 4);
}

TEST(TokenBucketTableTest, OnlyCollidingHashesShareABucket) {
  TokenBucketTable table(7, {1s, 1});
  EXPECT_TRUE(table.get_bucket(1).try_consume({}));
  EXPECT_TRUE(table.get_bucket(2).try_consume({}));
  EXPECT_FALSE(table.get_bucket(8).try_consume({}));
}

}  // namespace
}  // namespace ridgecast
