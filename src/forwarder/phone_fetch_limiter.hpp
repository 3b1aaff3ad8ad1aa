#pragma once

#include "base/token_bucket.hpp"
#include "forwarder/pending_entry.hpp"
#include "forwarder/transport_tuning.hpp"
#include "link/site_limits.hpp"

namespace ridgecast {

/// Limits the rate at which one phone makes its pole fetch segments that no other requester needs.
/// Base layers are not paced on the backbone, so they would displace all viewers' other layers.
class PhoneFetchLimiter {
 public:
  /// Returns false if every waiter of `entry` is a phone with no token. Otherwise it may take one.
  bool try_admit_entry(const PendingEntry& entry, TimePoint now);

 private:
  /// They are separate, so that a phone's download does not delay its playback.
  TokenBucketTable playback_quotas_{kMaxPhoneCount, kTransportTuning.phone_fetch_limit};
  TokenBucketTable transfer_quotas_{kMaxPhoneCount, kTransportTuning.phone_fetch_limit};
};

}  // namespace ridgecast
