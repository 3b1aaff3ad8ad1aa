#include "cache/cache_policy.hpp"

namespace ridgecast {
namespace {

/// A missed base layer can freeze a player; a missed enhancement layer only softens the picture.
constexpr std::array<double, kMaxLayerCount> kLayerBenefitPerByte{64, 4, 2, 1};
/// A live segment is rarely requested again once its audience has played it.
constexpr double kLiveRequestCount = 0.125;
/// The rest is open to enhancement layers, since a site's old base layers would fill any cache.
constexpr double kProtectedBaseShare = 0.75;

}  // namespace

double rank_by_benefit(const CachedSegment& segment, unsigned layer, const CacheUsage& usage) {
  const double request_count = segment.is_live() ? kLiveRequestCount : usage.request_count;
  return usage.evicted_rank + request_count * kLayerBenefitPerByte[layer];
}

double rank_by_recency(const CachedSegment& /*segment*/, unsigned /*layer*/,
                       const CacheUsage& usage) {
  return static_cast<double>(usage.last_request_index);
}

double get_protected_base_share(CachePolicy policy) {
  return policy == rank_by_benefit ? kProtectedBaseShare : 0;
}

}  // namespace ridgecast
