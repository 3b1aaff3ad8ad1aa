#pragma once

#include "content/stream.hpp"
#include "link/link_device.hpp"

namespace ridgecast {

/// Limits the viewers that each phone's requests stand for. The count sets prices and the whole
/// cell's feedback rate, so one phone must not be able to inflate it.
class ViewerQuota {
 public:
  /// Returns how many of `claimed_count` viewers to count.
  std::uint16_t admit_viewers(LinkAddress phone, std::uint16_t claimed_count, TimePoint now) {
    spent_until_.resize(kBucketCount);
    Duration& spent_until = spent_until_[static_cast<std::size_t>(phone) % kBucketCount];
    spent_until = std::max(spent_until, now.time_since_epoch());
    const std::int64_t count = std::min<std::int64_t>(
        claimed_count,
        (now.time_since_epoch() + kMaxCredit * kCreditInterval - spent_until) / kCreditInterval);
    spent_until += count * kCreditInterval;
    return static_cast<std::uint16_t>(count);
  }

 private:
  /// An honest phone averages one viewer in each segment duration, and claims 16 in a census.
  static constexpr Duration kCreditInterval = kSegmentDuration / 3;
  static constexpr std::int64_t kMaxCredit = 32;
  static constexpr std::size_t kBucketCount = 4093;

  /// Indexed by a hash of the phone's address, so that the table does not grow with the crowd.
  std::vector<Duration> spent_until_;
};

}  // namespace ridgecast
