#pragma once

#include <list>
#include <map>
#include <memory>

#include "base/identifiers.hpp"
#include "base/time.hpp"
#include "testbed/tcp/tcp_header.hpp"

namespace ridgecast::testbed {

struct RenditionKey {
  SegmentKey segment;
  std::uint8_t rendition = 1;  ///< From 1 up.

  auto operator<=>(const RenditionKey&) const = default;
};

/// One segment in one rendition.
struct Rendition {
  /// Lower than that of its key if the origin could not supply that one.
  std::uint8_t rendition = 1;
  Slices payload;
  /// On the local clock.
  TimePoint published_at;
};
using RenditionPtr = std::shared_ptr<const Rendition>;

/// Evicts the least recently used.
class RenditionCache {
 public:
  explicit RenditionCache(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  /// Returns null on a miss.
  RenditionPtr find_rendition(RenditionKey key);
  void insert_rendition(RenditionKey key, RenditionPtr rendition);

 private:
  using Entries = std::list<std::pair<RenditionKey, RenditionPtr>>;

  std::size_t max_bytes_;
  std::size_t used_bytes_ = 0;
  Entries entries_;  ///< Least recently used first.
  std::map<RenditionKey, Entries::iterator> index_;
};

}  // namespace ridgecast::testbed
