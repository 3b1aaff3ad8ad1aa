#pragma once

#include "cache/cache_policy.hpp"
#include "forwarder/tuning.hpp"

namespace ridgecast {

/// The forwarder's mechanisms. A deployment uses the defaults; the regression tests of the three
/// scale failures turn mechanisms off. journal/mechanism-gains.md has their effects.
struct ForwarderOptions {
  /// Send one coded broadcast in place of many unicast copies, where that costs less airtime.
  bool use_broadcast = true;
  /// A phone omits its request for a segment that its pole is going to broadcast.
  bool use_suppression = true;
  /// A phone keeps the recent broadcasts of streams that it has not requested.
  bool use_overhearing = true;
  /// A pole captures the live segments that its neighbours send to each other.
  bool use_capture = true;
  /// A pole's request for a live segment stands for the next few segments too.
  bool use_standing_requests = true;
  /// Apply the airtime controller's ceilings and pauses.
  bool use_admission = true;
  /// Get segments from neighbouring poles' caches and from phones; see journal/nearby-copies.md.
  bool use_nearby_copies = true;
  CachePolicy cache_policy = rank_by_benefit;
  Tuning tuning;
};

}  // namespace ridgecast
