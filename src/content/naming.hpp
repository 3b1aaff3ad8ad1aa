#pragma once

#include "base/identifiers.hpp"
#include "ndn/name.hpp"

// The names of a stream's packets:
//   record    <name>/32=metadata/v=<version>/seg=<revision>
//   manifest  <name>/v=<version>/seq=<segment>
//   index     <name>/v=<version>/seq=<segment>/<layer>/32=index/seg=<block>
//   chunk     <name>/v=<version>/seq=<segment>/<layer>/seg=<chunk>
// <layer> is one decimal digit. Blocks and chunks are numbered from 0 in each layer.
namespace ridgecast {

ndn::Name make_versioned_name(ndn::Name name, std::uint64_t version);
/// Returns `<name>/32=metadata`, the name of an RDR discovery Interest.
ndn::Name make_metadata_name(ndn::Name name);
/// Returns the version of a name that make_versioned_name() could return.
std::optional<std::uint64_t> parse_version(const ndn::Name& name);
ndn::Name make_record_name(ndn::Name name, std::uint64_t version, std::uint32_t revision);
/// Returns `<versioned_name>/32=source`, whose Content is the record of a cut's source.
ndn::Name make_source_name(ndn::Name versioned_name);
/// Returns `<versioned_name>/32=certificate`, whose Content is the certificate of its publisher.
ndn::Name make_certificate_name(ndn::Name versioned_name);
/// Returns `<versioned_name>/32=length`, the prefix of the packet that make_length_name() names.
ndn::Name make_length_prefix(ndn::Name versioned_name);
/// Returns `<length prefix>/<final or estimated>/seg=<segment_count>`. A length can change, so it
/// is in the name.
ndn::Name make_length_name(ndn::Name versioned_name, SegmentNumber segment_count,
                           bool is_estimated);
ndn::Name make_manifest_name(ndn::Name versioned_name, SegmentNumber segment);
ndn::Name make_index_name(ndn::Name manifest_name, unsigned layer, std::uint32_t block);
ndn::Name make_chunk_name(ndn::Name manifest_name, unsigned layer, std::uint32_t chunk);

/// Returns the leading generic components of `name`: for a packet of a stream, its content name.
ndn::Name get_content_name(const ndn::Name& name);

enum class PacketKind : std::uint8_t { manifest, index, chunk };

/// The parsed name of a manifest, an index packet or a chunk.
struct PacketName {
  SegmentKey key;
  PacketKind kind = PacketKind::manifest;
  std::uint8_t layer = 0;
  std::uint32_t number = 0;  ///< Of the block or the chunk.

  auto operator<=>(const PacketName&) const = default;
  friend std::size_t hash_value(const PacketName& name) {
    return hash_value(name.key) * 65599 +
           (name.number << 4 | name.layer << 2 | static_cast<unsigned>(name.kind));
  }
};

ndn::Name make_packet_name(const ndn::Name& versioned_name, const PacketName& name);
/// Ignores a final implicit digest.
std::optional<PacketName> parse_packet_name(const ndn::Name& name);

}  // namespace ridgecast
