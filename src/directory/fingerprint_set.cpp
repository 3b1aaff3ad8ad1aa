#include "directory/fingerprint_set.hpp"

namespace ridgecast::directory {

void FingerprintSet::insert(Fingerprint fingerprint) {
  if (contains(fingerprint)) return;
  sorted_.insert(std::ranges::lower_bound(sorted_, fingerprint), fingerprint);
  earlier_sums_.push_back(sum_);
  sum_ += fingerprint;
  root_hash_.reset();
}

void FingerprintSet::erase(Fingerprint fingerprint) {
  if (!contains(fingerprint)) return;
  sorted_.erase(std::ranges::lower_bound(sorted_, fingerprint));
  earlier_sums_.clear();
  sum_ -= fingerprint;
  root_hash_.reset();
}

bool FingerprintSet::contains(Fingerprint fingerprint) const {
  return std::ranges::binary_search(sorted_, fingerprint);
}

std::span<const Fingerprint> FingerprintSet::list_range(FingerprintRange range) const {
  const auto begin = std::ranges::lower_bound(sorted_, range.first);
  return {begin, std::upper_bound(begin, sorted_.end(), range.last)};
}

std::uint64_t FingerprintSet::hash_range(FingerprintRange range) const {
  Bytes encoded;
  ByteWriter writer(encoded);
  for (const Fingerprint fingerprint : list_range(range)) writer.write_integer(fingerprint);
  return truncate_digest(compute_sha256(encoded));
}

std::uint64_t FingerprintSet::get_root_hash() const {
  if (!root_hash_) root_hash_ = hash_range({});
  return *root_hash_;
}

bool FingerprintSet::has_had_sum(std::uint64_t sum) const {
  return sum == sum_ ||
         std::find(earlier_sums_.begin(), earlier_sums_.end(), sum) != earlier_sums_.end();
}

}  // namespace ridgecast::directory
