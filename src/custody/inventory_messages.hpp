#pragma once

#include "custody/inventory.hpp"

// docs/export.md gives the encoding of these messages.
namespace ridgecast::custody {

/// The most runs that fit a datagram.
inline constexpr std::size_t kMaxRunsPerPage = 120;

/// Stands for no stream, in a query that asks only about the poles and their directories.
inline constexpr StreamId kNoInventoryStream{};

/// Asks for the stored segments of a stream from `first` on.
struct InventoryQuery {
  std::uint32_t nonce = 0;
  SegmentKey first;
  /// Asks for InventoryPage::arrival_hash too.
  std::optional<ArrivalCutoff> cutoff;
  /// What the sender of this query or page knows about the stream.
  EndedPlaylists ended_playlists;
};

/// The sizes of the parts of a PoleRoster.
struct RosterCounts {
  /// The poles to which the node has had a route, and whose keys are not revoked.
  unsigned known_pole_count = 0;
  /// Those that it knows to have been alive and reachable since it started.
  unsigned contacted_pole_count = 0;
  /// The known poles, and those that it knows to have been issued a key that is not revoked.
  unsigned issued_pole_count = 0;
  /// The poles that have been revoked since it last had a route to all known poles.
  unsigned newly_revoked_pole_count = 0;
  /// This is the node's first start on a store of release 1cce79a or earlier.
  bool is_upgraded = false;
};

/// The answer to `query`. If it has kMaxRunsPerPage runs, more may follow them.
struct InventoryPage {
  InventoryQuery query;
  /// From a pole or publisher to another.
  RosterCounts roster;
  /// To a phone: a part of the site's inventory. Otherwise only the sender's own runs.
  Inventory inventory;
  /// From a pole or publisher to another: see Directory::get_record_set_hash().
  std::uint64_t record_set_hash = 0;
  /// With `query.cutoff`: the last of the sender's Directory::list_arrival_hashes().
  std::uint64_t arrival_hash = 0;
};

Bytes encode_inventory_query(const InventoryQuery& query);
std::optional<InventoryQuery> decode_inventory_query(ByteSpan body);
Bytes encode_inventory_page(const InventoryPage& page);
std::optional<InventoryPage> decode_inventory_page(ByteSpan body);

}  // namespace ridgecast::custody
