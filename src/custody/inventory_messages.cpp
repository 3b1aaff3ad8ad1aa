#include "custody/inventory_messages.hpp"

#include "custody/segment_keys.hpp"

namespace ridgecast::custody {
namespace {

enum class InventoryTag : std::uint8_t { query, page };

Bytes encode_header(InventoryTag tag, const InventoryQuery& query) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(tag);
  writer.write_integer(query.nonce);
  writer.write_integer(query.first.stream);
  writer.write_integer(query.first.segment);
  return body;
}

InventoryQuery read_header(ByteReader& reader, InventoryTag tag) {
  if (reader.read_integer<InventoryTag>() != tag) reader.invalidate();
  return {reader.read_integer<std::uint32_t>(), read_segment_key(reader)};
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
  writer.write_integer<std::uint16_t>(page.known_pole_count);
  writer.write_integer<std::uint16_t>(page.inventory.unreachable_pole_count);
  writer.write_integer<std::uint8_t>(page.inventory.has_origin);
  writer.write_integer<std::uint16_t>(page.inventory.new_disk_pole_count);
  writer.write_integer<std::uint16_t>(page.inventory.unsynchronized_pole_count);
  writer.write_integer(page.record_set_hash);
  for (const Inventory::Run& run : page.inventory.runs) {
    writer.write_integer(run.first);
    writer.write_integer(run.count);
    writer.write_integer<std::uint8_t>(run.layer_count);
  }
  return body;
}

std::optional<InventoryPage> decode_inventory_page(ByteSpan body) {
  ByteReader reader(body);
  InventoryPage page{read_header(reader, InventoryTag::page), reader.read_integer<std::uint16_t>()};
  page.inventory.unreachable_pole_count = reader.read_integer<std::uint16_t>();
  page.inventory.has_origin = reader.read_integer<std::uint8_t>() != 0;
  page.inventory.new_disk_pole_count = reader.read_integer<std::uint16_t>();
  page.inventory.unsynchronized_pole_count = reader.read_integer<std::uint16_t>();
  page.record_set_hash = reader.read_integer<std::uint64_t>();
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
