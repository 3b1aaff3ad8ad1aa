#pragma once

#include "link/link_layer.hpp"
#include "sharing/neighbor_copies.hpp"
#include "sharing/phone_copies.hpp"

namespace ridgecast::sharing {

struct CopyNeed {
  const Stream& stream;
  SegmentNumber segment = 0;
  unsigned held_layer_count = 0;
  unsigned layer_count = 0;
  /// Where the request goes if no copy is cheaper.
  std::optional<RouteInfo> route;
  bool may_ask_neighbors = true;
  bool may_ask_phones = true;
};

struct CopySource {
  /// Absent for a phone in this pole's cell.
  std::optional<NeighborInfo> pole;
  unsigned layer_count = 0;
};

/// Finds, for a pole or publisher, the nearby copy of a segment that costs the least airtime.
class CopyLocator {
 public:
  CopyLocator(Environment& environment, LinkLayer& link, NeighborView& router, Directory& directory,
              NeighborCopies::LayerCounter count_own_layers, PhoneCopies::SegmentHandler on_upload);

  /// Returns nothing if no known copy is cheaper than the route. If a phone in the cell is the
  /// cheapest, it starts the upload, and the caller repeats the call until the segment is there.
  std::optional<CopySource> request_copy(const CopyNeed& need);
  void report_missing_copy(StreamId stream, NodeId pole) { neighbors_.erase_summary(stream, pole); }
  PhoneCopies& get_phone_copies() { return phones_; }

 private:
  void on_phone_message(Neighbor phone, ByteSpan bytes);
  /// Returns what airtime costs on `face`, relative to an idle channel.
  double compute_airtime_weight(FaceId face) const;
  /// Returns the weighted microseconds that one frame takes from a phone.
  double compute_upload_cost() const;

  LinkLayer& link_;
  PhoneCopies phones_;
  NeighborCopies neighbors_;
};

}  // namespace ridgecast::sharing
