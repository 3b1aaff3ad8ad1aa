#pragma once

#include <algorithm>
#include <vector>

#include "base/time.hpp"

namespace ridgecast {

/// Admits one event for each `interval` on average, and at most `burst_count` at once.
class TokenBucket {
 public:
  constexpr TokenBucket(Duration interval, unsigned burst_count)
      : interval_(interval), capacity_(interval * burst_count) {}

  bool try_consume(TimePoint now) {
    const TimePoint full_at = std::max(full_at_, now) + interval_;
    if (full_at > now + capacity_) return false;
    full_at_ = full_at;
    return true;
  }

  /// Takes the next token, and returns the time from which it may be used.
  TimePoint reserve_token(TimePoint now) {
    full_at_ = std::max(full_at_, now) + interval_;
    return std::max(now, full_at_ - capacity_);
  }

  /// Returns the tokens that are left. The count is negative while the bucket is overdrawn.
  double get_token_count(TimePoint now) const {
    return to_seconds(now + capacity_ - std::max(full_at_, now)) / to_seconds(interval_);
  }

  /// Takes `count` tokens, even if that overdraws the bucket.
  void consume_tokens(double count, TimePoint now) {
    full_at_ = std::max(full_at_, now) + std::chrono::round<Duration>(count * interval_);
  }

 private:
  Duration interval_;
  Duration capacity_;
  TimePoint full_at_ = TimePoint::min();
};

/// A token bucket for each of any number of keys, in constant memory: keys whose hashes collide
/// share a bucket. It allocates nothing before its first use.
class TokenBucketTable {
 public:
  TokenBucketTable(std::size_t bucket_count, TokenBucket initial_bucket)
      : bucket_count_(bucket_count), initial_bucket_(initial_bucket) {}

  TokenBucket& get_bucket(std::size_t hash) {
    buckets_.resize(bucket_count_, initial_bucket_);
    return buckets_[hash % bucket_count_];
  }

 private:
  std::size_t bucket_count_;
  TokenBucket initial_bucket_;
  std::vector<TokenBucket> buckets_;
};

}  // namespace ridgecast
