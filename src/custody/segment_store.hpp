#pragma once

#include <bitset>
#include <deque>
#include <set>

#include "base/environment.hpp"
#include "content/segment_archive.hpp"

namespace ridgecast {

/// The segments on a node's disk. A pinned segment is never erased, and a retained one only when
/// its space is needed. Of the others, the longest unpinned goes first.
class SegmentStore final : public SegmentArchive {
 public:
  /// About 45 minutes of a live feed.
  static constexpr std::uint64_t kMaxUnpinnedBytes = std::uint64_t{1} << 30;

  enum class Loading : std::uint8_t { immediate, deferred };

  /// With Loading::deferred, the store looks empty, and must get no segment, until load_entries().
  SegmentStore(Environment& environment, std::uint64_t capacity_bytes,
               std::uint64_t max_unpinned_bytes = kMaxUnpinnedBytes,
               Loading loading = Loading::immediate);

  /// Reads the index and the keys of the parts, but no video.
  void load_entries();
  bool is_loaded() const { return is_loaded_; }

  unsigned get_layer_count(SegmentKey key) const override;
  std::optional<SegmentNumber> find_last_segment(StreamId stream) const override;
  OperationHandle prefetch_segment(SegmentKey key, unsigned layer_count,
                                   const std::function<void()>& on_ready) override;
  ManifestPtr load_manifest(const Stream& stream, SegmentNumber number) override;
  std::optional<LayerPackets> load_layer(const Manifest& manifest, unsigned layer) override;

  /// Returns the first segment from `key` on whose base layer is stored.
  std::optional<SegmentNumber> find_next_segment(SegmentKey key) const;
  /// Returns the last segment of `stream` that has a part which the disk now fails to read.
  std::optional<SegmentNumber> find_last_unreadable_segment(StreamId stream) const;
  /// Reads the lowest `layer_count` layers of a segment, and returns true if they are intact.
  bool verify_segment(const Stream& stream, SegmentNumber number, unsigned layer_count);
  /// Writes the parts of `segment` that are not yet stored, or fails with storage_failure if they
  /// do not fit. `on_synced` gets the number of layers, from the base up, that are durable.
  Result<> store_segment(const Segment& segment, Callback<unsigned> on_synced);
  /// Pins are counted, and are not persisted. `key` need not be stored yet.
  void pin_segment(SegmentKey key);
  void unpin_segment(SegmentKey key);
  /// As pins, but store_segment() evicts the segment when nothing else makes room: first the one
  /// with the earliest `custody_ended_at`. Of several calls for one segment, the latest time holds.
  void retain_segment(SegmentKey key, TimePoint custody_ended_at);
  /// Replaces the time of a retained segment.
  void set_custody_end(SegmentKey key, TimePoint custody_ended_at);
  void release_segment(SegmentKey key);
  /// Evicts segments with no pin, retained ones last, until `write_bytes` more fit on the disk.
  void free_disk_space(std::uint64_t write_bytes);
  /// Makes the segments that are neither pinned nor retained, and that `should_protect` selects,
  /// the last to be evicted, until they are pinned or discarded.
  void protect_unpinned_segments(const std::function<bool(SegmentKey)>& should_protect);
  /// Makes room on a full disk. Returns false if there is no unpinned segment to evict.
  bool evict_unpinned_segments();
  /// Erases and overwrites the segments of `stream` from `first` up to `end`, each once it is
  /// neither pinned nor retained.
  void discard_stream(StreamId stream, SegmentNumber first = 0, SegmentNumber end = kAnySegment);
  /// Erases and overwrites those of `keys` that are neither pinned nor retained.
  void discard_segments(std::vector<SegmentKey> keys);

  /// `listener` runs when a load finds a part of a segment corrupt or unreadable. The part then
  /// counts as absent: an unreadable one until a repeated read succeeds.
  void set_corruption_listener(std::function<void(SegmentKey)> listener);
  /// `listener` runs when a failed write has evicted segments, before that write is repeated.
  void set_failure_eviction_listener(std::function<void()> listener);

