#include "custody/inventory_messages.hpp"

#include "custody/segment_keys.hpp"

namespace ridgecast::custody {
namespace {

enum class InventoryTag : std::uint8_t { query, page };
/// Set in the tag if an ArrivalCutoff follows the header.
constexpr std::uint8_t kCutoffFlag = 2;
/// Set in the tag if EndedPlaylists follow those.
constexpr std::uint8_t kEndedPlaylistsFlag = 4;

Bytes encode_header(InventoryTag tag, const InventoryQuery& query) {
  Bytes body;
  ByteWriter writer(body);
  const bool has_ended_playlists = query.ended_playlists.playlist_count > 0;
  writer.write_integer<std::uint8_t>(static_cast<std::uint8_t>(tag) |
                                     (query.cutoff ? kCutoffFlag : 0) |
                                     (has_ended_playlists ? kEndedPlaylistsFlag : 0));
  writer.write_integer(query.nonce);
  writer.write_integer(query.first.stream);
  writer.write_integer(query.first.segment);
  if (query.cutoff) {
    writer.write_integer(query.cutoff->signer);
    writer.write_integer<std::int64_t>(query.cutoff->age.count());
  }
  if (has_ended_playlists) {
    writer.write_integer(query.ended_playlists.playlist_count);
    writer.write_integer(query.ended_playlists.segment_count);
  }
  return body;
}

InventoryQuery read_header(ByteReader& reader, InventoryTag tag) {
  const auto flagged_tag = reader.read_integer<std::uint8_t>();
  if ((flagged_tag & ~(kCutoffFlag | kEndedPlaylistsFlag)) != static_cast<std::uint8_t>(tag))
    reader.invalidate();
  InventoryQuery query{reader.read_integer<std::uint32_t>(), read_segment_key(reader)};
  if ((flagged_tag & kCutoffFlag) != 0)
    query.cutoff = {reader.read_integer<NodeId>(), Duration(reader.read_integer<std::int64_t>())};
  if ((flagged_tag & kEndedPlaylistsFlag) != 0)
    query.ended_playlists = {reader.read_integer<std::uint32_t>(),
                             reader.read_integer<SegmentNumber>()};
  return query;
}

}  // namespace

Bytes encode_inventory_query(const InventoryQuery& query) {
  return encode_header(InventoryTag::query, query);
}

std::optional<InventoryQuery> decode_inventory_query(ByteSpan body) {
  ByteReader reader(body);
  const InventoryQuery query = read_header(reader, InventoryTag::query);
  return reader.is_complete() ? std::optional(query) : std::nullopt;
}

Bytes encode_inventory_page(const InventoryPage& page) {
  Bytes body = encode_header(InventoryTag::page, page.query);
  ByteWriter writer(body);
  writer.write_integer<std::uint16_t>(page.roster.known_pole_count);
  writer.write_integer<std::uint16_t>(page.roster.contacted_pole_count);
  writer.write_integer<std::uint16_t>(page.roster.issued_pole_count);
  writer.write_integer<std::uint16_t>(page.roster.newly_revoked_pole_count);
  writer.write_integer<std::uint16_t>(page.inventory.unseen_pole_count);
  writer.write_integer<std::uint16_t>(page.inventory.restarted_pole_count);
  writer.write_integer<std::uint16_t>(page.inventory.unreachable_pole_count);
  writer.write_integer<std::uint8_t>(page.inventory.has_origin);
  writer.write_integer<std::uint16_t>(page.inventory.new_disk_pole_count);
  writer.write_integer<std::uint16_t>(page.inventory.unsynchronized_pole_count);
  writer.write_integer<std::uint8_t>(page.roster.is_upgraded);
  writer.write_integer(page.record_set_hash);
  if (page.query.cutoff) writer.write_integer(page.arrival_hash);
  for (const Inventory::Run& run : page.inventory.runs) {
    writer.write_integer(run.first);
    writer.write_integer(run.count);
    writer.write_integer<std::uint8_t>(run.layer_count);
  }
  return body;
}

std::optional<InventoryPage> decode_inventory_page(ByteSpan body) {
  ByteReader reader(body);
  InventoryPage page{read_header(reader, InventoryTag::page)};
  page.roster.known_pole_count = reader.read_integer<std::uint16_t>();
  page.roster.contacted_pole_count = reader.read_integer<std::uint16_t>();
  page.roster.issued_pole_count = reader.read_integer<std::uint16_t>();
  page.roster.newly_revoked_pole_count = reader.read_integer<std::uint16_t>();
  page.inventory.unseen_pole_count = reader.read_integer<std::uint16_t>();
  page.inventory.restarted_pole_count = reader.read_integer<std::uint16_t>();
  page.inventory.unreachable_pole_count = reader.read_integer<std::uint16_t>();
  page.inventory.has_origin = reader.read_integer<std::uint8_t>() != 0;
  page.inventory.new_disk_pole_count = reader.read_integer<std::uint16_t>();
  page.inventory.unsynchronized_pole_count = reader.read_integer<std::uint16_t>();
  page.roster.is_upgraded = reader.read_integer<std::uint8_t>() != 0;
  page.record_set_hash = reader.read_integer<std::uint64_t>();
  if (page.query.cutoff) page.arrival_hash = reader.read_integer<std::uint64_t>();
  for (SegmentNumber end = page.query.first.segment; reader.has_more();) {
    const Inventory::Run run{reader.read_integer<SegmentNumber>(),
                             reader.read_integer<SegmentNumber>(),
                             reader.read_integer<std::uint8_t>()};
    if (run.first < end || run.get_end() <= run.first || run.layer_count > kMaxLayerCount) {
      reader.invalidate();
    }
    end = page.inventory.runs.emplace_back(run).get_end();
  }
  return reader.is_valid() ? std::optional(page) : std::nullopt;
}

}  // namespace ridgecast::custody
