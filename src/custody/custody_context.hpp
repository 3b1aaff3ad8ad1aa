#pragma once

#include "content/segment_transport.hpp"
#include "custody/segment_store.hpp"
#include "directory/directory.hpp"

namespace ridgecast {

inline constexpr unsigned kCustodyCopyCount = 3;
/// Low batteries add copies until this many poles hold a segment.
inline constexpr unsigned kMaxCopyCount = 2 * kCustodyCopyCount;
inline constexpr std::size_t kMaxOtherCustodianCount = kMaxCopyCount - 1;
/// Counts the acknowledged segments that a pole has found damaged or missing on its disk.
inline constexpr std::string_view kLostSegmentCounter = "custody.segments_lost";

class InventoryService;

/// The parts of a pole or publisher on which custody and publishing are built.
struct CustodyContext {
  Environment& environment;
  const Identity& identity;
  TrustStore& trust;
  NeighborView& neighbors;
  RouteView& routes;
  HolderLocator& holders;
  DatagramTransport& datagrams;
  Directory& directory;
  SegmentTransport& transport;
  SegmentStore& store;
  InventoryService& inventory;
};

}  // namespace ridgecast
