#pragma once

#include "base/time.hpp"
#include "base/wire.hpp"

namespace ridgecast::testbed {

/// How far behind real time events were handled, in buckets that are about 4% wide.
class LagHistogram {
 public:
  void add_sample(Duration lag);
  /// Returns the upper bound of the bucket that holds the percentile `percent`.
  Duration get_percentile(unsigned percent) const;
  Duration get_p99() const { return get_percentile(99); }

  Bytes encode_counts() const;
  /// Adds the samples of another histogram's encode_counts().
  void add_counts(ByteSpan encoded);

 private:
  std::vector<std::uint64_t> counts_;
};

}  // namespace ridgecast::testbed
