#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "cache/cache_policy.hpp"

namespace ridgecast {

/// The cache: verified packets within a byte budget. A segment that is pinned, because a request
/// for it is pending, is evicted from last, and keeps its manifest. Pinned segments may exceed a
/// budget that is too small for them, up to kMaxTransitBytes in all.
class ContentStore {
 public:
  enum class Verdict : std::uint8_t { stored, duplicate, needs_index, corrupt };

  static constexpr std::size_t kMaxTransitBytes = std::size_t{6} << 20;

  explicit ContentStore(std::size_t max_bytes, CachePolicy policy = rank_by_benefit);

  /// Returns null if the manifest is not cached. The pointer of an unpinned segment is valid until
  /// the next call of evict_to_budget(), erase_stream() or erase_all().
  CachedSegment* find_segment(SegmentKey key) const;
  /// See CachedSegment::find_packet(). The first chunk of a segment counts as a request for it.
  Buffer read_packet(const PacketName& name);
  /// Returns the keys of the cached segments of `stream`, ascending.
  std::vector<SegmentKey> list_segments(StreamId stream) const;
  std::set<StreamId> list_streams() const;
  /// Returns the existing segment, if there is one.
  CachedSegment& insert_manifest(const Stream& stream, ManifestPtr manifest);
  /// Stores `bytes` as packet `packet` of `block`, if its digest is the expected one.
  Verdict insert_packet(CachedSegment& segment, unsigned block, unsigned packet,
                        const Buffer& bytes);
  void insert_layer(CachedSegment& segment, unsigned layer, const LayerPackets& packets);
  void evict_to_budget();

  /// Counts a request for `segment`, and keeps it until the matching unpin_segment().
  void pin_segment(const CachedSegment& segment);
  void unpin_segment(const CachedSegment& segment);

  /// These functions keep pinned segments.
  void erase_segment(SegmentKey key);
  void erase_stream(StreamId stream);
  void erase_all();
  std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct Position {
    bool is_pinned = false;
    /// The segment is not pinned, and holds no enhancement layer.
    bool is_base = false;
    double rank = 0;
    SegmentKey key;
    auto operator<=>(const Position&) const = default;
  };
  struct Entry {
    std::unique_ptr<CachedSegment> segment;
    CacheUsage usage;
    Position position;
  };

  Entry& get_entry(const CachedSegment& segment) {
    return entries_.at(segment.get_manifest()->key);
  }
  /// Adds `segment` to the byte counts, or with `sign` -1 subtracts it.
  void count_bytes(const CachedSegment& segment, int sign);
  /// Returns the segment whose top layer goes next. `eviction_order_` must not be empty.
  Position select_victim() const;
  void update_position(Entry& entry);
  void erase_entry(SegmentKey key);
  void erase_unpinned(std::optional<StreamId> stream);

  std::size_t max_bytes_;
  CachePolicy policy_;
  std::size_t byte_count_ = 0;
  std::size_t unpinned_byte_count_ = 0;
  /// The manifests and base layers.
  std::size_t base_byte_count_ = 0;
  std::uint64_t request_count_ = 0;
  double evicted_rank_ = 0;
  boost::unordered_flat_map<SegmentKey, Entry> entries_;
  std::set<Position> eviction_order_;
  PacketName last_read_name_;
};

}  // namespace ridgecast
