#include "directory/record_index.hpp"

namespace ridgecast::directory {
namespace {

/// The memory that one stream or withdrawal takes, allocator overhead included.
std::size_t get_entry_bytes(const ndn::Name& name) { return 320 + name.get_value().size(); }

bool is_before_in_catalog(const StreamEntry* left, const StreamEntry* right) {
  if (left->kind != right->kind) return left->kind < right->kind;
  if (left->kind == StreamKind::clip && left->published_at != right->published_at) {
    return left->published_at > right->published_at;
  }
  return *left->name < *right->name;
}

bool is_trusted(const Provenance& provenance, const TrustStore& trust) {
  return !trust.is_revoked(provenance.signer) &&
         provenance.signer_not_after >= trust.get_site_time();
}

}  // namespace

RecordIndex::RecordIndex(TrustStore& trust, Events events)
    : trust_(trust), events_(std::move(events)) {}

bool RecordIndex::is_current(const DecodedRecord& record, Fingerprint fingerprint) const {
  if (const auto* time = std::get_if<SiteTime>(&record.body)) {
    return site_time_record_ <= std::pair(*time, fingerprint);
  }
  const auto* description = std::get_if<StreamDescription>(&record.body);
  if (!description) return !trust_.is_revoked(record.signer);
  const auto* known = find_stream(compute_stream_id(description->name, description->version));
  // An expired stream can return as the source of a cut that arrived after it.
  if (!known || known->state == StreamState::expired) return true;
  return known->state != StreamState::withdrawn &&
         std::pair(known->revision, known->provenance.fingerprint) <=
             std::pair(description->revision, fingerprint);
}

void RecordIndex::insert_record(const DecodedRecord& record, const Provenance& provenance) {
  fingerprints_.insert(provenance.fingerprint);
  std::visit([&](const auto& body) { insert_body(body, provenance); }, record.body);
}

void RecordIndex::insert_body(const StreamDescription& description, const Provenance& provenance) {
  const StreamId id = compute_stream_id(description.name, description.version);
  auto& [name, name_entry] = *names_.try_emplace(description.name).first;
  StreamEntry& entry = streams_[id];
  if (entry.name) {
    const Fingerprint previous = entry.provenance.fingerprint;
    if (previous != provenance.fingerprint) drop_record(previous);
    if (entry.source) cuts_by_source_.erase({*entry.source, id});
  } else {
    name_entry.versions.insert(std::ranges::lower_bound(name_entry.versions, description.version,
                                                        std::greater(), &StreamEntry::version),
                               &entry);
    used_bytes_ += get_entry_bytes(name);
  }
  entry = {.id = id,
           .name = &name,
           .version = description.version,
           .provenance = provenance,
           .published_at = description.published_at,
           .retain_until = description.retain_until.value_or(SiteTime::max()),
           .revision = description.revision,
           .kind = description.kind};
  if (description.cut) {
    entry.source = description.cut->source;
    cuts_by_source_.emplace(*entry.source, id);
  }
  refresh_with_cuts(entry);
}

void RecordIndex::insert_body(const Withdrawal& withdrawal, const Provenance& provenance) {
  NameEntry& name = names_[withdrawal.name];
  name.withdrawals.insert(std::ranges::lower_bound(name.withdrawals, withdrawal.version,
                                                   std::greater(), &WithdrawalEntry::version),
                          {withdrawal.version, provenance});
  used_bytes_ += get_entry_bytes(withdrawal.name);
  for (StreamEntry* entry : name.versions) refresh_with_cuts(*entry);
}

void RecordIndex::insert_body(const Revocation& revocation, const Provenance& /*provenance*/) {
  trust_.revoke_key(revocation.key_id);
  evict_withdrawals([&](const Provenance& other) { return other.signer == revocation.key_id; });
  refresh_all_states();
}

void RecordIndex::insert_body(SiteTime time, const Provenance& provenance) {
  if (site_time_record_ && site_time_record_->second != provenance.fingerprint) {
    drop_record(site_time_record_->second);
  }
  site_time_record_ = {time, provenance.fingerprint};
  trust_.advance_site_time(time);
  refresh_all_states();
}

void RecordIndex::evict_streams(const std::function<bool(const StreamEntry&)>& should_evict) {
  std::erase_if(streams_, [&](const auto& item) {
    const StreamEntry& entry = item.second;
    if (!should_evict(entry)) return false;
    if (!entry.is_tombstone()) drop_record(entry.provenance.fingerprint);
    if (entry.source) cuts_by_source_.erase({*entry.source, entry.id});
    std::erase(names_[*entry.name].versions, &entry);
    used_bytes_ -= get_entry_bytes(*entry.name);
    return true;
  });
  erase_unused_names();
}

void RecordIndex::evict_withdrawals(const std::function<bool(const Provenance&)>& should_evict) {
  for (auto& item : names_) {
    std::erase_if(item.second.withdrawals, [&](const WithdrawalEntry& withdrawal) {
      if (!should_evict(withdrawal.provenance)) return false;
      drop_record(withdrawal.provenance.fingerprint);
      used_bytes_ -= get_entry_bytes(item.first);
      return true;
    });
  }
  erase_unused_names();
}

void RecordIndex::drop_record(Fingerprint fingerprint) {
  fingerprints_.erase(fingerprint);
  events_.on_record_dropped(fingerprint);
}

void RecordIndex::erase_unused_names() {
  std::erase_if(names_, [](const auto& item) {
    return item.second.versions.empty() && item.second.withdrawals.empty();
  });
}

const StreamEntry* RecordIndex::find_stream(StreamId id) const {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : &found->second;
}

const StreamEntry* RecordIndex::find_latest(const ndn::Name& name) const {
  return find_playable(get_name_entry(name));
}

std::vector<const StreamEntry*> RecordIndex::list_catalog(const CatalogQuery& query) const {
  std::vector<const StreamEntry*> matches;
  if (query.is_version_list) {
    for (const StreamEntry* entry : get_name_entry(query.prefix).versions) {
      if (entry->state == StreamState::active && entry->kind == query.kind.value_or(entry->kind))
        matches.push_back(entry);
    }
    std::ranges::reverse(matches);
    return matches;
  }
  for (auto name = names_.lower_bound(query.prefix);
       name != names_.end() && query.prefix.is_prefix_of(name->first); ++name) {
    const StreamEntry* entry = find_playable(name->second);
    if (entry && entry->kind == query.kind.value_or(entry->kind)) matches.push_back(entry);
  }
  const std::size_t offset = std::min(query.offset, matches.size());
  const std::size_t sorted_count = offset + std::min(query.limit, matches.size() - offset);
  std::ranges::partial_sort(matches, matches.begin() + sorted_count, is_before_in_catalog);
  return matches;
}

std::optional<Fingerprint> RecordIndex::find_withdrawal(const ndn::Name& name) const {
  const auto& withdrawals = get_name_entry(name).withdrawals;
  if (withdrawals.empty()) return std::nullopt;
  return withdrawals.front().provenance.fingerprint;
}

bool RecordIndex::has_ended_version(const ndn::Name& name) const {
  const NameEntry& entry = get_name_entry(name);
  return !entry.withdrawals.empty() ||
         std::ranges::any_of(entry.versions, [](const StreamEntry* stream) {
           return stream->state != StreamState::active;
         });
}

std::size_t RecordIndex::count_versions(const ndn::Name& name) const {
  return get_name_entry(name).versions.size();
}

std::uint64_t RecordIndex::get_highest_version(const ndn::Name& name) const {
  const NameEntry& entry = get_name_entry(name);
  const std::uint64_t withdrawn = entry.withdrawals.empty() ? 0 : entry.withdrawals.front().version;
  // A stolen key must not be able to exhaust the versions of a name.
  for (const StreamEntry* stream : entry.versions) {
    if (!trust_.is_revoked(stream->provenance.signer)) return std::max(withdrawn, stream->version);
  }
  return withdrawn;
}

const RecordIndex::NameEntry& RecordIndex::get_name_entry(const ndn::Name& name) const {
  static const NameEntry kUnknownName;
  const auto found = names_.find(name);
  return found == names_.end() ? kUnknownName : found->second;
}

const StreamEntry* RecordIndex::find_playable(const NameEntry& name) const {
  for (const StreamEntry* entry : name.versions) {
    if (entry->state != StreamState::active) continue;
    const StreamEntry* source = entry->source ? find_stream(*entry->source) : entry;
    if (source && source->is_servable()) return entry;
  }
  return nullptr;
}

std::vector<StreamId> RecordIndex::list_cuts(StreamId source) const {
  std::vector<StreamId> cuts;
  for (auto cut = cuts_by_source_.lower_bound({source, {}});
       cut != cuts_by_source_.end() && cut->first == source; ++cut) {
    cuts.push_back(cut->second);
  }
  return cuts;
}

StreamState RecordIndex::evaluate_own_state(const StreamEntry& entry) const {
  const auto& withdrawals = get_name_entry(*entry.name).withdrawals;
  if (!withdrawals.empty() && withdrawals.front().version >= entry.version) {
    return StreamState::withdrawn;
  }
  if (entry.is_tombstone()) return entry.state;
  if (entry.retain_until < trust_.get_site_time()) return StreamState::expired;
  return is_trusted(entry.provenance, trust_) ? StreamState::active : StreamState::untrusted;
}

StreamState RecordIndex::evaluate_state(const StreamEntry& entry) const {
  const StreamState state = evaluate_own_state(entry);
  if (const StreamEntry* source = entry.source ? find_stream(*entry.source) : nullptr) {
    if (evaluate_own_state(*source) == StreamState::withdrawn) return StreamState::withdrawn;
    return is_trusted(source->provenance, trust_) ? state : std::max(state, StreamState::untrusted);
  }
  if (state != StreamState::expired || entry.is_tombstone()) return state;
  const bool has_active_cut = std::ranges::any_of(list_cuts(entry.id), [&](StreamId cut) {
    return evaluate_own_state(*find_stream(cut)) == StreamState::active;
  });
  if (!has_active_cut) return state;
  return is_trusted(entry.provenance, trust_) ? StreamState::cut_source : StreamState::untrusted;
}

void RecordIndex::refresh_state(StreamEntry& entry) {
  if (entry.is_tombstone()) return;
  const StreamState state = evaluate_state(entry);
  if (state == entry.state) return;
  entry.state = state;
  if (!entry.is_servable()) fingerprints_.erase(entry.provenance.fingerprint);
  events_.on_state_changed(entry);
  if (entry.is_tombstone()) drop_record(entry.provenance.fingerprint);
}

void RecordIndex::refresh_with_cuts(StreamEntry& entry) {
  refresh_state(entry);
  for (const StreamId cut : list_cuts(entry.id)) refresh_state(streams_[cut]);
  if (entry.source && streams_.contains(*entry.source)) refresh_state(streams_[*entry.source]);
}

void RecordIndex::refresh_all_states() {
  for (auto& [id, entry] : streams_) refresh_state(entry);
}

}  // namespace ridgecast::directory
