#include "testbed/emulated_node/lag_histogram.hpp"

#include <cmath>
#include <numeric>

namespace ridgecast::testbed {
namespace {

constexpr double kBucketsPerDoubling = 16;
constexpr double kScaleSeconds = 1e-3;

}  // namespace

void LagHistogram::add_sample(Duration lag) {
  const auto bucket = static_cast<std::size_t>(
      kBucketsPerDoubling * std::log2(1 + std::max(to_seconds(lag), 0.0) / kScaleSeconds));
  if (bucket >= counts_.size()) counts_.resize(bucket + 1);
  ++counts_[bucket];
}

Duration LagHistogram::get_percentile(unsigned percent) const {
  const std::uint64_t total = std::reduce(counts_.begin(), counts_.end());
  std::size_t bucket_count = 0;
  for (std::uint64_t sum = 0; sum * 100 < total * percent;) sum += counts_[bucket_count++];
  return from_seconds(kScaleSeconds *
                      (std::exp2(static_cast<double>(bucket_count) / kBucketsPerDoubling) - 1));
}

Bytes LagHistogram::encode_counts() const {
  Bytes encoded;
  for (const std::uint64_t count : counts_) ByteWriter(encoded).write_var_number(count);
  return encoded;
}

void LagHistogram::add_counts(ByteSpan encoded) {
  ByteReader reader(encoded);
  for (std::size_t bucket = 0; reader.has_more(); ++bucket) {
    if (bucket == counts_.size()) counts_.push_back(0);
    counts_[bucket] += reader.read_var_number();
  }
}

}  // namespace ridgecast::testbed
