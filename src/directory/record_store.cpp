#include "directory/record_store.hpp"

#include <fmt/format.h>

#include "base/storage_codec.hpp"
#include "content/naming.hpp"
#include "directory/record_site.hpp"
#include "security/signed_data.hpp"

namespace ridgecast::directory {
namespace {

/// The number is the format version.
constexpr std::string_view kOfferedCountKey = "directory-offered/1/count";

constexpr std::size_t kMaxUnusedStreamCount = 512;

constexpr std::size_t kPhoneEvictionThreshold = 160 << 10;
/// A new record of this age has crossed a partition, so neighbours may hold it with a lower one.
constexpr Age kMinDelayedRecordAge = 30s;

bool sets_time_after(const DecodedRecord& record, SiteTime limit) {
  const auto* setting = std::get_if<TimeSetting>(&record.body);
  return setting && setting->time > limit;
}

/// Returns true if an age in `report` exceeds that in `known` by more than its tolerance.
bool is_age_correction(AgeReport known, AgeReport report) {
  const Age known_calendar_age = std::max<Age>(known.age, known.calendar_age);
  // The comparison is in seconds, in which no reported value overflows.
  return report.age > known.age + kAgeTolerance ||
         report.calendar_age >
             std::chrono::ceil<std::chrono::seconds>(known_calendar_age + kCalendarAgeTolerance);
}

/// Returns true if a node with `known_records` accepts the age that a sender reports for `record`.
bool is_age_accepted(const SignedRecord& record, std::optional<KeyRole> sender_role,
                     const FingerprintSet& known_records) {
  if (sender_role != KeyRole::publisher || record.age == 0s) return sender_role == KeyRole::pole;
  // A cutoff is relative to its signing, which may be long before the publisher reaches a pole.
  if (known_records.contains(get_fingerprint(record.packet))) return false;
  const auto decoded = decode_record(record.packet);
  return decoded && std::holds_alternative<RevocationCutoff>(decoded->body);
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
    case ErrorCode::not_ready:
      return make_error(
          code, fmt::format("cannot resolve {}: the site's directory has yet to reach this node",
                            subject));
    default:
      return make_error(code, fmt::format("cannot resolve {}: {}", subject, to_string(code)));
  }
}

RecordStore::RecordStore(Environment& environment, TrustStore& trust, NodeRole role,
                         SiteTime node_not_after, std::size_t max_index_bytes)
    : environment_(environment),
      trust_(trust),
      role_(role),
      is_replica_(role != NodeRole::phone),
      node_not_after_(node_not_after),
      max_index_bytes_(max_index_bytes),
      archive_(environment, is_replica_),
      ages_(environment, is_replica_),
      tombstones_(environment, is_replica_),
      index_(environment.scheduler, trust, ages_, tombstones_,
             {std::bind_front(&RecordStore::on_status_changed, this),
              std::bind_front(&RecordStore::on_record_dropped, this),
              [this] { listeners_.on_announcements_changed(); },
              [this] { listeners_.on_show_changed(); }},
             role) {
  load_index();
}

void RecordStore::load_index() {
  if (const auto count =
          is_replica_ ? environment_.storage.read_value(kOfferedCountKey) : std::nullopt)
    offered_record_count_ = decode_checked_value(*count).read_var_number();
  const bool has_arrival_times = !ages_.empty();
  archive_.scan_records([&](ArchivedRecord record) {
    // Earlier versions let two sites write one store. The other site's records stay on the disk.
    const NodeId site_id = trust_.get_site_certificate()->public_key.get_id();
    const auto decoded = decode_record(record.packet);
    if (get_site_id(record).value_or(site_id) != site_id) {
      if (const auto* stream = decoded ? std::get_if<StreamDescription>(&decoded->body) : nullptr)
        other_site_streams_.insert(compute_stream_id(stream->name, stream->version));
      return environment_.counters.increment("drop.record_of_other_site");
    }
    if (!decoded) return environment_.counters.increment("drop.record_corrupt_on_disk");
    if (sets_time_after(*decoded, node_not_after_))
      return on_record_dropped(get_fingerprint(record.packet));
    // A store from before arrival times were measured has only the publisher's clock.
    if (const auto* stream = std::get_if<StreamDescription>(&decoded->body);
        stream && !has_arrival_times && stream->published_at > 0s) {
      record.calendar_age = environment_.read_wall_clock() - stream->published_at;
    }
    index_record(*decoded, record);
    if (role_ == NodeRole::publisher && has_arrival_times && ages_.lacks_confirmations())
      ages_.mark_unconfirmed(get_fingerprint(record.packet));
  });
  index_.apply_pending_revocations();
  if (index_.get_used_bytes() > get_eviction_threshold()) index_.compact_erasures();
  index_.refresh_streams();
}

CustodyState RecordStore::get_custody_state(SegmentKey key) const {
  const CustodyState state = index_.get_custody_state(key);
  const bool is_of_other_site =
      other_site_streams_.contains(key.stream) && !index_.find_stream(key.stream);
  return is_of_other_site ? std::max(state, CustodyState::suspended) : state;
}

void RecordStore::index_record(const DecodedRecord& decoded, const ArchivedRecord& record) {
  const Fingerprint fingerprint = get_fingerprint(record.packet);
  if (index_.is_superseded(decoded, fingerprint)) return on_record_dropped(fingerprint);
  ages_.raise_age(fingerprint, record.get_age_report());
  // The keys that a correction leaves expired have been so since the setting that it replaces.
  if (const auto* setting = std::get_if<TimeSetting>(&decoded.body)) {
    remember_setting_ages();
    const auto replaced = setting_ages_.find(setting->replaced_setting.value_or(fingerprint));
    if (setting->replaced_setting && replaced != setting_ages_.end()) {
      auto [report, read_at] = replaced->second;
      const Duration elapsed = environment_.now() - read_at;
      report.age += std::chrono::floor<Age>(elapsed);
      report.calendar_age += std::chrono::floor<std::chrono::seconds>(elapsed);
      ages_.raise_age(fingerprint, report);
    }
  }
  index_.insert_record(decoded, {fingerprint, decoded.signer, record.signer_not_after});
  // A phone gets only the lists that concern its streams, and each reply repeats those.
  if (!is_replica_) index_.apply_pending_revocations();
}

void RecordStore::remember_setting_ages() {
  for (const auto& [setting, fingerprint] : index_.get_site_times().get_entries())
    setting_ages_[fingerprint] = {ages_.get_report(fingerprint), environment_.now()};
}

void RecordStore::bridge_downtime(Fingerprint fingerprint, const TimeSetting& setting) {
  if (role_ == NodeRole::relay &&
      ages_.bridge_downtime(fingerprint, setting.time, index_.list_records_ended_by(fingerprint))) {
    ++age_correction_count_;
  }
}

Result<bool> RecordStore::add_record(const SignedRecord& record) {
  return verify_and_add(record, std::nullopt);
}

Result<bool> RecordStore::add_offered_record(const SignedRecord& record) {
  const bool had_site_records = has_site_records();
  Result<bool> is_new = add_record(record);
  if (!had_site_records && is_new.value_or(false)) {
    // The archive's flush of the record syncs this write too.
    Bytes count;
    ByteWriter(count).write_var_number(++offered_record_count_);
    environment_.storage.write_value(kOfferedCountKey, encode_checked_value(std::move(count)));
  }
  return is_new;
}

bool RecordStore::has_site_records() const {
  return index_.get_fingerprints().list_range({}).size() > offered_record_count_;
}

Result<bool> RecordStore::verify_and_add(const SignedRecord& record,
                                         std::optional<KeyRole> sender_role) {
  const Fingerprint fingerprint = get_fingerprint(record.packet);
  const bool is_known = index_.get_fingerprints().contains(fingerprint);
  if (is_known && unreadable_records_.contains(fingerprint)) replace_unreadable_record(record);
  if (is_known) {
    // If the running ages differ, AgePuller confirms the arrival.
    if (sender_role == KeyRole::pole && ages_.get_age(fingerprint) <= record.age + kAgeTolerance)
      confirm_arrival(fingerprint, record.get_age_report());
    if (is_age_correction(ages_.get_report(fingerprint), record.get_age_report()))
      raise_age(fingerprint, record.get_age_report());
    return false;
  }
  const auto decoded = decode_record(record.packet);
  if (!decoded || record.packet.size() + record.certificate.size() > kMaxRecordSize) {
    return make_error(ErrorCode::invalid_input, "the directory record is malformed or too large");
  }
  auto signer = find_signer(*decoded, record.certificate);
  if (signer && !sender_role && trust_.find_certificate(decoded->signer) != *signer) {
    signer = trust_.add_certificate((*signer)->packet);
  }
  if (!signer) return tl::unexpected(signer.error());
  if (index_.is_superseded(*decoded, fingerprint)) return false;
  if (const Result<> result = check_limits(*decoded, **signer, sender_role); !result) {
    return tl::unexpected(result.error());
  }
  if (!is_signed_by(*ndn::decode_data(record.packet), **signer)) {
    return make_error(ErrorCode::unauthorized, "the signature of the directory record is invalid");
  }

  ArchivedRecord archived{{record.packet, (*signer)->packet, record.age, record.calendar_age},
                          (*signer)->not_after};
  if (find_evicted_state(*decoded) == VersionState::expired) {
    // The age tells the poles that have no tombstone that the stream has expired.
    const auto& description = std::get<StreamDescription>(decoded->body);
    archived.age = std::max<Age>(archived.age, description.retention.value_or(0s));
  }
  if (archived.age >= kMinDelayedRecordAge) ++age_correction_count_;
  archive_.save_record(archived);
  index_record(*decoded, archived);
  if (role_ == NodeRole::publisher && sender_role != KeyRole::pole)
    ages_.mark_unconfirmed(fingerprint);
  if (const auto* setting = std::get_if<TimeSetting>(&decoded->body))
    bridge_downtime(fingerprint, *setting);
  index_.refresh_streams();
  if (const auto* description = std::get_if<StreamDescription>(&decoded->body)) {
    for (const auto& listener : listeners_.on_description) listener(*description);
  }
  return true;
}

void RecordStore::replace_unreadable_record(const SignedRecord& record) {
  const auto decoded = decode_record(record.packet);
  if (!decoded) return;
  const auto signer = find_signer(*decoded, record.certificate);
  if (!signer || !is_signed_by(*ndn::decode_data(record.packet), **signer)) return;
  unreadable_records_.erase(get_fingerprint(record.packet));
  archive_.save_record({{record.packet, (*signer)->packet}, (*signer)->not_after});
}

Result<> RecordStore::check_limits(const DecodedRecord& decoded, const Certificate& signer,
                                   std::optional<KeyRole> sender_role) const {
  if (sender_role != KeyRole::pole && signer.not_after < trust_.get_site_time()) {
    return make_error(ErrorCode::unauthorized,
                      fmt::format("the key '{}' has expired", signer.label));
  }
  // A replica's copy is accepted, or every reconciliation would fetch it again. It stays ended.
  if (!sender_role && find_evicted_state(decoded))
    return make_query_error(ErrorCode::withdrawn, *decoded.find_name());
  // The site key is exempt, so that it can always revoke a key that has filled the directory.
  if (index_.get_used_bytes() >= max_index_bytes_ && signer.role != KeyRole::site) {
    return make_error(
        ErrorCode::quota_exceeded,
        fmt::format("the directory has reached its limit of {} bytes", max_index_bytes_));
  }
  // The nodes that spread a wrong time thus remain neighbours, and can spread its correction.
  if (sets_time_after(decoded, node_not_after_) && (role_ == NodeRole::relay || !sender_role)) {
    return make_error(ErrorCode::invalid_input,
                      "the site time is after the end of this node's certificate, so it would "
                      "disconnect the node");
  }
  return {};
}

std::optional<VersionState> RecordStore::find_evicted_state(const DecodedRecord& decoded) const {
  const auto* description = std::get_if<StreamDescription>(&decoded.body);
  if (!description || tombstones_.empty()) return std::nullopt;
  return tombstones_.find_state(compute_stream_id(description->name, description->version));
}

std::size_t RecordStore::get_eviction_threshold() const {
  return is_replica_ ? max_index_bytes_ / 8 * 7 : kPhoneEvictionThreshold;
}

bool RecordStore::may_have_evicted_streams() const {
  // An eviction leaves about half of the limit in use.
  return !tombstones_.empty() || index_.get_used_bytes() >= max_index_bytes_ / 8 * 3;
}

Bundle RecordStore::add_records(const Bundle& records, std::optional<KeyRole> sender_role) {
  if (!records.empty() && index_.get_used_bytes() > get_eviction_threshold()) {
    evict_records();
  }
  Bundle new_records;
  for (SignedRecord record : records) {
    if (!is_age_accepted(record, sender_role, index_.get_fingerprints())) record.set_age_report({});
    const Result<bool> is_new = verify_and_add(record, sender_role);
    if (!is_new) {
      const bool is_full = is_new.error().code == ErrorCode::quota_exceeded;
      environment_.counters.increment(is_full ? "drop.directory_full" : "drop.record_invalid");
    } else if (*is_new) {
      record.set_age_report(ages_.get_report(get_fingerprint(record.packet)));
      new_records.push_back(std::move(record));
    }
  }
  return new_records;
}

void RecordStore::lower_age(Fingerprint fingerprint, AgeReport report) {
  if (!index_.get_fingerprints().contains(fingerprint)) return;
  report = {std::clamp(report.age, 0ms, kMaxAge),
            std::clamp<std::chrono::seconds>(report.calendar_age, 0s, kMaxRetention)};
  if (!is_age_correction(report, ages_.get_report(fingerprint))) return;
  ages_.erase_age(fingerprint);
  ages_.raise_age(fingerprint, report);
  index_.on_ages_raised();
}

void RecordStore::confirm_arrival(Fingerprint fingerprint, AgeReport report) {
  if (ages_.confirm_record(fingerprint)) lower_age(fingerprint, report);
}

void RecordStore::raise_age(Fingerprint fingerprint, AgeReport report) {
  if (!index_.get_fingerprints().contains(fingerprint)) return;
  const bool is_correction = is_age_correction(ages_.get_report(fingerprint), report);
  if (!is_correction && report.age <= ages_.get_age(fingerprint)) return;
  ages_.raise_age(fingerprint, report);
  index_.on_ages_raised();
  if (!is_correction) return;
  ++age_correction_count_;
  for (const auto& listener : listeners_.on_age_corrected) listener();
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
  if (is_replica_) {
    for (const Tombstone& tombstone : index_.evict_ended_records(max_index_bytes_ / 2)) {
      for (const auto& listener : listeners_.on_custody_change) listener(tombstone.stream);
    }
    return;
  }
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
  const bool is_revised = status.fingerprint != previous.fingerprint ||
                          status.get_end() != previous.get_end() ||
                          status.cut_end_segment != previous.cut_end_segment ||
                          status.stored_count != previous.stored_count ||
                          status.is_length_estimated != previous.is_length_estimated;
  if (status.first_segment > previous.first_segment && status.state != VersionState::active)
    ages_.save_checkpoint();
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
  unreadable_records_.erase(fingerprint);
  archive_.erase_record(fingerprint);
  ages_.erase_age(fingerprint);
}

std::optional<SignedRecord> RecordStore::load_record(Fingerprint fingerprint) {
  if (!index_.get_fingerprints().contains(fingerprint)) return std::nullopt;
  const auto record = archive_.load_record(fingerprint);
  if (record) {
    unreadable_records_.erase(fingerprint);
    const auto [age, calendar_age] = ages_.get_report(fingerprint);
    return SignedRecord{record->packet, record->certificate, age, calendar_age};
  }
  environment_.counters.increment("drop.record_corrupt_on_disk");
  if (record.error().code == ErrorCode::storage_failure) {
    unreadable_records_.insert(fingerprint);
    return std::nullopt;
  }
  index_.drop_record(fingerprint);
  listeners_.on_record_lost();
  return std::nullopt;
}

std::optional<SignedRecord> RecordStore::load_first_revision(StreamId id) {
  const StreamEntry* entry = index_.find_stream(id);
  if (!entry) return std::nullopt;
  const auto first = std::ranges::find_if(entry->revisions, [&](const Revision& revision) {
    return revision.provenance.signer == entry->get_revision().provenance.signer;
  });
  return load_record(first->provenance.fingerprint);
}

Result<StreamPtr> RecordStore::find_stream(StreamId id) {
  const StreamEntry* entry = index_.find_stream(id);
  if (!entry) {
    return make_query_error(
        tombstones_.find_state(id) ? ErrorCode::withdrawn : ErrorCode::not_found, id);
  }
  if (!entry->status.is_servable()) return make_query_error(ErrorCode::withdrawn, id);
  const auto cached = verified_streams_.find(id);
  if (cached != verified_streams_.end()) return cached->second;

  const auto record = load_record(entry->status.fingerprint);
  if (!record) return make_query_error(ErrorCode::not_ready, id);
  const DecodedRecord decoded = *decode_record(record->packet);
  return find_signer(decoded, record->certificate).map([&](const CertificatePtr& signer) {
    const auto stream = std::make_shared<Stream>(
        Stream{std::get<StreamDescription>(decoded.body), id,
               make_versioned_name(*entry->name, entry->version), record->packet, signer});
    stream->cut_end_segment = entry->status.cut_end_segment;
    if (const SegmentNumber stored_count = entry->status.stored_count; stored_count > 0) {
      stream->segment_count = stored_count;
      stream->duration = stored_count * kSegmentDuration;
    }
    if (const SegmentNumber limit = entry->status.get_end(); stream->can_have_segment(limit)) {
      stream->is_length_estimated = entry->status.is_length_estimated;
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
  bool is_complete = true;
  for (std::size_t index = query.offset;
       index < matches.size() && index - query.offset < query.limit; ++index) {
    const auto stream = find_stream(matches[index]->id);
    if (stream) page.streams.push_back(*stream);
    if (!stream && stream.error().code == ErrorCode::not_ready) is_complete = false;
  }
  if (!is_complete) return make_query_error(ErrorCode::not_ready, query);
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
