#include "testbed/workload/payload_digest_cache.hpp"

#include <mutex>

#include "base/checksum.hpp"
#include "media/format/thinned_base.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::size_t kMaxSlicedBytes = 64 << 20;

Digest hash_digests(const std::vector<Buffer>& buffers, ByteSpan suffix = {}) {
  Bytes digests;
  digests.reserve(buffers.size() * sizeof(Digest));
  for (const Buffer& buffer : buffers) ByteWriter(digests).write_bytes(buffer.get_digest());
  return compute_sha256(digests, suffix);
}

Digest compute_layer_key(const Segment& segment, unsigned layer, bool is_thinned = false) {
  Bytes suffix;
  ByteWriter writer(suffix);
  writer.write_integer(layer);
  writer.write_integer<std::uint8_t>(is_thinned ? 1 : 0);
  writer.write_bytes(segment.manifest->packet.get_digest());
  return hash_digests(segment.layers[layer], suffix);
}

}  // namespace

std::uint64_t compute_payload_digest(ByteSpan payload) {
  return truncate_digest(compute_sha256(payload));
}

LayerDigests PayloadDigestCache::compute_digests(const Segment& segment) {
  LayerDigests digests(segment.layers.size());
  for (unsigned layer = 0; layer < digests.size(); ++layer) {
    if (segment.layers[layer].empty()) continue;
    digests[layer] = memoize_digest(compute_layer_key(segment, layer),
                                    [&] { return assemble_layer(segment, layer); });
  }
  return digests;
}

std::uint64_t PayloadDigestCache::compute_digest(const Slices& payload) {
  return memoize_digest(hash_digests(payload), [&] { return join_slices(payload); });
}

Slices PayloadDigestCache::slice_layer(const Segment& segment, unsigned layer, bool is_thinned,
                                       std::size_t slice_size) {
  const Digest key = compute_layer_key(segment, layer, is_thinned);
  const std::unique_lock lock(mutex_);
  for (; sliced_bytes_ > kMaxSlicedBytes; sliced_keys_.pop_front())
    sliced_bytes_ -= count_bytes(sliced_layers_.extract(sliced_keys_.front()).mapped());
  const auto [entry, is_new] = sliced_layers_.try_emplace(key);
  if (is_new) {
    entry->second = split_into_slices(
        is_thinned ? media::extract_thinned_base(segment).value() : assemble_layer(segment, layer),
        slice_size);
    sliced_keys_.push_back(key);
    sliced_bytes_ += count_bytes(entry->second);
  }
  return entry->second;
}

std::uint64_t PayloadDigestCache::memoize_digest(const Digest& key,
                                                 const std::function<Bytes()>& build_payload) {
  {
    const std::shared_lock lock(mutex_);
    const auto found = payload_digests_.find(key);
    if (found != payload_digests_.end()) return found->second;
  }
  const std::uint64_t digest = compute_payload_digest(build_payload());
  const std::unique_lock lock(mutex_);
  payload_digests_.emplace(key, digest);
  return digest;
}

}  // namespace ridgecast::testbed
