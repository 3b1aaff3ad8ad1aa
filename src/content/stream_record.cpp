#include "content/stream_record.hpp"

#include "content/naming.hpp"

namespace ridgecast {
namespace {

// Even types, so an RDR client that does not know them skips them.
constexpr std::uint64_t kKind = 128;
constexpr std::uint64_t kTitle = 130;
constexpr std::uint64_t kOrigin = 132;
constexpr std::uint64_t kLayerRates = 134;
constexpr std::uint64_t kSegmentCount = 136;
constexpr std::uint64_t kDuration = 138;
constexpr std::uint64_t kPublishedAt = 140;
constexpr std::uint64_t kRetainUntil = 142;
constexpr std::uint64_t kMediaParameters = 144;
constexpr std::uint64_t kCutSource = 146;
constexpr std::uint64_t kCutFirstSegment = 148;
constexpr std::uint64_t kCutParents = 150;
constexpr std::uint64_t kRetention = 152;
constexpr std::uint64_t kNextSegment = 154;
constexpr std::uint64_t kFirstVersion = 156;
constexpr std::uint64_t kPreviousRevision = 158;

/// Sets the name, version and revision from the record's name.
bool decode_record_name(const ndn::Name& name, StreamDescription& description) {
  description.name = get_content_name(name);
  const std::size_t size = description.name.size();
  description.version = name.get_component(size + 1).to_number().value_or(0);
  description.revision = name.get_component(size + 2).to_number().value_or(0);
  return name == make_record_name(description.name, description.version, description.revision);
}

}  // namespace

ndn::Encoder encode_record_content(const StreamDescription& description) {
  Bytes layer_rates;
  for (const std::uint32_t kbps : description.layer_kbps) {
    ByteWriter(layer_rates).write_integer(kbps);
  }
  const ndn::Name versioned_name = make_versioned_name(description.name, description.version);
  ndn::Encoder content;
  content.add_bytes(ndn::tlv::kName, versioned_name.get_value())
      .add_number(kKind, static_cast<std::uint64_t>(description.kind))
      .add_bytes(kTitle, to_bytes(description.title))
      .add_number(kOrigin, static_cast<std::uint64_t>(description.origin))
      .add_bytes(kLayerRates, layer_rates);
  if (description.segment_count) content.add_number(kSegmentCount, *description.segment_count);
  content.add_number(kDuration, description.duration.count())
      .add_number(kPublishedAt, description.published_at.count());
  if (description.retain_until) content.add_number(kRetainUntil, description.retain_until->count());
  content.add_bytes(kMediaParameters, description.media_parameters);
  if (description.cut) {
    content.add_number(kCutSource, static_cast<std::uint64_t>(description.cut->source))
        .add_number(kCutFirstSegment, description.cut->first_segment);
    Bytes parents;
    for (const StreamId parent : description.cut->parents)
      ByteWriter(parents).write_integer(parent);
    if (!parents.empty()) content.add_bytes(kCutParents, parents);
  }
  if (description.retention) content.add_number(kRetention, description.retention->count());
  if (description.next_segment > 0) content.add_number(kNextSegment, description.next_segment);
  if (description.first_version) content.add_number(kFirstVersion, *description.first_version);
  if (description.previous_revision)
    content.add_number(kPreviousRevision, *description.previous_revision);
  return content;
}

std::optional<StreamDescription> decode_stream_record(const ndn::Data& data) {
  const auto fields =
      ndn::decode_fields<ndn::tlv::kName, kKind, kTitle, kOrigin, kLayerRates, kSegmentCount,
                         kDuration, kPublishedAt, kRetainUntil, kMediaParameters, kCutSource,
                         kCutFirstSegment, kCutParents, kRetention, kNextSegment, kFirstVersion,
                         kPreviousRevision>(data.content);
  StreamDescription description;
  if (!fields || !decode_record_name(data.name, description)) return std::nullopt;
  const auto& [versioned_name, kind, title, origin, layer_rates, segment_count, duration,
               published_at, retain_until, media_parameters, cut_source, cut_first, cut_parents,
               retention, next_segment, first_version, previous_revision] = *fields;
  if (!versioned_name || !title || !layer_rates || !media_parameters) return std::nullopt;

  bool is_valid = ndn::Name::decode_value(*versioned_name) ==
                  make_versioned_name(description.name, description.version);
  const auto read_number = [&](const ndn::Field& field, std::uint64_t maximum = UINT64_MAX) {
    const auto number = ndn::decode_number(field);
    is_valid = is_valid && number && *number <= maximum;
    return number.value_or(0);
  };
  description.kind = StreamKind(read_number(kind, static_cast<std::uint64_t>(StreamKind::prefix)));
  description.title = to_string_view(*title);
  description.origin = NodeId(read_number(origin));
  if (segment_count) description.segment_count = read_number(segment_count, UINT32_MAX);
  description.duration = Duration(read_number(duration, INT64_MAX));
  description.published_at = std::chrono::seconds(read_number(published_at));
  if (retain_until) description.retain_until = SiteTime(read_number(retain_until));
  description.media_parameters.assign(media_parameters->begin(), media_parameters->end());
  if (cut_source) {
    description.cut = {StreamId(read_number(cut_source)),
                       SegmentNumber(read_number(cut_first, UINT32_MAX))};
    ByteReader parents(cut_parents.value_or(ByteSpan()));
    while (parents.has_more()) description.cut->parents.push_back(parents.read_integer<StreamId>());
    is_valid = is_valid && parents.is_valid();
  }
  if (retention) description.retention = std::chrono::seconds(read_number(retention, INT64_MAX));
  if (next_segment) description.next_segment = read_number(next_segment, UINT32_MAX);
  if (first_version) description.first_version = read_number(first_version);
  if (previous_revision) description.previous_revision = read_number(previous_revision, UINT32_MAX);
  ByteReader rates(*layer_rates);
  while (rates.has_more()) description.layer_kbps.push_back(rates.read_integer<std::uint32_t>());
  if (!is_valid || !rates.is_valid()) return std::nullopt;
  return description;
}

}  // namespace ridgecast
