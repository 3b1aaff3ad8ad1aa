#include "producer/feed_recovery.hpp"

#include "producer/stream_writer.hpp"

namespace ridgecast::producer {

FeedRecovery::FeedRecovery(const CustodyContext& context, Handover& handover,
                           InventoryService& inventory_service)
    : context_(context),
      handover_(handover),
      inventory_service_(inventory_service),
      timer_(context.environment.scheduler, [this] { review_next_feed(); }) {
  for (const PublicationStatus& status : handover.list_saved_publications()) {
    if (status.stream->is_running_feed() &&
        status.stream->publisher->public_key.get_id() == context.identity.get_id()) {
      feeds_.push_back(status.stream);
    }
  }
  if (!feeds_.empty()) timer_.start_after(kAbandonedFeedTimeout);
}

void FeedRecovery::review_next_feed() {
  const Directory& directory = context_.directory;
  timer_.start_after(kAbandonedFeedTimeout);
  if (!directory.is_ready() || is_isolated(context_.neighbors)) return;
  for (; !feeds_.empty(); feeds_.pop_back()) {
    const StreamPtr latest = directory.find_longest_prefix(feeds_.back()->name).value_or(nullptr);
    if (!latest || latest->id != feeds_.back()->id || !latest->is_running_feed()) continue;
    operation_ = inventory_service_.take_inventory(
        *latest, std::bind_front(&FeedRecovery::on_inventory, this, latest));
    return;
  }
  timer_.cancel();
}

void FeedRecovery::on_inventory(const StreamPtr& feed, const Result<Inventory>& inventory) {
  // An inventory queries every pole.
  constexpr Duration kRetryInterval = 5min;
  if (!inventory || !inventory->is_complete()) return timer_.start_after(kRetryInterval);
  StreamDescription description = *feed;
  ++description.revision;
  description.segment_count = inventory->get_segment_count();
  description.duration = *description.segment_count * kSegmentDuration;
  if (const auto ended = sign_stream(description, context_.identity)) {
    // The directory stores the record too, so a failure loses nothing.
    handover_.save_publication(*ended, [](const Result<>&) {});
    context_.directory.publish_record((*ended)->packet, (*ended)->publisher->packet);
  }
  feeds_.pop_back();
  timer_.start_after(0s);
}

}  // namespace ridgecast::producer
