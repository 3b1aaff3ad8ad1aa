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
};

/// The answer to `query`. If it has kMaxRunsPerPage runs, more may follow them.
struct InventoryPage {
  InventoryQuery query;
  /// From a pole or publisher to another: the size of its PoleRoster.
  unsigned known_pole_count = 0;
  /// To a phone: a part of the site's inventory. Otherwise only the sender's own runs.
  Inventory inventory;
  /// From a pole or publisher to another: see Directory::get_record_set_hash().
  std::uint64_t record_set_hash = 0;
};

Bytes encode_inventory_query(const InventoryQuery& query);
std::optional<InventoryQuery> decode_inventory_query(ByteSpan body);
Bytes encode_inventory_page(const InventoryPage& page);
std::optional<InventoryPage> decode_inventory_page(ByteSpan body);

}  // namespace ridgecast::custody
