#include "directory/record_index.hpp"

#include <boost/range/adaptor/reversed.hpp>

namespace ridgecast::directory {
namespace {

/// A page of history ends with the name that brings it to this many versions and withdrawals.
constexpr std::size_t kHistoryPageSize = 1000;

/// How long a revocation waits for its lists and its cutoff, whose only holder may have gone.
constexpr Duration kPrerequisiteTimeout = 30s;

/// The memory that any record takes, with its age and fingerprint.
constexpr std::size_t kBaseEntryBytes = 480;

constexpr std::size_t get_list_bytes(std::size_t list_size) { return 64 * list_size; }

/// The memory that a record with `list_size` identifiers takes, allocator overhead included.
std::size_t get_entry_bytes(const ndn::Name& name, std::size_t list_size) {
  return kBaseEntryBytes + name.get_value().size() + get_list_bytes(list_size);
}

std::size_t get_entry_bytes(const Withdrawal& withdrawal) {
  return get_entry_bytes(withdrawal.name,
                         withdrawal.other_versions ? withdrawal.other_versions->size() : 0);
}

std::size_t get_entry_bytes(const StreamEntry& entry) {
  std::size_t byte_count = 0;
  for (const Revision& revision : entry.revisions)
    byte_count += get_entry_bytes(*entry.name, revision.ancestors.size());
  return byte_count;
}

/// Orders live feeds by name, then clips, newest first, then prefixes.
auto make_catalog_key(StreamKind kind, std::chrono::seconds published_at, const ndn::Name& name) {
  return std::tuple<StreamKind, std::int64_t, const ndn::Name&>(
      kind, kind == StreamKind::clip ? ~published_at.count() : 0, name);
}

auto make_catalog_key(const StreamEntry& entry) {
  const Revision& revision = entry.get_revision();
  return make_catalog_key(revision.kind, revision.provenance.published_at, *entry.name);
}

bool is_before_in_catalog(const StreamEntry* left, const StreamEntry* right) {
  return make_catalog_key(*left) < make_catalog_key(*right);
}

}  // namespace

RecordIndex::RecordIndex(Scheduler& scheduler, TrustStore& trust, const RecordAges& ages,
                         TombstoneTable& tombstones, Events events, NodeRole role)
    : scheduler_(scheduler),
      trust_(trust),
      ages_(ages),
      tombstones_(tombstones),
      events_(std::move(events)),
      role_(role),
      refresh_timer_(scheduler, [this] { refresh_streams(); }),
      revocation_timer_(scheduler, [this] {
        apply_pending_revocations();
        refresh_streams();
      }) {}

bool RecordIndex::is_superseded(const DecodedRecord& record, Fingerprint fingerprint) const {
  if (const auto* announcement = std::get_if<Announcement>(&record.body))
    return announcements_.has_higher_rank(announcement->id, {false, fingerprint});
  if (const auto* clearance = std::get_if<AnnouncementClearance>(&record.body))
    return announcements_.has_higher_rank(clearance->id, {true, fingerprint});
  if (const auto* part = std::get_if<ShowPart>(&record.body))
    return show_table_.is_superseded(*part, record.signer, fingerprint);
  const auto* setting = std::get_if<TimeSetting>(&record.body);
  return setting && site_times_.is_superseded({*setting, fingerprint});
}

void RecordIndex::insert_record(const DecodedRecord& record, const Provenance& provenance) {
  fingerprints_.insert(provenance.fingerprint);
  std::visit([&](const auto& body) { insert_body(body, provenance); }, record.body);
}

void RecordIndex::insert_body(const StreamDescription& description, const Provenance& provenance) {
  const StreamId id = compute_stream_id(description.name, description.version);
  auto& [name, name_entry] = *names_.try_emplace(description.name).first;
  const auto [position, is_new] =
      streams_.try_emplace(id, StreamEntry{id, &name, description.version});
  StreamEntry& entry = position->second;
  if (is_new) {
    name_entry.versions.insert(std::ranges::lower_bound(name_entry.versions, description.version,
                                                        std::greater(), &StreamEntry::version),
                               &entry);
  }
  Revision revision(description, provenance);
  const auto next =
      std::ranges::lower_bound(entry.revisions, revision.get_rank(), {}, &Revision::get_rank);
  if (next != entry.revisions.end() && next->get_rank() == revision.get_rank())
    return mark_stale(entry);
  used_bytes_ += get_entry_bytes(name, revision.ancestors.size());
  for (const StreamId ancestor : revision.ancestors) cuts_by_ancestor_.emplace(ancestor, id);
  entry.revisions.insert(next, std::move(revision));
  mark_stale(entry);
}

void RecordIndex::insert_body(const Withdrawal& withdrawal, const Provenance& provenance) {
  NameEntry& name = names_[withdrawal.name];
  if (std::ranges::any_of(name.withdrawals, [&](const WithdrawalEntry& other) {
        return other.provenance.fingerprint == provenance.fingerprint;
      })) {
    return;
  }
  const bool is_from_site = provenance.signer == trust_.get_site_certificate()->public_key.get_id();
  name.withdrawals.insert(
      std::ranges::lower_bound(name.withdrawals, withdrawal.version, std::greater(),
                               &Withdrawal::version),
      {withdrawal, provenance, is_from_site && !withdrawal.is_reversible, is_from_site});
  used_bytes_ += get_entry_bytes(withdrawal);
  for (const StreamEntry* entry : name.versions) mark_stale(*entry);
}

void RecordIndex::insert_body(const Restoration& restoration, const Provenance& provenance) {
  restorations_[restoration.withdrawal] = provenance.fingerprint;
  for (const StreamEntry* entry : get_name_entry(restoration.name).versions) mark_stale(*entry);
}

void RecordIndex::insert_body(const Revocation& revocation, const Provenance& provenance) {
  if (!revocation.is_preliminary) {
    trust_.revoke_key(revocation.key_id);
    events_.on_announcements_changed();
    events_.on_show_changed();
  }
  revocations_.add_revocation(revocation, provenance.fingerprint);
  if (revocations_.find_generation(revocation.key_id) >= revocation.generation ||
      revocation.cutoff_delay)
    are_all_streams_stale_ = true;
  if (revocations_.has_pending_revocations())
    revocation_timer_.start_no_later_than(scheduler_.now() + kPrerequisiteTimeout);
}

void RecordIndex::apply_pending_revocations() {
  revocation_timer_.cancel();
  are_all_streams_stale_ |= revocations_.has_pending_revocations();
  revocations_.apply_pending_revocations();
}

void RecordIndex::insert_body(const TimeSetting& setting, const Provenance& provenance) {
  are_all_streams_stale_ = true;
  if (site_times_.contains({setting, provenance.fingerprint})) return;
  used_bytes_ += kBaseEntryBytes;
  drop_site_times(site_times_.add_setting({setting, provenance.fingerprint}));
  trust_.set_site_time(site_times_.find_latest()->first.time);
}

void RecordIndex::insert_body(const RevocationCutoff& cutoff, const Provenance& provenance) {
  revocations_.add_cutoff(cutoff, provenance.fingerprint);
  are_all_streams_stale_ = true;
}

void RecordIndex::insert_body(const ErasureOrder& order, const Provenance& /*provenance*/) {
  for (const StreamId id : order.streams) {
    if (erased_streams_.insert(id).second) used_bytes_ += get_list_bytes(1);
    if (const StreamEntry* entry = find_stream(id)) mark_stale(*entry);
    for (const StreamEntry* cut : list_descendants(id)) mark_stale(*cut);
  }
}

void RecordIndex::insert_body(const FeedEnd& feed_end, const Provenance& provenance) {
  insert_feed_end(compute_stream_id(feed_end.name, feed_end.version),
                  {.segment_count = feed_end.segment_count,
                   .provenance = provenance,
                   .is_lower_bound = feed_end.is_lower_bound,
                   .is_from_origin = feed_end.is_from_origin,
                   .generations = feed_end.generations,
                   .is_from_successor = feed_end.is_from_successor});
}

void RecordIndex::insert_body(const FeedProgress& progress, const Provenance& provenance) {
  insert_feed_end(compute_stream_id(progress.name, progress.version),
                  {progress.segment_count, provenance, progress.revision});
}

void RecordIndex::insert_feed_end(StreamId id, const FeedEndEntry& feed_end) {
  std::vector<FeedEndEntry>& entries = feed_ends_[id];
  if (std::ranges::any_of(entries, [&](const FeedEndEntry& other) {
        return other.provenance.fingerprint == feed_end.provenance.fingerprint;
      })) {
    return;
  }
  entries.push_back(feed_end);
  used_bytes_ += kBaseEntryBytes;
  if (const StreamEntry* entry = find_stream(id)) mark_stale(*entry);
}

void RecordIndex::insert_body(const Announcement& announcement, const Provenance& provenance) {
  replace_announcement(announcement.id, provenance, announcement);
}

void RecordIndex::insert_body(const AnnouncementClearance& clearance,
                              const Provenance& provenance) {
  replace_announcement(clearance.id, provenance, std::nullopt);
}

void RecordIndex::insert_body(const ShowPart& part, const Provenance& provenance) {
  for (const Fingerprint superseded :
       show_table_.insert_part(part, provenance.signer, provenance.fingerprint))
    drop_record(superseded);
  events_.on_show_changed();
}

void RecordIndex::replace_announcement(AnnouncementId id, const Provenance& provenance,
                                       std::optional<Announcement> announcement) {
  const std::size_t previous_count = announcements_.count_records();
  if (const auto replaced = announcements_.replace_record(
          id, provenance.fingerprint, provenance.signer, std::move(announcement)))
    drop_record(*replaced);
  used_bytes_ += (announcements_.count_records() - previous_count) *
                 (kBaseEntryBytes + kMaxAnnouncementTextSize + kMaxLabelPatternsSize);
  events_.on_announcements_changed();
}

void RecordIndex::evict_streams(const std::function<bool(const StreamEntry&)>& should_evict) {
  std::erase_if(streams_, [&](const auto& item) {
    const StreamEntry& entry = item.second;
    if (!should_evict(entry)) return false;
    for (const Revision& revision : entry.revisions) {
      drop_record(revision.provenance.fingerprint);
      for (const StreamId ancestor : revision.ancestors)
        cuts_by_ancestor_.erase({ancestor, entry.id});
    }
    used_bytes_ -= get_entry_bytes(entry);
    expiry_queue_.erase({entry.next_expiry, entry.id});
    unfinished_feeds_.erase(entry.id);
    std::erase(names_[*entry.name].versions, &entry);
    return true;
  });
  erase_unused_names();
}

std::vector<Tombstone> RecordIndex::evict_ended_records(std::size_t max_bytes) {
  erase_withdrawals(
      [&](const WithdrawalEntry& withdrawal) { return is_void(withdrawal.provenance); });
  std::vector<const StreamEntry*> candidates;
  for (const auto& [id, entry] : streams_) {
    // A tombstone would end custody.
    if (entry.status.custody_state == VersionState::active) continue;
    if (entry.status.is_servable() || !list_descendants(id).empty()) continue;
    // Without its head, a name would resolve to a version that was replaced.
    if (count_versions(*entry.name) == 1 || find_head(*entry.name) != &entry)
      candidates.push_back(&entry);
  }
  // Of the streams that can return, the newest go first: a thief's flood is newer than the
  // recording.
  std::ranges::stable_sort(candidates, {}, [&](const StreamEntry* entry) {
    const VersionState state = entry->status.state;
    return std::pair(state == VersionState::untrusted || state == VersionState::withdrawn,
                     ages_.get_age(entry->revisions.front().provenance.fingerprint));
  });
  std::set<StreamId> victims;
  std::vector<Tombstone> tombstones;
  std::size_t remaining_bytes = used_bytes_;
  for (const StreamEntry* entry : candidates) {
    if (remaining_bytes <= max_bytes) break;
    victims.insert(entry->id);
    tombstones.push_back({entry->id, entry->status.state});
    remaining_bytes -= get_entry_bytes(*entry);
  }
  tombstones_.add_tombstones(tombstones);
  evict_streams([&](const StreamEntry& entry) { return victims.contains(entry.id); });
  if (!tombstones.empty()) evict_unused_records();
  compact_erasures();
  return tombstones;
}

void RecordIndex::compact_erasures() {
  for (auto& [name, name_entry] : names_) {
    if (!name_entry.versions.empty()) continue;
    std::erase_if(name_entry.withdrawals, [&](const WithdrawalEntry& withdrawal) {
      if (!withdrawal.is_erasure || !withdrawal.other_versions) return false;
      std::vector<std::uint64_t> versions = *withdrawal.other_versions;
      versions.push_back(withdrawal.version);
      for (const std::uint64_t version : versions)
        erased_sources_.insert(compute_stream_id(withdrawal.name, version));
      // The record is still replicated, so its age and fingerprint take one more identifier's
      // space.
      used_bytes_ += get_list_bytes(versions.size() + 1);
      used_bytes_ -= get_entry_bytes(withdrawal);
      return true;
    });
  }
  erase_unused_names();
}

void RecordIndex::evict_withdrawals() {
  erase_withdrawals([](const WithdrawalEntry&) { return true; });
  for (const auto& [withdrawal, restoration] : restorations_) drop_record(restoration);
  restorations_.clear();
  evict_unused_records();
}

void RecordIndex::evict_unused_records() {
  std::erase_if(feed_ends_, [&](const auto& item) {
    if (streams_.contains(item.first)) return false;
    for (const FeedEndEntry& feed_end : item.second) drop_record(feed_end.provenance.fingerprint);
    used_bytes_ -= item.second.size() * kBaseEntryBytes;
    return true;
  });
  std::set<Fingerprint> required_times;
  for (const auto& [id, entry] : streams_) {
    for (const Revision& revision : entry.revisions) {
      if (const auto* time = site_times_.find_first_after(revision.provenance.signer_not_after))
        required_times.insert(time->second);
    }
  }
  for (const auto& [name, name_entry] : names_) {
    for (const WithdrawalEntry& withdrawal : name_entry.withdrawals) {
      if (const auto* time = site_times_.find_first_after(withdrawal.provenance.signer_not_after))
        required_times.insert(time->second);
    }
  }
  drop_site_times(site_times_.erase_settings_except(required_times));
}

void RecordIndex::drop_site_times(std::span<const Fingerprint> fingerprints) {
  for (const Fingerprint fingerprint : fingerprints) drop_record(fingerprint);
  used_bytes_ -= fingerprints.size() * kBaseEntryBytes;
}

void RecordIndex::erase_withdrawals(
    const std::function<bool(const WithdrawalEntry&)>& should_erase) {
  for (auto& item : names_) {
    std::erase_if(item.second.withdrawals, [&](const WithdrawalEntry& withdrawal) {
      if (!should_erase(withdrawal)) return false;
      drop_record(withdrawal.provenance.fingerprint);
      used_bytes_ -= get_entry_bytes(withdrawal);
      return true;
    });
  }
  erase_unused_names();
}

void RecordIndex::drop_record(Fingerprint fingerprint) {
  fingerprints_.erase(fingerprint);
  calendar_dependent_records_.erase(fingerprint);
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

const StreamEntry* RecordIndex::find_head(const ndn::Name& name) const {
  return find_head(get_name_entry(name));
}

const StreamEntry* RecordIndex::find_latest(const ndn::Name& name) const {
  const StreamEntry* head = find_head(name);
  return is_playable(head) ? head : nullptr;
}

std::vector<const StreamEntry*> RecordIndex::list_catalog(const CatalogQuery& query) const {
  std::vector<const StreamEntry*> matches;
  const auto add_if_match = [&](const StreamEntry* entry) {
    if (is_playable(entry) && (!query.kind || entry->get_revision().kind == query.kind)) {
      matches.push_back(entry);
    }
  };
  if (query.is_version_list) {
    std::ranges::for_each(get_name_entry(query.prefix).versions, add_if_match);
    std::ranges::reverse(matches);
    return matches;
  }
  for (auto name = names_.lower_bound(query.prefix);
       name != names_.end() && query.prefix.is_prefix_of(name->first); ++name) {
    add_if_match(find_head(name->second));
  }
  if (const auto& after = query.after) {
    std::erase_if(matches, [&](const StreamEntry* entry) {
      return make_catalog_key(*entry) <=
             make_catalog_key(after->kind, after->published_at, after->name);
    });
  }
  const std::size_t offset = std::min(query.offset, matches.size());
  const std::size_t sorted_count = offset + std::min(query.limit, matches.size() - offset);
  const auto page_begin = matches.begin() + offset;
  if (offset > 0) std::ranges::nth_element(matches, page_begin, is_before_in_catalog);
  std::ranges::partial_sort(page_begin, matches.begin() + sorted_count, matches.end(),
                            is_before_in_catalog);
  return matches;
}

bool RecordIndex::is_version_withdrawn(const ndn::Name& name, std::uint64_t version) const {
  const StreamEntry* entry = find_stream(compute_stream_id(name, version));
  return std::ranges::any_of(
      get_name_entry(name).withdrawals, [&](const WithdrawalEntry& withdrawal) {
        return is_in_force(withdrawal) &&
               (entry ? covers_stream(withdrawal, *entry) : withdrawal.covers_version(version));
      });
}

std::vector<std::uint64_t> RecordIndex::list_arrival_hashes(const ArrivalCutoff& cutoff) const {
  std::vector<std::pair<Age, Fingerprint>> records;
  for (const auto& [id, entry] : streams_) {
    // A full directory evicts these, at a different time on each node.
    if (entry.status.state == VersionState::expired || entry.status.state == VersionState::erased)
      continue;
    for (const Revision& revision : entry.revisions) {
      const Provenance& record = revision.provenance;
      if (record.signer != cutoff.signer) continue;
      if (const Age age = ages_.get_calendar_age(record.fingerprint); age >= cutoff.age)
        records.emplace_back(age, record.fingerprint);
    }
  }
  std::ranges::sort(records, std::greater());
  std::vector<std::uint64_t> hashes{0};
  for (const auto& [age, fingerprint] : records) hashes.push_back(hashes.back() + fingerprint);
  return hashes;
}

std::vector<NameHistory> RecordIndex::list_history(const HistoryQuery& query) const {
  const auto describe_record = [&](const Provenance& record) {
    return RecordHistory{record.fingerprint, record.signer, ages_.get_age(record.fingerprint),
                         ages_.get_wall_clock_age(record.fingerprint), record.published_at};
  };
  const auto get_cutoff_segment = [&](const StreamEntry& entry) -> SegmentNumber {
    const Revision& revision = entry.get_revision();
    if (!revocations_.has_cutoff(revision.provenance.signer)) return kAnySegment;
    return is_void(revision.provenance) ? 0 : get_kept_limit(entry, revision);
  };
  std::vector<NameHistory> page;
  std::size_t item_count = 0;
  for (auto name = query.after ? names_.upper_bound(*query.after)
                               : names_.lower_bound(query.prefix);
       name != names_.end() && query.prefix.is_prefix_of(name->first) &&
       item_count < kHistoryPageSize;
       ++name) {
    NameHistory& history = page.emplace_back(NameHistory{name->first});
    for (const StreamEntry* entry : boost::adaptors::reverse(name->second.versions)) {
      const Provenance& current = entry->get_revision().provenance;
      VersionHistory& version =
          history.versions.emplace_back(VersionHistory{entry->version, entry->status.state});
      version.is_kept_by_revocation = !is_void(current) && trust_.is_revoked(current.signer);
      version.has_expired_key = !is_void(current) && !is_trusted(entry->get_revision());
      const std::vector<StreamId>& ancestors = entry->get_revision().ancestors;
      const StreamEntry* source = ancestors.empty() ? nullptr : find_stream(ancestors.front());
      version.cutoff_segment = get_cutoff_segment(*entry);
      version.is_after_revocation_cutoff =
          (is_void(current) && revocations_.has_cutoff(current.signer)) ||
          (source && entry->get_revision().get_source_end() > get_cutoff_segment(*source));
      version.underlying_state = version.state;
      if (version.state == VersionState::expired || version.state == VersionState::cut_source) {
        version.underlying_state = std::max(
            evaluate_site_orders(*entry),
            is_trusted(entry->get_revision()) ? VersionState::active : VersionState::untrusted);
      }
      version.kind = entry->get_revision().kind;
      version.ancestors = ancestors;
      version.source_end_segment = entry->get_revision().get_source_end();
      for (const Revision& revision : entry->revisions) {
        RecordHistory& record =
            version.revisions.emplace_back(describe_record(revision.provenance));
        record.revision = revision.number;
        record.next_segment = revision.segment_count.value_or(revision.start_segment);
        record.segment_count = revision.segment_count;
        const RevocationTable::Effect effect = get_revocation_effect(revision.provenance);
        if (effect.revocation && !effect.is_void)
          record.kept_segment_limit = get_kept_limit(*entry, revision);
      }
      version.is_ended_by_expiry =
          entry->get_revision().is_running_feed() && find_time_since(current.signer_not_after);
      version.is_ended_by_revocation =
          entry->get_revision().is_running_feed() &&
          (trust_.is_revoked(current.signer) || trust_.is_revoked(entry->get_revision().origin)) &&
          !evaluate_feed_length(*entry).is_certain;
      for (const FeedEndEntry& feed_end : get_feed_ends(entry->id)) {
        RecordHistory record = describe_record(feed_end.provenance);
        if (feed_end.progress_revision) {
          record.next_segment = feed_end.segment_count;
          record.revision = *feed_end.progress_revision;
          version.progress_reports.push_back(record);
        } else if (record.signer == entry->get_revision().origin || feed_end.is_from_successor) {
          record.segment_count = feed_end.segment_count;
          version.origin_ends.push_back(record);
        }
      }
    }
    for (const WithdrawalEntry& withdrawal : name->second.withdrawals) {
      if (withdrawal.is_erasure || restorations_.contains(withdrawal.provenance.fingerprint) ||
          (withdrawal.is_from_site && covers_only_erased_streams(withdrawal))) {
        continue;
      }
      history.withdrawals.push_back(describe_record(withdrawal.provenance));
    }
    item_count += history.versions.size() + name->second.withdrawals.size();
  }
  return page;
}

std::optional<Fingerprint> RecordIndex::find_withdrawal(const ndn::Name& name) const {
  for (const WithdrawalEntry& withdrawal : get_name_entry(name).withdrawals) {
    if (is_in_force(withdrawal)) return withdrawal.provenance.fingerprint;
  }
  return std::nullopt;
}

std::set<Fingerprint> RecordIndex::list_corrections(const StreamEntry& entry) const {
  std::set<Fingerprint> corrections;
  if (get_generations().site_time > 0) corrections.insert(site_times_.find_latest()->second);
  const auto add_revocation = [&](const Provenance& record) {
    // The record that keeps `record` may be preliminary.
    for (const auto revocation : {revocations_.get_effect(record).revocation,
                                  revocations_.find_revocation(record.signer)}) {
      if (revocation) corrections.insert(*revocation);
    }
    if (const auto* cutoff = revocations_.find_cutoff(record.signer))
      corrections.insert(cutoff->fingerprint);
  };
  std::vector<StreamId> ids = entry.get_revision().ancestors;
  ids.push_back(entry.id);
  for (const StreamId id : ids) {
    const StreamEntry* stream = find_stream(id);
    if (!stream) continue;
    for (const Revision& revision : std::span(stream->revisions).subspan(stream->current_index)) {
      add_revocation(revision.provenance);
      if (const auto* time = site_times_.find_first_after(revision.provenance.signer_not_after))
        corrections.insert(time->second);
    }
    if (const auto limit = revocations_.get_erasure_limit(*stream); limit.segment != kAnySegment)
      corrections.insert({limit.revision, limit.revocation});
    for (const Provenance& record : list_length_records(*stream)) {
      corrections.insert(record.fingerprint);
      add_revocation(record);
    }
    for (const WithdrawalEntry& withdrawal : get_name_entry(*stream->name).withdrawals) {
      if (!covers_stream(withdrawal, *stream)) continue;
      add_revocation(withdrawal.provenance);
      if (const auto* time = site_times_.find_first_after(withdrawal.provenance.signer_not_after))
        corrections.insert(time->second);
      const auto restoration = restorations_.find(withdrawal.provenance.fingerprint);
      if (restoration != restorations_.end()) corrections.insert(restoration->second);
    }
  }
  return corrections;
}

std::vector<Fingerprint> RecordIndex::list_revoked_records(const StreamEntry& entry) const {
  const Revision& revision = entry.get_revision();
  if (is_void(revision.provenance) || (entry.status.state == VersionState::expired &&
                                       get_kept_limit(entry, revision) != kAnySegment)) {
    return {revision.provenance.fingerprint};
  }
  const StreamEntry* source =
      revision.ancestors.empty() ? nullptr : find_stream(revision.ancestors.front());
  if (source && (is_void(source->get_revision().provenance) ||
                 revision.get_source_end() > get_kept_limit(*source, source->get_revision()))) {
    return {source->status.fingerprint, revision.provenance.fingerprint};
  }
  return {};
}

bool RecordIndex::has_ended_version(const ndn::Name& name) const {
  return find_withdrawal(name) ||
         std::ranges::any_of(get_name_entry(name).versions, [](const StreamEntry* stream) {
           return stream->status.state != VersionState::active;
         });
}

std::size_t RecordIndex::count_versions(const ndn::Name& name) const {
  return get_name_entry(name).versions.size();
}

std::uint64_t RecordIndex::get_highest_version(const ndn::Name& name) const {
  const NameEntry& entry = get_name_entry(name);
  const StreamEntry* head = find_head(entry);
  std::uint64_t highest = head ? head->version : 0;
  // An ended version counts, because it may be restored; but it must not exhaust the versions.
  const auto add_version = [&](std::uint64_t version) {
    if (version < kMinImplausibleVersion) highest = std::max(highest, version);
  };
  for (const StreamEntry* stream : entry.versions) add_version(stream->version);
  for (const WithdrawalEntry& withdrawal : entry.withdrawals) add_version(withdrawal.version);
  return highest;
}

Generations RecordIndex::get_generations() const {
  const SiteTimeHistory::Entry* site_time = site_times_.find_latest();
  return {site_time ? site_time->first.generation : 0, revocations_.get_highest_generation()};
}

const RecordIndex::NameEntry& RecordIndex::get_name_entry(const ndn::Name& name) const {
  static const NameEntry kUnknownName;
  const auto found = names_.find(name);
  return found == names_.end() ? kUnknownName : found->second;
}

std::vector<const StreamEntry*> RecordIndex::list_descendants(StreamId ancestor) const {
  std::vector<const StreamEntry*> cuts;
  for (auto cut = cuts_by_ancestor_.lower_bound({ancestor, {}});
       cut != cuts_by_ancestor_.end() && cut->first == ancestor; ++cut) {
    cuts.push_back(find_stream(cut->second));
  }
  return cuts;
}

}  // namespace ridgecast::directory
