#pragma once

#include <cstdint>

#include "cache/cached_segment.hpp"

namespace ridgecast {

/// What the store knows about the use of one segment.
struct CacheUsage {
  std::uint32_t request_count = 0;
  /// The position of the segment's last request among all requests.
  std::uint64_t last_request_index = 0;
  /// The highest rank that had been evicted by the time of that request.
  double evicted_rank = 0;
};

/// Ranks the top layer that a cached segment holds. The store evicts the lowest rank first, and
/// always from the top of a segment, so a layer never outlives those below it.
using CachePolicy = double (*)(const CachedSegment& segment, unsigned layer,
                               const CacheUsage& usage);

/// Greedy-dual-size-frequency: requests times benefit per byte, aged by the evicted rank.
double rank_by_benefit(const CachedSegment& segment, unsigned layer, const CacheUsage& usage);
/// Least recently used.
double rank_by_recency(const CachedSegment& segment, unsigned layer, const CacheUsage& usage);

/// Returns the share of the cache within which `policy` evicts no base layer while an enhancement
/// layer could go instead, whatever their ranks.
double get_protected_base_share(CachePolicy policy);

}  // namespace ridgecast
