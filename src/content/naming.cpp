#include "content/naming.hpp"

#include "content/part_stream.hpp"
#include "ndn/tlv.hpp"

namespace ridgecast {
namespace {

namespace type = ndn::component_type;

constexpr std::string_view kIndexKeyword = "index";

StreamId hash_versioned_name(ByteSpan name_value) {
  return ByteReader(compute_sha256(name_value)).read_integer<StreamId>();
}

/// Returns the components of `name` from the first that is not generic.
ByteSpan skip_content_name(const ndn::Name& name) {
  ByteReader reader(name.get_value());
  while (reader.has_more() && reader.get_remaining().front() == type::kGeneric) {
    reader.read_element();
  }
  return reader.get_remaining();
}

/// Reads a component of `expected_type` that holds a number in its shortest encoding.
template <typename Integer>
Integer read_number(ByteReader& reader, std::uint16_t expected_type) {
  const auto component = reader.read_element();
  const auto number = ndn::decode_number<Integer>(component.value);
  if (component.type != expected_type || !number ||
      ndn::get_number_size(*number) != component.value.size()) {
    reader.invalidate();
  }
  return number.value_or(0);
}

std::uint8_t read_layer(ByteReader& reader) {
  const auto [component_type, text] = reader.read_element();
  const unsigned layer = text.size() == 1 ? text.front() - '0' : kMaxLayerCount;
  if (component_type != type::kGeneric || layer >= kMaxLayerCount) reader.invalidate();
  return layer;
}

void skip_part_keyword(ByteReader& reader) {
  const auto component = ByteReader(reader).read_element();
  if (component.type == type::kKeyword && is_part_keyword(to_string_view(component.value)))
    reader.read_element();
}

bool skip_index_keyword(ByteReader& reader) {
  const auto component = ByteReader(reader).read_element();
  if (component.type != type::kKeyword || to_string_view(component.value) != kIndexKeyword) {
    return false;
  }
  reader.read_element();
  return true;
}

}  // namespace

StreamId compute_stream_id(const ndn::Name& name, std::uint64_t version) {
  return hash_versioned_name(make_versioned_name(name, version).get_value());
}

ndn::Name make_versioned_name(ndn::Name name, std::uint64_t version) {
  name.append_number(type::kVersion, version);
  return name;
}

ndn::Name make_metadata_name(ndn::Name name) {
  name.append_text("metadata", type::kKeyword);
  return name;
}

std::optional<std::uint64_t> parse_version(const ndn::Name& name) {
  if (name.size() != get_content_name(name).size() + 1) return std::nullopt;
  return name.get_component(name.size() - 1).to_number(ndn::component_type::kVersion);
}

ndn::Name make_record_name(ndn::Name name, std::uint64_t version, std::uint32_t revision) {
  return make_versioned_name(make_metadata_name(std::move(name)), version)
      .append_number(type::kSegment, revision);
}

ndn::Name make_certificate_name(ndn::Name versioned_name) {
  versioned_name.append_text("certificate", type::kKeyword);
  return versioned_name;
}

ndn::Name make_length_prefix(ndn::Name versioned_name) {
  versioned_name.append_text("length", type::kKeyword);
  return versioned_name;
}

ndn::Name make_length_name(ndn::Name versioned_name, SegmentNumber segment_count,
                           bool is_estimated) {
  ndn::Name name = make_length_prefix(std::move(versioned_name));
  name.append_text(is_estimated ? "estimated" : "final", type::kGeneric);
  name.append_number(type::kSegment, segment_count);
  return name;
}

ndn::Name make_source_name(ndn::Name versioned_name) {
  versioned_name.append_text("source", type::kKeyword);
  return versioned_name;
}

ndn::Name make_manifest_name(ndn::Name versioned_name, SegmentNumber segment) {
  versioned_name.append_number(type::kSequenceNumber, segment);
  return versioned_name;
}

ndn::Name make_index_name(ndn::Name manifest_name, unsigned layer, std::uint32_t block) {
  manifest_name.append_text(std::to_string(layer))
      .append_text(kIndexKeyword, type::kKeyword)
      .append_number(type::kSegment, block);
  return manifest_name;
}

ndn::Name make_chunk_name(ndn::Name manifest_name, unsigned layer, std::uint32_t chunk) {
  manifest_name.append_text(std::to_string(layer)).append_number(type::kSegment, chunk);
  return manifest_name;
}

ndn::Name make_packet_name(const ndn::Name& versioned_name, const PacketName& name) {
  ndn::Name manifest_name = make_manifest_name(versioned_name, name.key.segment);
  if (name.kind == PacketKind::manifest) return manifest_name;
  const auto make_name = name.kind == PacketKind::index ? make_index_name : make_chunk_name;
  return make_name(std::move(manifest_name), name.layer, name.number);
}

ndn::Name get_content_name(const ndn::Name& name) {
  std::size_t size = 0;
  for (ByteReader reader(name.get_value()); reader.read_element().type == type::kGeneric;) ++size;
  return name.get_prefix(size);
}

std::optional<PacketName> parse_packet_name(const ndn::Name& name) {
  ByteReader reader(skip_content_name(name));
  skip_part_keyword(reader);
  read_number<std::uint64_t>(reader, type::kVersion);
  const std::size_t versioned_size = name.get_value().size() - reader.get_remaining().size();
  PacketName parsed;
  parsed.key.segment = read_number<SegmentNumber>(reader, type::kSequenceNumber);
  const auto is_at_digest = [&] {
    return ByteReader(reader).read_var_number() == type::kImplicitDigest;
  };
  if (reader.has_more() && !is_at_digest()) {
    parsed.layer = read_layer(reader);
    parsed.kind = skip_index_keyword(reader) ? PacketKind::index : PacketKind::chunk;
    parsed.number = read_number<std::uint32_t>(reader, type::kSegment);
  }
  if (is_at_digest()) reader.read_element();
  if (!reader.is_complete()) return std::nullopt;
  parsed.key.stream = hash_versioned_name(name.get_value().first(versioned_size));
  return parsed;
}

}  // namespace ridgecast
