#include "directory/query_reply.hpp"

#include "content/naming.hpp"

namespace ridgecast::directory {
namespace {

constexpr std::size_t kMaxStreamsPerReply = 20;
constexpr std::size_t kMaxUntrustedVersionsPerReply = 32;

SignedRecord get_record(const RecordStore& store, const Stream& stream) {
  const auto [age, calendar_age] = store.get_ages().get_report(get_fingerprint(stream.packet));
  return {stream.packet, stream.publisher->packet, age, calendar_age};
}

/// Returns the corrections for `id` that `sent` lacks. A phone may have missed their broadcast.
Bundle load_corrections(RecordStore& store, StreamId id, const Bundle& sent) {
  const StreamEntry* entry = store.get_index().find_stream(id);
  if (!entry) return {};
  Bundle records;
  for (const Fingerprint fingerprint : store.get_index().list_corrections(*entry)) {
    auto record = store.load_record(fingerprint);
    if (record && !contains_packet(sent, record->packet)) {
      // The site key signs all other corrections, and every node has its certificate.
      const DecodedRecord::Body body = decode_record(record->packet)->body;
      if (!std::holds_alternative<FeedEnd>(body) && !std::holds_alternative<FeedProgress>(body) &&
          !std::holds_alternative<StreamDescription>(body))
        record->certificate = {};
      try_append_records(records, {*record}, kMaxRecordSize);
    }
  }
  return records;
}

/// A phone that has restarted needs these to tell a revocation of `id` from its expiry.
Bundle load_revoked_records(RecordStore& store, StreamId id) {
  const StreamEntry* entry = store.get_index().find_stream(id);
  if (!entry) return {};
  Bundle records;
  for (const Fingerprint fingerprint : store.get_index().list_revoked_records(*entry)) {
    if (const auto record = store.load_record(fingerprint)) records.push_back(*record);
  }
  return records;
}

std::vector<std::uint64_t> list_untrusted_versions(const RecordIndex& index,
                                                   const ndn::Name& name) {
  std::vector<std::uint64_t> versions;
  if (index.count_versions(name) == 0) return versions;
  const std::vector<NameHistory> page = index.list_history({name});
  for (const VersionHistory& version : page.front().versions) {
    if (version.kind == StreamKind::live && version.is_hidden_by_key())
      versions.push_back(version.version);
  }
  versions.erase(versions.begin(),
                 versions.end() - std::min(versions.size(), kMaxUntrustedVersionsPerReply));
  return versions;
}

}  // namespace

Query limit_to_one_reply(Query query) {
  if (auto* catalog = std::get_if<CatalogQuery>(&query)) {
    catalog->limit = std::min(catalog->limit, kMaxStreamsPerReply);
  }
  return query;
}

QueryReply make_query_reply(RecordStore& store, const QueryRequest& request,
                            const Result<CatalogPage>& result, std::size_t max_bundle_size) {
  QueryReply reply{.nonce = request.nonce};
  if (!result) {
    reply.error = result.error().code;
    if (const auto withdrawal = store.find_withdrawal(request.query)) reply.records = {*withdrawal};
    // A phone that has missed a revocation would go on regarding the version as the latest.
    if (const auto* name = std::get_if<ndn::Name>(&request.query); name && parse_version(*name)) {
      const StreamId id = compute_stream_id(get_content_name(*name), *parse_version(*name));
      if (try_append_records(reply.records, load_corrections(store, id, reply.records),
                             max_bundle_size))
        try_append_records(reply.records, load_revoked_records(store, id), max_bundle_size);
    }
    return reply;
  }
  reply.total_count = result->total_count;
  if (const auto* catalog = std::get_if<CatalogQuery>(&request.query);
      catalog && catalog->is_version_list) {
    reply.untrusted_versions = list_untrusted_versions(store.get_index(), catalog->prefix);
  }
  for (const StreamPtr& stream : result->streams) {
    Bundle records = load_corrections(store, stream->id, reply.records);
    records.push_back(get_record(store, *stream));
    if (stream->cut) {
      const auto source = store.find_stream(stream->cut->source);
      if (source) records.push_back(get_record(store, **source));
    }
    if (!try_append_records(reply.records, records, max_bundle_size)) break;
    if (stream->cut && result->streams.size() == 1) {
      const auto first_record = store.load_first_revision(stream->cut->source);
      if (first_record && !contains_packet(reply.records, first_record->packet))
        try_append_records(reply.records, {*first_record}, max_bundle_size);
    }
    if (const StreamEntry* entry = store.get_index().find_stream(stream->id);
        entry && reply.streams.empty())
      reply.first_segment = entry->status.first_segment;
    reply.streams.push_back(stream->id);
  }
  return reply;
}

}  // namespace ridgecast::directory
