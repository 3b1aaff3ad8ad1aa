#include "forwarder/layer_value.hpp"

#include <cmath>
#include <numeric>

namespace ridgecast {
namespace {

constexpr double kKilobitsPerFrame = 1330 * 8e-3;
/// At 1, each doubling of a viewer's rate would be worth the same. More favours the lower layers.
constexpr double kChargeExponent = 1.35;
constexpr double kReferenceKbps = 1500;

/// A viewer of a stream with less than this share of a pole's audience bids more than 1, so that
/// popular streams do not keep the others at the base layer.
constexpr double kTypicalAudienceShare = 0.25;
constexpr double kFairnessExponent = 0.4;
/// A clip's viewers are at different segments, but later ones find each segment in the cache.
constexpr double kMaxClipReuseFactor = 3;

}  // namespace

double compute_frame_rate(const Stream& stream, unsigned layer_count) {
  const auto rates = std::span(stream.layer_kbps)
                         .first(std::min<std::size_t>(layer_count, stream.layer_kbps.size()));
  return std::accumulate(rates.begin(), rates.end(), 1.0) / kKilobitsPerFrame;
}

double compute_charged_frame_rate(const Stream& stream, unsigned layer_count) {
  const double reference_rate = kReferenceKbps / kKilobitsPerFrame;
  return reference_rate *
         std::pow(compute_frame_rate(stream, layer_count) / reference_rate, kChargeExponent);
}

double compute_viewer_bid(const Stream& stream, double viewer_count, double total_viewer_count) {
  if (!stream.is_running_feed()) return std::min(viewer_count, kMaxClipReuseFactor);
  const double typical_count = std::max(total_viewer_count * kTypicalAudienceShare, 1.0);
  return std::pow(typical_count / std::max(viewer_count, 1.0), kFairnessExponent);
}

}  // namespace ridgecast
