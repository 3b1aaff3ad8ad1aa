#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>

#include "base/checksum.hpp"

namespace ridgecast::directory {

/// Identifies a record: the first 8 bytes of the SHA-256 of its packet.
using Fingerprint = std::uint64_t;

inline Fingerprint get_fingerprint(const Buffer& packet) {
  return truncate_digest(packet.get_digest());
}

/// A node of the hash tree: the fingerprints from `first` to `last`, inclusive.
struct FingerprintRange {
  static constexpr std::size_t kChildCount = 128;

  Fingerprint first = 0;
  Fingerprint last = ~Fingerprint{0};

  FingerprintRange get_child(std::size_t index) const {
    const std::uint64_t width = (last - first) / kChildCount + 1;
    return {first + index * width, first + index * width + (width - 1)};
  }

  bool operator==(const FingerprintRange&) const = default;
};

/// The fingerprints of the records that a node replicates.
class FingerprintSet {
 public:
  void insert(Fingerprint fingerprint);
  void erase(Fingerprint fingerprint);
  bool contains(Fingerprint fingerprint) const;

  std::span<const Fingerprint> list_range(FingerprintRange range) const;
  std::uint64_t hash_range(FingerprintRange range) const;
  std::uint64_t get_root_hash() const;

  /// Identifies the set as get_root_hash() does, but takes constant time after a change.
  std::uint64_t get_sum() const { return sum_; }
  /// Returns true if the set had `sum` recently and has only grown since.
  bool has_had_sum(std::uint64_t sum) const;

 private:
  static constexpr std::size_t kMaxEarlierSumCount = 1024;

  std::uint64_t sum_ = 0;
  boost::circular_buffer_space_optimized<std::uint64_t> earlier_sums_{kMaxEarlierSumCount};
  std::vector<Fingerprint> sorted_;
  mutable std::optional<std::uint64_t> root_hash_;
};

}  // namespace ridgecast::directory
