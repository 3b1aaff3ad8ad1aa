#include "producer/feed_recovery.hpp"

#include "producer/stream_writer.hpp"

namespace ridgecast::producer {
namespace {

constexpr Duration kFeedReviewInterval = 10s;
/// An inventory queries every pole. A pole that stores more raises the end by itself, so a
/// repetition only makes the end certain.
constexpr Duration kRemeasurementInterval = 5min;

}  // namespace

FeedRecovery::FeedRecovery(const CustodyContext& context, Handover& handover,
                           InventoryService& inventory_service,
                           std::function<bool(StreamId)> is_feed_open)
    : context_(context),
      handover_(handover),
      inventory_service_(inventory_service),
      is_feed_open_(std::move(is_feed_open)),
      next_remeasurement_at_(context.environment.now()),
      review_timer_(context.environment.scheduler, [this] { start_review(); }),
      next_feed_timer_(context.environment.scheduler, [this] { review_next_feed(); }),
      expiry_timer_(context.environment.scheduler, [this] { end_expired_clips(); }) {
  review_timer_.start_after(kAbandonedFeedTimeout);
  context.directory.add_removal_listener([this](StreamId id) {
    // This runs before the hand-over forgets the receipts of an ended stream.
    if (!is_isolated(context_.neighbors) || handover_.is_record_handed_over(id)) return;
    removed_streams_.insert(id);
    expiry_timer_.start_after(0s);
  });
}

void FeedRecovery::end_expired_clips() {
  const std::set<StreamId> removed_streams = std::exchange(removed_streams_, {});
  for (const PublicationStatus& saved : handover_.list_saved_publications()) {
    const StreamPtr& clip = saved.stream;
    if (clip && clip->kind == StreamKind::clip && removed_streams.contains(clip->id) &&
        context_.directory.get_first_segment(clip->id) == kAnySegment) {
      publish_end({.name = clip->name,
                   .version = clip->version,
                   .segment_count = clip->revision,
                   .is_from_origin = true});
    }
  }
}

bool FeedRecovery::publish_end(const FeedEnd& feed_end) {
  const auto record = sign_feed_end(feed_end, context_.identity);
  return record &&
         context_.directory.publish_record(*record, context_.identity.certificate->packet);
}

void FeedRecovery::publish_presigned_end(const Stream& feed, SegmentNumber segment_count) {
  const std::optional<Buffer> feed_end = handover_.load_presigned_end(feed.id);
  if (!feed_end) return;
  Directory& directory = context_.directory;
  if (segment_count > 0) {
    const std::uint32_t revision = directory.find_unfinished_feed(feed.id)->highest_revision;
    const auto progress =
        sign_feed_progress({feed.name, feed.version, segment_count, revision}, context_.identity);
    if (!progress || !directory.publish_record(*progress, context_.identity.certificate->packet))
      return;
  }
  directory.publish_record(*feed_end, feed.publisher->packet);
}

void FeedRecovery::start_review() {
  const Directory& directory = context_.directory;
  if (!directory.is_ready() || is_isolated(context_.neighbors))
    return review_timer_.start_after(kFeedReviewInterval);
  const TimePoint now = context_.environment.now();
  const bool should_remeasure = now >= next_remeasurement_at_;
  if (should_remeasure) next_remeasurement_at_ = now + kRemeasurementInterval;
  for (const StreamId id : directory.list_unfinished_feeds()) {
    const NodeId origin = directory.find_unfinished_feed(id)->origin;
    // An origin that has a route is the node of whose disk this one has a copy.
    const bool is_own = origin == context_.identity.get_id() ||
                        (!context_.routes.find_route(origin) && is_saved(id));
    if (!is_own || is_feed_open_(id)) continue;
    const StreamPtr feed = directory.find_stream(id).value_or(nullptr);
    if (feed && (feed->is_running_feed() || (feed->is_length_estimated && should_remeasure)))
      feeds_.push_back(feed);
  }
  // The last is reviewed first, and only a name's highest version can hide another camera.
  std::ranges::sort(feeds_, {}, [](const StreamPtr& feed) {
    return std::pair(feed->is_running_feed(), feed->version);
  });
  review_next_feed();
}

void FeedRecovery::review_next_feed() {
  if (feeds_.empty()) return review_timer_.start_after(kFeedReviewInterval);
  operation_ = inventory_service_.take_inventory(
      *feeds_.back(), std::bind_front(&FeedRecovery::on_inventory, this, feeds_.back()));
}

void FeedRecovery::on_inventory(const StreamPtr& feed, const Result<Inventory>& inventory) {
  feeds_.pop_back();
  next_feed_timer_.start_after(0s);
  if (!inventory || !context_.directory.find_unfinished_feed(feed->id)) return;
  const bool is_origin = feed->origin == context_.identity.get_id();
  SegmentNumber segment_count = inventory->get_segment_count();
  if (const auto last_segment = context_.store.find_last_segment(feed->id);
      last_segment && !is_origin)
    segment_count = std::max(segment_count, *last_segment + 1);
  const bool adds_nothing = !inventory->is_end_certain() && !feed->is_running_feed() &&
                            segment_count <= *feed->segment_count;
  if (adds_nothing || (!inventory->has_origin && may_be_growing(*feed, segment_count))) return;
  const FeedEnd feed_end{.name = feed->name,
                         .version = feed->version,
                         .segment_count = segment_count,
                         .is_lower_bound = !inventory->is_end_certain(),
                         .is_from_origin = is_origin,
                         .is_from_successor = !is_origin};
  // After a failure, or a power loss before the record is synced, a later review signs it again.
  if (!publish_end(feed_end) && !is_origin) publish_presigned_end(*feed, segment_count);
}

bool FeedRecovery::is_saved(StreamId id) const {
  return std::ranges::any_of(
      handover_.list_saved_publications(),
      [&](const PublicationStatus& saved) { return saved.stream && saved.stream->id == id; });
}

bool FeedRecovery::may_be_growing(const Stream& feed, SegmentNumber segment_count) {
  if (!feed.is_running_feed() || (feed.origin == context_.identity.get_id() && is_saved(feed.id)))
    return false;
  const auto [length, is_new] = unsaved_feed_lengths_.try_emplace(feed.id, segment_count);
  if (is_new || std::exchange(length->second, segment_count) != segment_count) return true;
  unsaved_feed_lengths_.erase(length);
  return false;
}

}  // namespace ridgecast::producer
