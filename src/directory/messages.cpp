#include "directory/messages.hpp"

#include "directory/compression.hpp"

namespace ridgecast::directory {
namespace {

using Writer = ByteWriter<>;

constexpr std::uint64_t kCertificateElement = 1;
constexpr std::uint64_t kRecordElement = 2;
constexpr std::uint64_t kAgeElement = 3;
constexpr std::uint64_t kCalendarAgeElement = 4;
constexpr std::uint8_t kAnyKind = 0xff;
/// Set in a reply's error code if it has a list of offline feeds.
constexpr std::uint8_t kOfflineFeedsFlag = 0x80;

enum class QueryType : std::uint8_t { name, stream, catalog, versions };

template <typename Integer>
void write_list(Writer& writer, const std::vector<Integer>& list) {
  writer.write_var_number(list.size());
  for (const Integer value : list) writer.write_integer(value);
}

template <typename Integer>
void read_list(ByteReader& reader, std::vector<Integer>& list) {
  for (auto count = reader.read_var_number(); count > 0 && reader.is_valid(); --count) {
    list.push_back(reader.read_integer<Integer>());
  }
}

/// Calls `visit(type, value)` for each element of the encoding of `bundle`.
template <typename Visitor>
void visit_elements(const Bundle& bundle, const Visitor& visit) {
  Buffer certificate;
  for (const SignedRecord& record : bundle) {
    if (!std::ranges::equal(certificate, record.certificate)) {
      certificate = record.certificate;
      visit(kCertificateElement, certificate);
    }
    visit(kRecordElement, record.packet);
    const auto visit_age = [&](std::uint64_t type, std::int64_t value) {
      if (value <= 0) return;
      Bytes age;
      Writer(age).write_integer(value);
      visit(type, age);
    };
    visit_age(kAgeElement, record.age.count());
    visit_age(kCalendarAgeElement, record.calendar_age.count());
  }
}

void write_fields(Writer& writer, const Bundle& bundle) {
  visit_elements(bundle, std::bind_front(&Writer::write_element, &writer));
}

void read_fields(ByteReader& reader, Bundle& bundle) {
  Buffer certificate;
  while (reader.has_more()) {
    const auto [type, value] = reader.read_element();
    if (type == kCertificateElement) certificate = Buffer(value);
    if (type == kRecordElement) bundle.push_back({Buffer(value), certificate});
    if (type == kAgeElement && !bundle.empty())
      bundle.back().age = Age(ByteReader(value).read_integer<std::int64_t>());
    if (type == kCalendarAgeElement && !bundle.empty()) {
      bundle.back().calendar_age =
          std::chrono::seconds(ByteReader(value).read_integer<std::int64_t>());
    }
  }
}

void write_fields(Writer& writer, const Summary& summary) {
  writer.write_integer(summary.root_hash);
  writer.write_integer<std::uint8_t>(summary.is_ready ? summary.age_epoch + 1 : 0);
  writer.write_integer(summary.record_count);
  writer.write_var_number(summary.mean_age.count());
  if (!summary.is_ready)
    writer.write_integer<std::uint8_t>(summary.remaining_wait / kSummaryWaitUnit);
}

void read_fields(ByteReader& reader, Summary& summary) {
  summary.root_hash = reader.read_integer<std::uint64_t>();
  const auto readiness = reader.read_integer<std::uint8_t>();
  summary.is_ready = readiness != 0;
  summary.age_epoch = summary.is_ready ? readiness - 1 : 0;
  summary.record_count = reader.read_integer<std::uint32_t>();
  summary.mean_age = Age(reader.read_var_number());
  if (!summary.is_ready)
    summary.remaining_wait = kSummaryWaitUnit * reader.read_integer<std::uint8_t>();
}

void write_fields(Writer& writer, const SyncRequest& request) {
  writer.write_integer(request.nonce);
  writer.write_integer(request.root_hash);
  writer.write_integer(request.range.first);
  writer.write_integer(request.range.last);
  write_list(writer, request.fingerprints);
  writer.write_integer(request.subject);
}

void read_fields(ByteReader& reader, SyncRequest& request) {
  request.nonce = reader.read_integer<std::uint32_t>();
  request.root_hash = reader.read_integer<std::uint64_t>();
  request.range = {reader.read_integer<Fingerprint>(), reader.read_integer<Fingerprint>()};
  read_list(reader, request.fingerprints);
  request.subject = reader.read_integer<SyncSubject>();
}

void write_fields(Writer& writer, const SyncReply& reply) {
  writer.write_integer(reply.nonce);
  write_fields(writer, reply.summary);
  write_list(writer, reply.child_hashes);
  write_list(writer, reply.fingerprints);
  write_list(writer, reply.ages);
  write_list(writer, reply.calendar_ages);
  write_fields(writer, reply.records);
}

void read_fields(ByteReader& reader, SyncReply& reply) {
  reply.nonce = reader.read_integer<std::uint32_t>();
  read_fields(reader, reply.summary);
  read_list(reader, reply.child_hashes);
  read_list(reader, reply.fingerprints);
  read_list(reader, reply.ages);
  read_list(reader, reply.calendar_ages);
  if (reply.ages.size() > reply.fingerprints.size()) reader.invalidate();
  read_fields(reader, reply.records);
  if (reply.child_hashes.size() > FingerprintRange::kChildCount) reader.invalidate();
}

void write_fields(Writer& writer, const RecordPush& push) {
  Bytes bundle;
  Writer bundle_writer(bundle);
  write_fields(bundle_writer, push.records);
  writer.write_bytes(compress_bytes(bundle));
}

void read_fields(ByteReader& reader, RecordPush& push) {
  const auto bundle =
      decompress_bytes(reader.read_bytes(reader.get_remaining().size()), kMaxBundleSize);
  if (!bundle) return reader.invalidate();
  ByteReader bundle_reader(*bundle);
  read_fields(bundle_reader, push.records);
  if (!bundle_reader.is_complete()) reader.invalidate();
}

void write_fields(Writer& writer, const ndn::Name& name) {
  writer.write_integer(QueryType::name);
  writer.write_bytes(name.get_value());
}

void write_fields(Writer& writer, StreamId id) {
  writer.write_integer(QueryType::stream);
  writer.write_integer(id);
}

void write_fields(Writer& writer, const CatalogQuery& query) {
  writer.write_integer(query.is_version_list ? QueryType::versions : QueryType::catalog);
  writer.write_integer(query.kind ? static_cast<std::uint8_t>(*query.kind) : kAnyKind);
  writer.write_var_number(query.offset);
  writer.write_var_number(query.limit);
  writer.write_integer(query.after ? static_cast<std::uint8_t>(query.after->kind) : kAnyKind);
  if (query.after) {
    writer.write_var_number(static_cast<std::uint64_t>(query.after->published_at.count()));
    writer.write_var_number(query.after->name.get_value().size());
    writer.write_bytes(query.after->name.get_value());
  }
  writer.write_bytes(query.prefix.get_value());
}

ndn::Name read_query_name(ByteReader& reader, std::size_t size) {
  auto name = ndn::Name::decode_value(reader.read_bytes(size));
  if (!name || name->get_value().size() > kMaxQueryNameSize) reader.invalidate();
  return std::move(name).value_or(ndn::Name());
}

ndn::Name read_trailing_name(ByteReader& reader) {
  return read_query_name(reader, reader.get_remaining().size());
}

CatalogQuery read_catalog_query(ByteReader& reader, bool is_version_list) {
  CatalogQuery query{.is_version_list = is_version_list};
  const auto kind = reader.read_integer<std::uint8_t>();
  if (kind != kAnyKind) query.kind = StreamKind{kind};
  query.offset = reader.read_var_number();
  query.limit = reader.read_var_number();
  if (const auto after_kind = reader.read_integer<std::uint8_t>(); after_kind != kAnyKind) {
    const std::chrono::seconds published_at(static_cast<std::int64_t>(reader.read_var_number()));
    query.after = {StreamKind{after_kind}, published_at,
                   read_query_name(reader, reader.read_var_number())};
  }
  query.prefix = read_trailing_name(reader);
  return query;
}

Query read_query(ByteReader& reader) {
  switch (reader.read_integer<QueryType>()) {
    case QueryType::name:
      return read_trailing_name(reader);
    case QueryType::stream:
      return reader.read_integer<StreamId>();
    case QueryType::catalog:
      return read_catalog_query(reader, /*is_version_list=*/false);
    case QueryType::versions:
      return read_catalog_query(reader, /*is_version_list=*/true);
  }
  reader.invalidate();
  return {};
}

void write_fields(Writer& writer, const QueryRequest& request) {
  writer.write_integer(request.nonce);
  writer.write_integer<std::uint8_t>(request.is_for_phones);
  std::visit([&](const auto& query) { write_fields(writer, query); }, request.query);
}

void read_fields(ByteReader& reader, QueryRequest& request) {
  request.nonce = reader.read_integer<std::uint32_t>();
  request.is_for_phones = reader.read_integer<std::uint8_t>() != 0;
  request.query = read_query(reader);
}

void write_fields(Writer& writer, const QueryReply& reply) {
  writer.write_integer(reply.nonce);
  const auto error = static_cast<std::uint8_t>(reply.error.value_or(ErrorCode{}));
  writer.write_integer<std::uint8_t>(error | (reply.offline_feeds.empty() ? 0 : kOfflineFeedsFlag));
  writer.write_integer(reply.total_count);
  writer.write_integer(reply.first_segment);
  write_list(writer, reply.streams);
  write_list(writer, reply.untrusted_versions);
  if (!reply.offline_feeds.empty()) write_list(writer, reply.offline_feeds);
  write_fields(writer, reply.records);
}

void read_fields(ByteReader& reader, QueryReply& reply) {
  reply.nonce = reader.read_integer<std::uint32_t>();
  const auto flagged_error = reader.read_integer<std::uint8_t>();
  const auto error = static_cast<ErrorCode>(flagged_error & ~kOfflineFeedsFlag);
  if (error != ErrorCode{}) reply.error = error;
  reply.total_count = reader.read_integer<std::uint32_t>();
  reply.first_segment = reader.read_integer<SegmentNumber>();
  read_list(reader, reply.streams);
  read_list(reader, reply.untrusted_versions);
  if ((flagged_error & kOfflineFeedsFlag) != 0) read_list(reader, reply.offline_feeds);
  read_fields(reader, reply.records);
}

}  // namespace

bool contains_packet(const Bundle& bundle, const Buffer& packet) {
  return std::ranges::any_of(bundle, [&](const SignedRecord& record) {
    return std::ranges::equal(record.packet, packet);
  });
}

bool try_append_records(Bundle& bundle, const Bundle& records, std::size_t max_size) {
  const std::size_t previous_count = bundle.size();
  bundle.insert(bundle.end(), records.begin(), records.end());
  std::size_t size = 0;
  visit_elements(bundle, [&](std::uint64_t type, ByteSpan value) {
    size += get_element_size(type, value.size());
  });
  if (size <= max_size || previous_count == 0) return true;
  bundle.resize(previous_count);
  return false;
}

template <typename Message>
Bytes encode_message(const Message& message) {
  Bytes body;
  Writer writer(body);
  write_fields(writer, message);
  return append_checksum(std::move(body));
}

template <typename Message>
std::optional<Message> decode_message(ByteSpan body) {
  ByteReader reader = verify_checksum(body);
  Message message;
  read_fields(reader, message);
  if (!reader.is_complete()) return std::nullopt;
  return message;
}

template Bytes encode_message(const Summary&);
template Bytes encode_message(const SyncRequest&);
template Bytes encode_message(const SyncReply&);
template Bytes encode_message(const RecordPush&);
template Bytes encode_message(const QueryRequest&);
template Bytes encode_message(const QueryReply&);
template std::optional<Summary> decode_message(ByteSpan);
template std::optional<SyncRequest> decode_message(ByteSpan);
template std::optional<SyncReply> decode_message(ByteSpan);
template std::optional<RecordPush> decode_message(ByteSpan);
template std::optional<QueryRequest> decode_message(ByteSpan);
template std::optional<QueryReply> decode_message(ByteSpan);

}  // namespace ridgecast::directory
