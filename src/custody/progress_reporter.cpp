#include "custody/progress_reporter.hpp"

#include <utility>

namespace ridgecast::custody {
namespace {

/// Batches a backlog, and is below the delay of a receipt, so that the record precedes that.
constexpr Duration kProgressReviewDelay = 400ms;
constexpr Duration kProgressRetryInterval = 5s;

}  // namespace

ProgressReporter::ProgressReporter(const CustodyContext& context)
    : context_(context), timer_(context.environment.scheduler, [this] { review_feeds(); }) {
  context.directory.add_custody_listener(std::bind_front(&ProgressReporter::schedule_review, this));
  context.directory.add_description_listener(
      std::bind_front(&ProgressReporter::on_description, this));
  for (const StreamId id : context.directory.list_feeds()) schedule_review(id);
}

void ProgressReporter::schedule_review(StreamId id) {
  if (count_stored_segments(id) == 0) return;
  if (count_stored_segments(id) <= context_.directory.get_accounted_count(id) &&
      !context_.directory.find_unfinished_feed(id)) {
    return;
  }
  pending_feeds_.try_emplace(id);
  // Viewers get a wrong end for as long as a record that raises it is delayed.
  const auto stream = context_.directory.find_stream(id);
  const bool has_ended = stream && !(*stream)->is_running_feed();
  timer_.start_no_later_than(context_.environment.now() + (has_ended ? 0s : kProgressReviewDelay));
}

void ProgressReporter::on_description(const StreamDescription& description) {
  if (description.revision == 0 || !description.is_running_feed()) return;
  const StreamId id = compute_stream_id(description.name, description.version);
  const auto feed = context_.directory.find_unfinished_feed(id);
  const SegmentNumber stored_count = count_stored_segments(id);
  if (!feed || stored_count <= description.next_segment) return;
  std::optional<Contradiction>& contradiction = pending_feeds_[id];
  const std::uint32_t previous_revision = std::min(
      description.revision - 1, contradiction ? contradiction->previous_revision : UINT32_MAX);
  contradiction = {stored_count, previous_revision};
  timer_.start_no_later_than(context_.environment.now());
}

void ProgressReporter::review_feeds() {
  // With the ages from before its downtime, this pole would find every feed ahead of its schedule.
  if (!context_.directory.is_ready()) return timer_.start_after(kProgressReviewDelay);
  for (const auto& [id, contradiction] : std::exchange(pending_feeds_, {})) {
    if (review_feed(id, contradiction)) continue;
    pending_feeds_[id] = contradiction;
    timer_.start_no_later_than(context_.environment.now() + kProgressRetryInterval);
  }
}

bool ProgressReporter::review_feed(StreamId id, const std::optional<Contradiction>& contradiction) {
  const auto feed = context_.directory.find_unfinished_feed(id);
  const StreamPtr stream = context_.directory.find_stored_stream(id).value_or(nullptr);
  if (!stream) return true;
  if (contradiction &&
      !publish_progress({stream->name, stream->version, contradiction->segment_count,
                         contradiction->previous_revision})) {
    return false;
  }
  const SegmentNumber stored_count = count_stored_segments(id);
  if (stored_count <= context_.directory.get_accounted_count(id)) return true;
  // Bit rot in a key must not lengthen a feed.
  return context_.store.load_manifest(*stream, stored_count - 1) &&
         publish_progress({stream->name, stream->version, stored_count,
                           feed ? feed->highest_revision : stream->revision});
}

SegmentNumber ProgressReporter::count_stored_segments(StreamId id) const {
  const auto last_segment = context_.store.find_last_segment(id);
  return last_segment ? *last_segment + 1 : 0;
}

bool ProgressReporter::publish_progress(const FeedProgress& progress) {
  context_.environment.counters.increment("custody.progress_reports");
  return sign_feed_progress(progress, context_.identity)
      .and_then([&](const Buffer& record) {
        return context_.directory.publish_record(record, context_.identity.certificate->packet);
      })
      .has_value();
}

}  // namespace ridgecast::custody