  /// Returns the segments of which any part is stored.
  std::set<SegmentKey> list_segments() const;
  std::vector<StreamId> list_streams() const;
  bool is_pinned(SegmentKey key) const;
  std::uint64_t get_segment_bytes(SegmentKey key) const;
  std::uint64_t get_used_bytes() const { return pinned_bytes_ + retained_.bytes + unpinned_.bytes; }
  std::uint64_t get_pinned_bytes() const { return pinned_bytes_; }

 private:
  /// Part 0 is the manifest, and part n + 1 is layer n.
  static constexpr unsigned kPartCount = kMaxLayerCount + 1;
  /// A size of 0 means that the part is absent.
  using PartSizes = std::array<std::uint32_t, kPartCount>;
  struct Entry {
    PartSizes part_sizes{};
    /// They still take space, but are not served.
    std::bitset<kPartCount> unreadable_parts;
    /// The parts whose latest write has yet to be synced.
    std::bitset<kPartCount> unsynced_parts;
    std::uint32_t pin_count = 0;
    std::uint32_t retain_count = 0;
    bool is_discarded = false;
    bool is_protected = false;
    TimePoint custody_ended_at = TimePoint::min();
    /// Its time in the eviction queue.
    TimePoint queued_at;
  };
  /// Segments with no pin, in the order of eviction.
  struct EvictionQueue {
    std::set<std::pair<TimePoint, SegmentKey>> keys;
    std::uint64_t bytes = 0;
  };

  void load_index();
  /// Reindexes the segments whose entries list other parts than the disk has.
  void reconcile_index();
  void reindex_segment(SegmentKey key);
  /// Omits unreadable parts.
  PartSizes get_part_sizes(SegmentKey key) const;
  /// Applies `modify` to the entry of `key`, and keeps the byte totals and the eviction order.
  void update_entry(SegmentKey key, const std::function<void(Entry&)>& modify);
  void set_part_size(SegmentKey key, unsigned part, std::uint32_t size);
  /// After a failed write it evicts segments and writes again, up to `retry_count` times.
  Result<> write_segment(const Segment& segment, Callback<unsigned> on_synced,
                         unsigned retry_count);
  void write_parts(const Segment& segment, const PartSizes& new_sizes);
  void undo_parts(SegmentKey key, const PartSizes& new_sizes);
  /// As get_layer_count(), but stops at the first part that has yet to be synced.
  unsigned count_durable_layers(SegmentKey key) const;
  /// Returns nothing for a part that is absent, or that cannot be read and is then marked so.
  std::optional<Storage::Value> read_part(SegmentKey key, unsigned part);
  void mark_corrupt(SegmentKey key, unsigned part);
  void prefetch_unreadable_part();
  void retry_unreadable_part();
  void reclaim_space();
  void evict_segments(std::uint64_t required_bytes);
  /// Returns false if `queue` is empty.
  bool evict_after_failure(const EvictionQueue& queue);
  void trim_queue(const EvictionQueue& queue, std::uint64_t max_bytes);
  void erase_segments(std::span<const SegmentKey> keys, bool should_overwrite);
  /// Erases from the disk the parts of `keys` that have no size in `entries_`, until it succeeds.
  void erase_absent_parts(std::set<SegmentKey> keys, bool should_overwrite);

  Environment& environment_;
  std::uint64_t capacity_bytes_;
  std::uint64_t max_unpinned_bytes_;
  bool is_loaded_ = false;
  std::uint64_t pinned_bytes_ = 0;
  EvictionQueue retained_;
  EvictionQueue unpinned_;
  /// Counts the evictions that failed writes have caused.
  std::uint64_t failure_eviction_count_ = 0;
  std::map<SegmentKey, Entry> entries_;
  std::vector<SegmentKey> keys_to_discard_;
  std::function<void(SegmentKey)> corruption_listener_;
  std::function<void()> failure_eviction_listener_;
  Timer eviction_timer_;
  /// Parts by segment and index, in the order in which they are read again.
  std::deque<std::pair<SegmentKey, unsigned>> unreadable_parts_;
  OperationHandle retry_prefetch_;
  Timer retry_timer_;
  /// The segments whose erasure the disk has refused.
  std::set<SegmentKey> unerased_keys_;
  Timer erasure_timer_;
};

}  // namespace ridgecast
