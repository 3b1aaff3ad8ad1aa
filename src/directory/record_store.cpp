#include "directory/record_store.hpp"

#include <fmt/format.h>

#include "content/naming.hpp"
#include "security/signed_data.hpp"

namespace ridgecast::directory {
namespace {

constexpr std::size_t kMaxUnusedStreamCount = 512;

/// About 90,000 records.
constexpr std::size_t kMaxIndexBytes = 48 << 20;

constexpr std::size_t get_eviction_threshold(bool is_replica) {
  return is_replica ? kMaxIndexBytes / 8 * 7 : 160 << 10;
}

bool sets_time_after(const DecodedRecord& record, SiteTime limit) {
  const auto* setting = std::get_if<TimeSetting>(&record.body);
  return setting && setting->time > limit;
}

void erase_unused_streams(std::map<StreamId, StreamPtr>& streams) {
  std::erase_if(streams, [](const auto& item) { return item.second.use_count() == 1; });
}

std::string describe_query(const Query& query) {
  if (const auto* name = std::get_if<ndn::Name>(&query)) return name->to_uri();
  if (const auto* id = std::get_if<StreamId>(&query)) {
    return fmt::format("stream {:016x}", static_cast<std::uint64_t>(*id));
  }
  return "the catalogue";
}

}  // namespace

tl::unexpected<Error> make_query_error(ErrorCode code, const Query& query) {
  const std::string subject = describe_query(query);
  switch (code) {
    case ErrorCode::not_found:
      return make_error(code, subject + " was not found in the site's directory");
    case ErrorCode::withdrawn:
      return make_error(code, subject + " was withdrawn, has expired or has a revoked publisher");
    default:
      return make_error(code, fmt::format("cannot resolve {}: {}", subject, to_string(code)));
  }
}

RecordStore::RecordStore(Environment& environment, TrustStore& trust, NodeRole role,
                         SiteTime node_not_after)
    : environment_(environment),
      trust_(trust),
      role_(role),
      is_replica_(role != NodeRole::phone),
      node_not_after_(node_not_after),
      archive_(environment, is_replica_),
      ages_(environment, is_replica_),
      index_(environment.scheduler, trust, ages_,
             {std::bind_front(&RecordStore::on_status_changed, this),
              std::bind_front(&RecordStore::on_record_dropped, this),
              [this] { listeners_.on_announcements_changed(); }}) {
  load_index();
}

void RecordStore::load_index() {
  archive_.scan_records([&](const ArchivedRecord& record) {
    const auto decoded = decode_record(record.packet);
    if (!decoded) return environment_.counters.increment("drop.record_corrupt_on_disk");
    if (sets_time_after(*decoded, node_not_after_))
      return on_record_dropped(get_fingerprint(record.packet));
    index_record(*decoded, record);
  });
  index_.refresh_streams();
}

void RecordStore::index_record(const DecodedRecord& decoded, const ArchivedRecord& record) {
  const Fingerprint fingerprint = get_fingerprint(record.packet);
  if (index_.is_superseded(decoded, fingerprint)) return on_record_dropped(fingerprint);
  ages_.raise_age(fingerprint, record.age);
  index_.insert_record(decoded, {fingerprint, decoded.signer, record.signer_not_after});
}

Result<bool> RecordStore::add_record(const SignedRecord& record) {
  return verify_and_add(record, /*is_replicated=*/false);
}

Result<bool> RecordStore::verify_and_add(const SignedRecord& record, bool is_replicated) {
  const Fingerprint fingerprint = get_fingerprint(record.packet);
  if (index_.get_fingerprints().contains(fingerprint)) return false;
  const auto decoded = decode_record(record.packet);
  if (!decoded || record.packet.size() + record.certificate.size() > kMaxRecordSize) {
    return make_error(ErrorCode::invalid_input, "the directory record is malformed or too large");
  }
  auto signer = find_signer(*decoded, record.certificate);
  if (signer && !is_replicated && trust_.find_certificate(decoded->signer) != *signer) {
    signer = trust_.add_certificate((*signer)->packet);
  }
  if (!signer) return tl::unexpected(signer.error());
  if (index_.is_superseded(*decoded, fingerprint)) return false;
  if (const Result<> result = check_limits(*decoded, **signer, is_replicated); !result) {
    return tl::unexpected(result.error());
  }
  if (!is_signed_by(*ndn::decode_data(record.packet), **signer)) {
    return make_error(ErrorCode::unauthorized, "the signature of the directory record is invalid");
  }

  const ArchivedRecord archived{{record.packet, (*signer)->packet, record.age},
                                (*signer)->not_after};
  archive_.save_record(archived);
  index_record(*decoded, archived);
  index_.refresh_streams();
  return true;
}

Result<> RecordStore::check_limits(const DecodedRecord& decoded, const Certificate& signer,
                                   bool is_replicated) const {
  // The site key is exempt, so that it can always revoke a key that has filled the directory.
  if (index_.get_used_bytes() >= kMaxIndexBytes && signer.role != KeyRole::site) {
    return make_error(
        ErrorCode::quota_exceeded,
        fmt::format("the directory has reached its limit of {} bytes", kMaxIndexBytes));
  }
  // The nodes that spread a wrong time thus remain neighbours, and can spread its correction.
  if (sets_time_after(decoded, node_not_after_) && (role_ == NodeRole::relay || !is_replicated)) {
    return make_error(ErrorCode::invalid_input,
                      "the site time is after the end of this node's certificate, so it would "
                      "disconnect the node");
  }
  return {};
}

Bundle RecordStore::add_records(const Bundle& records, std::optional<KeyRole> sender_role) {
  if (!records.empty() && index_.get_used_bytes() > get_eviction_threshold(is_replica_)) {
    evict_records();
  }
  Bundle new_records;
  for (SignedRecord record : records) {
    if (sender_role != KeyRole::pole) record.age = {};
    const Result<bool> is_new = verify_and_add(record, sender_role.has_value());
    if (!is_new) {
      const bool is_full = is_new.error().code == ErrorCode::quota_exceeded;
      environment_.counters.increment(is_full ? "drop.directory_full" : "drop.record_invalid");
    } else if (*is_new) {
      new_records.push_back(std::move(record));
    }
  }
  return new_records;
}

void RecordStore::raise_age(Fingerprint fingerprint, Age age) {
  if (!index_.get_fingerprints().contains(fingerprint) || age <= ages_.get_age(fingerprint)) return;
  ages_.raise_age(fingerprint, age);
  index_.on_ages_raised();
}

Result<CertificatePtr> RecordStore::find_signer(const DecodedRecord& decoded,
                                                const Buffer& certificate) {
  Result<CertificatePtr> signer = trust_.find_certificate(decoded.signer);
  if (!certificate.empty() && !(*signer && std::ranges::equal((*signer)->packet, certificate))) {
    signer = trust_.verify_issuer(certificate);
    if (!signer) return signer;
  }
  if (!*signer || (*signer)->public_key.get_id() != decoded.signer) {
    return make_error(ErrorCode::unauthorized, "the record's signer has no valid certificate");
  }
  return check_authority(decoded, **signer).map([&] { return *signer; });
}

void RecordStore::evict_records() {
  if (is_replica_) return index_.evict_ended_records(kMaxIndexBytes / 2);
  erase_unused_streams(verified_streams_);
  index_.evict_streams([&](const auto& entry) { return !verified_streams_.contains(entry.id); });
  index_.evict_withdrawals();
}

void RecordStore::cache_stream(const StreamPtr& stream) {
  if (verified_streams_.size() >= used_stream_count_ + kMaxUnusedStreamCount) {
    erase_unused_streams(verified_streams_);
    used_stream_count_ = verified_streams_.size();
  }
  verified_streams_[stream->id] = stream;
}

void RecordStore::on_status_changed(const StreamEntry& entry, const StreamStatus& previous) {
  const StreamStatus& status = entry.status;
  const bool is_revised =
      status.fingerprint != previous.fingerprint || status.segment_limit != previous.segment_limit;
  if (is_revised || !status.is_servable()) verified_streams_.erase(entry.id);
  if (previous.is_servable() &&
      (!status.is_servable() || status.segment_limit < previous.segment_limit)) {
    for (const auto& listener : listeners_.on_removal) listener(entry.id);
  }
  for (const auto& listener : listeners_.on_custody_change) listener(entry.id);
  if (!is_revised && previous.is_servable()) return;
  for (const auto& listener : listeners_.on_stream) {
    if (const auto stream = find_stream(entry.id)) listener(*stream);
  }
}

void RecordStore::on_record_dropped(Fingerprint fingerprint) {
  archive_.erase_record(fingerprint);
  ages_.erase_age(fingerprint);
}

std::optional<SignedRecord> RecordStore::load_record(Fingerprint fingerprint) {
  if (!index_.get_fingerprints().contains(fingerprint)) return std::nullopt;
  if (const auto record = archive_.load_record(fingerprint)) {
    return SignedRecord{record->packet, record->certificate, ages_.get_age(fingerprint)};
  }
  environment_.counters.increment("drop.record_corrupt_on_disk");
  index_.drop_record(fingerprint);
  listeners_.on_record_lost();
  return std::nullopt;
}

Result<StreamPtr> RecordStore::find_stream(StreamId id) {
  const StreamEntry* entry = index_.find_stream(id);
  if (!entry) return make_query_error(ErrorCode::not_found, id);
  if (!entry->status.is_servable()) return make_query_error(ErrorCode::withdrawn, id);
  const auto cached = verified_streams_.find(id);
  if (cached != verified_streams_.end()) return cached->second;

  const auto record = load_record(entry->status.fingerprint);
  if (!record) return make_query_error(ErrorCode::not_found, id);
  const DecodedRecord decoded = *decode_record(record->packet);
  return find_signer(decoded, record->certificate).map([&](const CertificatePtr& signer) {
    const auto stream = std::make_shared<Stream>(
        Stream{std::get<StreamDescription>(decoded.body), id,
               make_versioned_name(*entry->name, entry->version), record->packet, signer});
    if (const SegmentNumber limit = entry->status.segment_limit; stream->can_have_segment(limit)) {
      stream->segment_count = limit;
      stream->duration = limit * kSegmentDuration;
    }
    cache_stream(stream);
    return StreamPtr(stream);
  });
}

Result<CatalogPage> RecordStore::answer_query(const Query& query) {
  auto page = std::visit([&](const auto& subject) { return find_matches(subject); }, query);
  if (!page) return make_query_error(page.error().code, query);
  return page;
}

Result<CatalogPage> RecordStore::find_matches(const ndn::Name& name) {
  if (const auto version = parse_version(name)) {
    return find_matches(compute_stream_id(get_content_name(name), *version));
  }
  const StreamEntry* latest = index_.find_latest(name);
  if (latest) return find_matches(latest->id);
  return make_query_error(
      index_.has_ended_version(name) ? ErrorCode::withdrawn : ErrorCode::not_found, name);
}

Result<CatalogPage> RecordStore::find_matches(StreamId id) {
  return find_stream(id).and_then([&](const StreamPtr& stream) {
    const auto source = stream->cut ? find_stream(stream->cut->source) : stream;
    return source.map([&](const StreamPtr&) { return CatalogPage{{stream}, 1}; });
  });
}

Result<CatalogPage> RecordStore::find_matches(const CatalogQuery& query) {
  const auto matches = index_.list_catalog(query);
  CatalogPage page{.total_count = matches.size()};
  for (std::size_t index = query.offset;
       index < matches.size() && index - query.offset < query.limit; ++index) {
    if (const auto stream = find_stream(matches[index]->id)) page.streams.push_back(*stream);
  }
  return page;
}

std::optional<SignedRecord> RecordStore::find_withdrawal(const Query& query) {
  std::optional<Fingerprint> withdrawal;
  if (const auto* name = std::get_if<ndn::Name>(&query)) {
    withdrawal = index_.find_withdrawal(get_content_name(*name));
  } else if (const auto* id = std::get_if<StreamId>(&query); id && index_.find_stream(*id)) {
    withdrawal = index_.find_withdrawal(*index_.find_stream(*id)->name);
  }
  return withdrawal ? load_record(*withdrawal) : std::nullopt;
}

}  // namespace ridgecast::directory
