#include "testbed/cdn/rendition_cache.hpp"

#include <gtest/gtest.h>

namespace ridgecast::testbed {
namespace {

TEST(RenditionCacheTest, EvictsTheLeastRecentlyUsedRendition) {
  RenditionCache cache(250);
  const auto rendition = std::make_shared<Rendition>(Rendition{.payload = {Buffer(Bytes(100))}});
  cache.insert_rendition({.rendition = 1}, rendition);
  cache.insert_rendition({.rendition = 2}, rendition);
  EXPECT_EQ(cache.find_rendition({.rendition = 1}), rendition);
  cache.insert_rendition({.rendition = 3}, rendition);
  EXPECT_EQ(cache.find_rendition({.rendition = 1}), rendition);
  EXPECT_EQ(cache.find_rendition({.rendition = 2}), nullptr);
  EXPECT_EQ(cache.find_rendition({.rendition = 3}), rendition);
}

}  // namespace
}  // namespace ridgecast::testbed
