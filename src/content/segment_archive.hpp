#pragma once

#include "content/segment.hpp"

namespace ridgecast {

/// Read access to the segments on a node's disk. Loads return verified data only.
class SegmentArchive {
 public:
  virtual ~SegmentArchive() = default;
  /// Returns how many layers of `key`, from the base up, are stored. It does not read the disk.
  virtual unsigned get_layer_count(SegmentKey key) const = 0;
  virtual std::optional<SegmentNumber> find_last_segment(StreamId stream) const = 0;
  /// Prepares loads of the manifest and the lowest `layer_count` layers; see
  /// Storage::prefetch_values(). Returns null if they need not wait for the disk.
  [[nodiscard]] virtual OperationHandle prefetch_segment(SegmentKey key, unsigned layer_count,
                                                         const std::function<void()>& on_ready) = 0;
  /// Returns null if the manifest is absent or corrupt.
  virtual ManifestPtr load_manifest(const Stream& stream, SegmentNumber number) = 0;
  virtual std::optional<LayerPackets> load_layer(const Manifest& manifest, unsigned layer) = 0;
};

}  // namespace ridgecast
