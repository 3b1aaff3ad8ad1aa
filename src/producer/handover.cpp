#include "producer/handover.hpp"

#include <fmt/format.h>

#include "base/storage_codec.hpp"
#include "custody/segment_keys.hpp"

namespace ridgecast::producer {
namespace {

/// The number is the format version.
constexpr std::string_view kReleasedPrefix = "released/1/";
constexpr std::string_view kPublicationPrefix = "publication/1/";
constexpr std::string_view kPresignedEndPrefix = "presigned-end/1/";
/// Beyond this many, the oldest publication that has been handed over is forgotten.
constexpr std::size_t kRememberedPublicationCount = 32;
constexpr Duration kSaveRetryInterval = 2s;

/// Must be called in ascending order of `segment`.
void add_missing_segment(PublicationStatus& status, SegmentNumber segment) {
  if (++status.missing_count > PublicationStatus::kMaxListedMissingCount)
    status.missing_segments.erase(status.missing_segments.begin());
  status.missing_segments.push_back(segment);
}

}  // namespace

Handover::Handover(const CustodyContext& context)
    : context_(context),
      ledger_(context, custody::kPublisherLedgerPrefix),
      replicator_(context, ledger_, /*is_custodian=*/false),
      released_(context.environment, kReleasedPrefix),
      save_timer_(context.environment.scheduler, [this] { repeat_failed_saves(); }) {
  replicator_.set_acknowledgement_listener([this](SegmentKey key, bool is_acknowledged) {
    is_acknowledged ? released_.add_segments(key.stream, key.segment, key.segment + 1)
                    : released_.remove_segments(key.stream, key.segment, key.segment + 1);
    copy_monitor_.discard_count(key);
  });
  context.directory.add_custody_listener(std::bind_front(&Handover::review_stream, this));
  context.datagrams.set_datagram_handler(
      DatagramPort::publisher, [this](NodeId source, ByteSpan body) {
        if (!revisions_.on_datagram(source, body) && !copy_monitor_.on_datagram(source, body))
          replicator_.on_receipt_received(source, body);
      });
  load_publications();
  copy_monitor_.schedule_all_counts();
}

void Handover::load_publications() {
  const std::set<StreamId> released_streams = released_.list_streams();
  std::map<StreamId, StreamPtr> streams;
  for (const StreamId id : ledger_.list_streams()) streams.try_emplace(id);
  for (const StreamId id : released_streams) streams.try_emplace(id);
  context_.environment.storage.scan_prefix(
      kPublicationPrefix, [&](std::string_view key, const Storage::Value& value) {
        ByteReader key_reader(to_bytes(key.substr(kPublicationPrefix.size())));
        StreamPtr& stream = streams[key_reader.read_integer<StreamId>()];
        if (value.size() != 2) return;
        stream = context_.trust.verify_issuer(value[1])
                     .and_then([&](const auto& signer) { return verify_stream(value[0], signer); })
                     .value_or(nullptr);
      });
  for (const auto& [id, stream] : streams) {
    if (stream && is_discarded_clip(*stream)) {
      discard_segments(id);
      continue;
    }
    if (stream) ledger_.erase_corrupt_obligations(*stream);
    load_released_segments(id, stream, released_streams.contains(id));
    if (stream) {
      if (!context_.trust.is_revoked(stream->publisher->public_key.get_id()))
        saved_streams_.push_back(stream);
    } else if (released_streams.contains(id) || context_.directory.is_stream_known(id)) {
      recordless_streams_.insert(id);
    } else {
      // A crash interrupted this clip before its record was published.
      erase_obligations(id);
    }
  }
  std::ranges::stable_sort(saved_streams_, {}, &Stream::published_at);
  for (const StreamPtr& stream : std::vector(saved_streams_)) {
    context_.directory.publish_record(stream->packet, stream->publisher->packet);
    revisions_.load_revision(stream);
  }
  for (const auto& item : streams) review_stream(item.first);
  find_unlisted_streams(streams);
  for (const StreamId id : std::set(unlisted_streams_)) review_stream(id);
}

bool Handover::is_discarded_clip(const Stream& stream) const {
  return stream.kind == StreamKind::clip && !stream.cut &&
         !context_.directory.is_stream_known(stream.id) &&
         released_.get_segments(stream.id).empty() &&
         !context_.store.find_last_segment(stream.id) &&
         !custody::get_stream_range(ledger_.get_obligations(), stream.id);
}

void Handover::find_unlisted_streams(const std::map<StreamId, StreamPtr>& listed_streams) {
  const bool is_damaged = ledger_.has_lost_entries();
  // The segments of forgotten publications are unlisted too.
  if (!is_damaged && listed_streams.size() >= kRememberedPublicationCount) return;
  for (const SegmentKey key : context_.store.list_segments()) {
    if (is_damaged || !context_.store.is_pinned(key)) unlisted_streams_.insert(key.stream);
  }
  if (is_damaged) {
    custody::for_each_version(context_.directory, [&](StreamId id, const VersionHistory& version) {
      if (!version.ancestors.empty()) unlisted_streams_.insert(id);
    });
  }
  std::erase_if(unlisted_streams_, [&](StreamId id) { return listed_streams.contains(id); });
  context_.store.protect_unpinned_segments([&](SegmentKey key) {
    return is_damaged && unlisted_streams_.contains(key.stream) &&
           !context_.directory.is_stream_known(key.stream);
  });
}

void Handover::load_released_segments(StreamId id, const StreamPtr& stream,
                                      bool has_released_record) {
  // Releases that kept no such record erased an obligation only after evicting its segment.
  if (stream && !has_released_record) released_.add_segments(id, 0, count_segments(*stream));
  // Only for an evicted segment is the record evidence enough.
  for (const auto& range : SegmentSet(released_.get_segments(id))) {
    for (SegmentKey key{id, range.lower()}; key.segment < range.upper(); ++key.segment) {
      if (custody::Obligation* obligation = ledger_.find_obligation(key)) {
        if (replicator_.count_copies(*obligation, obligation->layer_count) >= kCustodyCopyCount) {
          ledger_.set_handed_over(*obligation, true);
          replicator_.review_obligation(key);
          continue;
        }
      } else if (!(stream && stream->cut) && context_.store.get_layer_count(key) == 0) {
        continue;
      }
      released_.remove_segments(id, key.segment, key.segment + 1);
    }
  }
}

void Handover::review_stream(StreamId id) {
  const Directory& directory = context_.directory;
  if (directory.is_stream_known(id) && unlisted_streams_.erase(id) > 0) {
    const auto stream = directory.find_stored_stream(id);
    if (stream && (*stream)->origin == context_.identity.get_id() && !find_saved_stream(id))
      recordless_streams_.insert(id);
  }
  if (recordless_streams_.contains(id)) {
    if (const auto stream = directory.find_stored_stream(id)) {
      recordless_streams_.erase(id);
      // The directory is still evaluating its records.
      saved_streams_.push_back(*stream);
      ledger_.erase_corrupt_obligations(**stream);
      failed_saves_[id] = [](const Result<>&) {};
      save_timer_.start_after(0s);
    }
  }
  const StreamPtr stream = find_saved_stream(id);
  if (!stream) return;
  // Poles may evict what is out of custody, so a restoration needs a new hand-over.
  released_.remove_segments(
      id, 0, directory.is_custody_ended(id) ? kAnySegment : directory.get_first_segment(id));
  add_missing_obligations(*stream);
}

void Handover::add_missing_obligations(const Stream& stream) {
  if (context_.directory.is_custody_ended(stream.id)) return;
  for (const auto& range : list_pending_segments(stream.id, count_segments(stream))) {
    for (SegmentNumber segment = range.lower(); segment < range.upper(); ++segment) {
      if (!ledger_.find_obligation({stream.id, segment})) add_obligation(stream, segment);
    }
  }
}

void Handover::add_obligation(const Stream& stream, SegmentNumber segment) {
  const SegmentKey key{stream.id, segment};
  if (!ledger_.find_obligation(key)) released_.remove_segments(stream.id, segment, segment + 1);
  ledger_.add_obligation(key, custody::get_stored_key(stream, segment)).layer_count =
      stream.layer_kbps.size();
  replicator_.review_obligation(key);
}

void Handover::erase_obligations(StreamId stream) {
  while (const auto remaining = custody::get_stream_range(ledger_.get_obligations(), stream)) {
    ledger_.erase_obligation(remaining.front().first);
  }
}

void Handover::add_segments(const Stream& stream, SegmentNumber first, SegmentNumber count) {
  // No power loss may keep a segment of a feed without its record.
  repeat_failed_saves();
  if (stream.kind == StreamKind::clip && !stream.cut) replicator_.record_new_clip(stream.id, count);
  for (SegmentNumber segment = first; segment < first + count; ++segment) {
    add_obligation(stream, segment);
    if (stream.is_running_feed()) replicator_.record_live_edge({stream.id, segment});
  }
  ledger_.commit_changes();
}

void Handover::add_acknowledged_segments(StreamId stream, SegmentNumber count) {
  for (const auto& range : list_pending_segments(stream, count)) {
    for (SegmentNumber segment = range.lower(); segment < range.upper(); ++segment) {
      if (!ledger_.find_obligation({stream, segment}))
        released_.add_segments(stream, segment, segment + 1);
    }
  }
  copy_monitor_.schedule_count(stream);
}

void Handover::save_publication(const StreamPtr& stream,
                                std::function<void(const Result<>&)> on_saved) {
  failed_saves_.erase(stream->id);
  recordless_streams_.erase(stream->id);
  if (const StreamPtr saved = find_saved_stream(stream->id);
      !saved || saved->revision != stream->revision)
    revisions_.add_revision(stream);
  write_publication(stream);
  add_missing_obligations(*stream);
  context_.environment.storage.sync_writes(
      [this, id = stream->id, on_saved = std::move(on_saved)](const Result<>& result) {
        const StreamPtr latest = result ? nullptr : find_saved_stream(id);
        if (latest && context_.store.evict_unpinned_segments())
          return save_publication(latest, on_saved);
        if (latest && latest->kind == StreamKind::live) {
          failed_saves_[id] = on_saved;
          save_timer_.start_after(kSaveRetryInterval);
        }
        on_saved(result);
      });
}

void Handover::save_presigned_end(StreamId id, const Buffer& record) {
  context_.environment.storage.write_value(make_storage_key(kPresignedEndPrefix, id), {record});
}

std::optional<Buffer> Handover::load_presigned_end(StreamId id) const {
  const auto value =
      context_.environment.storage.read_value(make_storage_key(kPresignedEndPrefix, id));
  return value && value->size() == 1 ? std::optional(value->front()) : std::nullopt;
}

void Handover::repeat_failed_saves() {
  for (auto& [id, on_saved] : std::exchange(failed_saves_, {})) {
    if (const StreamPtr stream = find_saved_stream(id))
      save_publication(stream, std::move(on_saved));
  }
}

void Handover::discard_segments(StreamId stream) {
  std::erase_if(saved_streams_, [&](const StreamPtr& saved) { return saved->id == stream; });
  // The ledger's commit syncs it, before the segments are erased.
  context_.environment.storage.erase_value(make_storage_key(kPublicationPrefix, stream));
  released_.erase_stream(stream);
  copy_monitor_.erase_stream(stream);
  ledger_.release_stream(stream);
}

StreamPtr Handover::find_saved_stream(StreamId id) const {
  const auto found = std::ranges::find(saved_streams_, id, &Stream::id);
  return found == saved_streams_.end() ? nullptr : *found;
}

SegmentNumber Handover::count_segments(const Stream& stream) const {
  const auto last_stored = context_.store.find_last_segment(stream.id);
  SegmentNumber count = stream.segment_count.value_or(last_stored ? *last_stored + 1 : 0);
  if (const auto backlog = custody::get_stream_range(ledger_.get_obligations(), stream.id)) {
    count = std::max(count, backlog.back().first.segment + 1);
  }
  const SegmentSet& released = released_.get_segments(stream.id);
  return released.empty() ? count : std::max(count, released.rbegin()->upper());
}

SegmentSet Handover::list_pending_segments(StreamId stream, SegmentNumber count) const {
  return SegmentSet(SegmentInterval(context_.directory.get_first_segment(stream), count)) -
         released_.get_segments(stream);
}

bool Handover::confirm_publication(StreamId id, const Certificate& publisher) {
  const StreamPtr saved = find_saved_stream(id);
  if (!saved || !is_playable(id)) return false;
  const Stream& stream = *saved;
  if (!stream.segment_count || !std::ranges::equal(stream.publisher->packet, publisher.packet)) {
    return false;
  }
  for (SegmentNumber segment = 0; segment < *stream.segment_count && !stream.cut; ++segment) {
    if (context_.store.get_layer_count({id, segment}) < stream.layer_kbps.size()) return false;
  }
  add_segments(stream, 0, *stream.segment_count);
  for (const auto& item : custody::get_stream_range(ledger_.get_obligations(), id)) {
    replicator_.discard_receipts(item.first);
  }
  return true;
}

bool Handover::has_retained_segments(StreamId stream) const {
  return std::ranges::any_of(
      custody::get_stream_range(ledger_.get_obligations(), stream), [&](const auto& item) {
        return item.second.is_retained && context_.store.get_layer_count(item.first) > 0;
      });
}

bool Handover::has_backlog(StreamId stream) const {
  return std::ranges::any_of(
      custody::get_stream_range(ledger_.get_obligations(), stream), [&](const auto& item) {
        return !item.second.is_handed_over && !replicator_.is_lost(item.first, item.second);
      });
}

bool Handover::is_blocked_by_expiry(const Stream& stream) const {
  const SiteTime site_time = context_.trust.get_site_time();
  const bool is_node_expired = context_.identity.certificate->not_after < site_time;
  if ((!is_node_expired && stream.publisher->not_after >= site_time) || !has_backlog(stream.id))
    return false;
  // The node's key has been renewed, and poles take no segment from after the old key's expiry.
  const bool is_previous_key_feed =
      stream.kind == StreamKind::live && stream.origin != context_.identity.get_id();
  // One acknowledgement shows that the record reached the poles in time.
  return is_node_expired || is_previous_key_feed ||
         std::ranges::none_of(
             custody::get_stream_range(ledger_.get_obligations(), stream.id),
             [&](const auto& item) { return replicator_.count_copies(item.second, 1) > 0; });
}

bool Handover::is_playable(StreamId stream) const {
  return context_.directory.find_stream(stream) && !context_.directory.is_custody_ended(stream);
}

void Handover::write_publication(const StreamPtr& stream) {
  Storage& storage = context_.environment.storage;
  std::erase_if(saved_streams_, [&](const StreamPtr& saved) { return saved->id == stream->id; });
  std::size_t saved_count = saved_streams_.size();
  std::erase_if(saved_streams_, [&](const StreamPtr& saved) {
    const bool may_grow = !saved->segment_count &&
                          saved->version == context_.directory.get_highest_version(saved->name);
    // A writer shares the record, and still reports its status.
    if (saved_count < kRememberedPublicationCount || may_grow || saved.use_count() > 1 ||
        has_backlog(saved->id) || has_retained_segments(saved->id) ||
        (revisions_.is_pending(saved->id) && is_playable(saved->id))) {
      return false;
    }
    erase_obligations(saved->id);
    released_.erase_stream(saved->id);
    copy_monitor_.erase_stream(saved->id);
    storage.erase_value(make_storage_key(kPublicationPrefix, saved->id));
    if (load_presigned_end(saved->id))
      storage.erase_value(make_storage_key(kPresignedEndPrefix, saved->id));
    revisions_.erase_revision(saved->id);
    --saved_count;
    return true;
  });
  saved_streams_.push_back(stream);
  released_.write_stream(stream->id);
  storage.write_value(make_storage_key(kPublicationPrefix, stream->id),
                      {stream->packet, stream->publisher->packet});
}

PublicationStatus Handover::get_status(const StreamPtr& stream, SegmentNumber segment_count,
                                       bool is_finished) const {
  PublicationStatus status{.stream = stream, .segment_count = segment_count};
  const auto record = context_.directory.find_stream(stream->id);
  if ((!record && record.error().code == ErrorCode::withdrawn) ||
      context_.directory.is_custody_ended(stream->id) ||
      context_.trust.is_revoked(stream->publisher->public_key.get_id())) {
    status.error = {ErrorCode::withdrawn,
                    stream->name.to_uri() + " was withdrawn, has expired or has a revoked key"};
    return status;
  }
  status.base_acknowledged_count = status.fully_acknowledged_count = segment_count;
  status.leading_acknowledged_count = segment_count;
  status.min_copy_count = segment_count > 0 ? kCustodyCopyCount : 0;
  const custody::Obligation no_obligation{.layer_count = kMaxLayerCount};
  const auto& obligations = ledger_.get_obligations();
  for (const auto& range : list_pending_segments(stream->id, segment_count)) {
    for (SegmentKey key{stream->id, range.lower()}; key.segment < range.upper(); ++key.segment) {
      const auto found = obligations.find(key);
      add_pending_segment(status, key, found == obligations.end() ? no_obligation : found->second);
    }
  }
  add_degraded_segments(status);
  if (status.lost_count > 0) {
    status.storage_warning =
        fmt::format("{} segments of {} are lost: neither this node nor its poles have them whole",
                    status.lost_count, stream->name.to_uri());
    // The client of a feed may still send them again.
    if (stream->kind != StreamKind::live)
      status.error = {ErrorCode::storage_failure, status.storage_warning};
  }
  status.durable_count = status.leading_acknowledged_count;
  if (is_blocked_by_expiry(*stream)) {
    status.error = {ErrorCode::unauthorized,
                    stream->name.to_uri() + " was not handed over before its key expired"};
  }
  status.is_safe_to_leave = is_finished && status.fully_acknowledged_count == segment_count &&
                            copy_monitor_.list_degraded_segments(stream->id).empty() &&
                            !copy_monitor_.is_count_outdated(stream->id) &&
                            !revisions_.is_pending(stream->id) && is_playable(stream->id);
  return status;
}

void Handover::add_pending_segment(PublicationStatus& status, SegmentKey key,
                                   const custody::Obligation& obligation) const {
  --status.fully_acknowledged_count;
  status.leading_acknowledged_count = std::min(status.leading_acknowledged_count, key.segment);
  if (status.stream->kind == StreamKind::live &&
      context_.store.get_layer_count(key) < status.stream->layer_kbps.size()) {
    add_missing_segment(status, key.segment);
  }
  if (replicator_.is_lost(key, obligation)) ++status.lost_count;
  if (replicator_.count_copies(obligation, 1) < kCustodyCopyCount) --status.base_acknowledged_count;
  status.min_copy_count =
      std::min(status.min_copy_count, replicator_.count_copies(obligation, obligation.layer_count));
  status.backlog_bytes += context_.store.get_segment_bytes(obligation.stored_key);
}

void Handover::add_degraded_segments(PublicationStatus& status) const {
  const StreamId id = status.stream->id;
  if (copy_monitor_.list_degraded_segments(id).empty()) return;
  status.min_copy_count = std::min(status.min_copy_count, copy_monitor_.get_min_copy_count(id));
  SegmentSet lost = copy_monitor_.list_lost_segments(id) & SegmentInterval(0, status.segment_count);
  if (lost.empty()) return;
  const SegmentNumber lost_count = boost::icl::length(lost);
  status.lost_count += lost_count;
  status.base_acknowledged_count -= lost_count;
  status.fully_acknowledged_count -= lost_count;
  status.leading_acknowledged_count =
      std::min(status.leading_acknowledged_count, boost::icl::first(lost));
  if (status.stream->kind != StreamKind::live) return;
  status.missing_count += lost_count;
  for (const SegmentNumber segment : std::exchange(status.missing_segments, {})) lost += segment;
  while (!lost.empty() &&
         status.missing_segments.size() < PublicationStatus::kMaxListedMissingCount) {
    status.missing_segments.insert(status.missing_segments.begin(), boost::icl::last(lost));
    lost -= status.missing_segments.front();
  }
}

std::vector<PublicationStatus> Handover::list_saved_publications() const {
  std::vector<PublicationStatus> statuses;
  for (const StreamPtr& stream : saved_streams_) {
    statuses.push_back(get_status(stream, count_segments(*stream), /*is_finished=*/true));
  }
  return statuses;
}

}  // namespace ridgecast::producer
