#pragma once

#include <deque>
#include <map>
#include <shared_mutex>

#include "content/segment.hpp"
#include "testbed/history/event.hpp"
#include "testbed/tcp/tcp_header.hpp"

namespace ridgecast::testbed {

std::uint64_t compute_payload_digest(ByteSpan payload);

/// Memoises a layer's payload and its digest by the digests of its packets, so that the nodes of
/// one process reassemble and hash equal bytes once. Thread-safe.
class PayloadDigestCache {
 public:
  LayerDigests compute_digests(const Segment& segment);
  std::uint64_t compute_digest(const Slices& payload);
  /// `slice_size` is the same in every call. With `is_thinned`, `layer` is 0.
  Slices slice_layer(const Segment& segment, unsigned layer, bool is_thinned,
                     std::size_t slice_size);

 private:
  std::uint64_t memoize_digest(const Digest& key, const std::function<Bytes()>& build_payload);

  std::shared_mutex mutex_;
  std::map<Digest, std::uint64_t> payload_digests_;
  std::map<Digest, Slices> sliced_layers_;
  std::deque<Digest> sliced_keys_;  ///< Oldest first.
  std::size_t sliced_bytes_ = 0;
};

}  // namespace ridgecast::testbed
