#include "producer/handover.hpp"

#include "base/storage_codec.hpp"
#include "custody/segment_keys.hpp"

namespace ridgecast::producer {
namespace {

/// The number is the format version.
constexpr std::string_view kPublicationPrefix = "publication/1/";
/// Beyond this many, the oldest publication that has been handed over is forgotten.
constexpr std::size_t kRememberedPublicationCount = 32;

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
      replicator_(context, ledger_, /*is_custodian=*/false) {
  context.datagrams.set_datagram_handler(
      DatagramPort::publisher,
      std::bind_front(&custody::Replicator::on_receipt_received, &replicator_));
  load_publications();
}

void Handover::load_publications() {
  std::set<StreamId> unsaved_streams = ledger_.list_streams();
  context_.environment.storage.scan_prefix(
      kPublicationPrefix, [&](std::string_view key, const Storage::Value& value) {
        ByteReader key_reader(to_bytes(key.substr(kPublicationPrefix.size())));
        unsaved_streams.erase(key_reader.read_integer<StreamId>());
        if (value.size() != 2) return;
        const auto stream = context_.trust.verify_issuer(value[1]).and_then(
            [&](const CertificatePtr& signer) { return verify_stream(value[0], signer); });
        if (stream && !context_.trust.is_revoked((*stream)->publisher->public_key.get_id()))
          saved_streams_.push_back(*stream);
      });
  // These belong to clips that a crash interrupted before their records were published.
  for (const StreamId stream : unsaved_streams) discard_segments(stream);
  std::ranges::stable_sort(saved_streams_, {}, &Stream::published_at);
  for (const StreamPtr& stream : saved_streams_) {
    context_.directory.publish_record(stream->packet, stream->publisher->packet);
  }
}

void Handover::add_segments(const Stream& stream, SegmentNumber first, SegmentNumber count) {
  for (SegmentNumber segment = first; segment < first + count; ++segment) {
    const SegmentKey key{stream.id, segment};
    ledger_.add_obligation(key, custody::get_stored_key(stream, segment)).layer_count =
        stream.layer_kbps.size();
    replicator_.review_obligation(key);
    if (stream.is_running_feed()) replicator_.record_live_edge(key);
  }
  ledger_.commit_changes();
}

void Handover::save_publication(const StreamPtr& stream,
                                std::function<void(const Result<>&)> on_saved) {
  const auto on_synced = [this, stream, on_saved = std::move(on_saved)](const Result<>& result) {
    if (!result && context_.store.evict_unpinned_segments())
      return save_publication(stream, on_saved);
    on_saved(result);
  };
  // A saved publication with no obligations counts as handed over, so they must be durable first.
  ledger_.commit_changes([this, stream, on_synced](const Result<>& result) {
    if (!result) return on_synced(result);
    write_publication(stream);
    context_.environment.storage.sync_writes(on_synced);
  });
}

bool Handover::confirm_publication(StreamId id, const Certificate& publisher) {
  const auto found = std::ranges::find(saved_streams_, id, &Stream::id);
  if (found == saved_streams_.end() || !is_playable(id)) return false;
  const Stream& stream = **found;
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

bool Handover::has_backlog(StreamId stream) const {
  return std::ranges::any_of(custody::get_stream_range(ledger_.get_obligations(), stream),
                             [](const auto& item) { return !item.second.is_handed_over; });
}

bool Handover::is_blocked_by_expiry(const Stream& stream) const {
  const SiteTime site_time = context_.trust.get_site_time();
  const bool is_node_expired = context_.identity.certificate->not_after < site_time;
  if ((!is_node_expired && stream.publisher->not_after >= site_time) || !has_backlog(stream.id))
    return false;
  // One acknowledgement shows that the record reached the poles in time.
  return is_node_expired ||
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
    if (saved_count < kRememberedPublicationCount || may_grow || has_backlog(saved->id)) {
      return false;
    }
    while (const auto remaining = custody::get_stream_range(ledger_.get_obligations(), saved->id)) {
      ledger_.erase_obligation(remaining.front().first);
    }
    storage.erase_value(make_storage_key(kPublicationPrefix, saved->id));
    --saved_count;
    return true;
  });
  saved_streams_.push_back(stream);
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
  for (const auto& [key, obligation] :
       custody::get_stream_range(ledger_.get_obligations(), stream->id)) {
    if (obligation.is_handed_over) continue;
    --status.fully_acknowledged_count;
    status.leading_acknowledged_count = std::min(status.leading_acknowledged_count, key.segment);
    if (stream->kind == StreamKind::live &&
        context_.store.get_layer_count(key) < obligation.layer_count) {
      add_missing_segment(status, key.segment);
    }
    if (replicator_.count_copies(obligation, 1) < kCustodyCopyCount) {
      --status.base_acknowledged_count;
    }
    status.min_copy_count = std::min(status.min_copy_count,
                                     replicator_.count_copies(obligation, obligation.layer_count));
    status.backlog_bytes += context_.store.get_segment_bytes(obligation.stored_key);
  }
  status.durable_count = status.leading_acknowledged_count;
  if (is_blocked_by_expiry(*stream)) {
    status.error = {ErrorCode::unauthorized,
                    stream->name.to_uri() + " was not handed over before its key expired"};
  }
  status.is_safe_to_leave =
      is_finished && status.fully_acknowledged_count == segment_count && is_playable(stream->id);
  return status;
}

std::vector<PublicationStatus> Handover::list_saved_publications() const {
  std::vector<PublicationStatus> statuses;
  for (const StreamPtr& stream : saved_streams_) {
    // A live feed that was interrupted has no segment count in its record.
    const auto last_stored = context_.store.find_last_segment(stream->id);
    SegmentNumber count = stream->segment_count.value_or(last_stored ? *last_stored + 1 : 0);
    if (const auto backlog = custody::get_stream_range(ledger_.get_obligations(), stream->id)) {
      count = std::max(count, backlog.back().first.segment + 1);
    }
    statuses.push_back(get_status(stream, count, /*is_finished=*/true));
  }
  return statuses;
}

}  // namespace ridgecast::producer
