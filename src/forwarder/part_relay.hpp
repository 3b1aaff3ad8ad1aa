#pragma once

#include <boost/circular_buffer.hpp>

#include "base/environment.hpp"
#include "forwarder/part_set.hpp"
#include "forwarder/upstream_requester.hpp"

namespace ridgecast {

/// Passes live segments on in signed parts while they are being encoded, and rebuilds each segment
/// from its parts and its manifest. A request for a segment also stands for its parts: the sender
/// creates their deliveries, and the receiver their entries as already accepted. From then on, a
/// part is repaired and overheard like a segment. See journal/signed-parts.md.
class PartRelay {
 public:
  PartRelay(Environment& environment, PendingTable& table, ContentStore& store,
            UpstreamRequester& requester);

  /// Call it before a status, a manifest or a symbol of `key` from `sender` is processed.
  void on_upstream_message(Neighbor sender, SegmentKey key);
  /// Call it for each part that has entered the content store.
  void on_part_stored(SegmentKey key);
  /// Starts, passes on and joins the parts of `entry`, which is no part itself.
  void update_entry(PendingEntry& entry);
  /// Call it before `entry` is erased.
  void release_entry(const PendingEntry& entry);

 private:
  struct StoredPart {
    SegmentKey key;
    TimePoint expiry;
  };

  PartSet& create_parts(PendingEntry& entry, unsigned part_count, unsigned layer_count);
  /// Starts the parts of `entry` if the first one is in the content store, as at the camera.
  void adopt_stored_parts(PendingEntry& entry);
  void join_parts(PendingEntry& entry);
  void erase_expired_parts();

  Environment& environment_;
  PendingTable& table_;
  ContentStore& store_;
  UpstreamRequester& requester_;
  boost::unordered_flat_map<SegmentKey, std::unique_ptr<PartSet>> part_sets_;
  /// Oldest first. A part that does not fit is left to the cache's own eviction.
  boost::circular_buffer_space_optimized<StoredPart> stored_parts_;
  Timer expiry_timer_;
};

/// Returns true if `entry` has its manifest, and layers of it are still arriving in parts.
inline bool is_awaiting_parts(const PendingEntry& entry) {
  return entry.parts != nullptr && entry.segment != nullptr && !entry.parts->is_finished();
}

/// Returns how many parts a node offers downstream, if its upstream neighbour offers
/// `upstream_count` on `channel` and it has offered `previous_count` so far. 1 is whole segments.
unsigned choose_offered_part_count(unsigned upstream_count, unsigned previous_count,
                                   const ChannelState& channel);

}  // namespace ridgecast
