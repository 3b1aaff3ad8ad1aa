#pragma once

#include <boost/circular_buffer.hpp>

#include "cache/content_store.hpp"
#include "directory/directory.hpp"
#include "link/link_layer.hpp"
#include "sharing/copy_server.hpp"

namespace ridgecast::sharing {

/// Offers the cache of a phone's node to its pole.
class PhoneSharing final : CopyStore {
 public:
  PhoneSharing(Environment& environment, LinkLayer& link, NeighborView& router,
               Directory& directory, const ContentStore& store, std::uint32_t max_kbps);

  void set_battery_low(bool is_low) { is_battery_low_ = is_low; }

 private:
  CopyRanges list_copies() const override;
  Bytes read_copy(SegmentKey key, unsigned layer_count) const override;
  void send_to_pole(const Message& message);

  LinkLayer& link_;
  NeighborView& router_;
  const Directory& directory_;
  const ContentStore& store_;
  /// The streams that this phone has resolved, newest first.
  boost::circular_buffer_space_optimized<StreamId> streams_{kMaxRangeCount};
  /// Where the last offer went.
  std::optional<Neighbor> pole_;
  /// An offer that waits for the router to find a pole.
  Bytes unsent_offer_;
  bool has_pole_replied_ = false;
  bool is_battery_low_ = false;
  Timer discovery_timer_;
  CopyServer server_;
};

}  // namespace ridgecast::sharing
