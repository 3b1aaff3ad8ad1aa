#include "consumer/replaced_feed_lookup.hpp"

namespace ridgecast {
namespace {

/// An inventory waits for the answer of a dead camera to which there still is a route.
constexpr Duration kStoredLengthTimeout = 5s;

}  // namespace

ReplacedFeedLookup::ReplacedFeedLookup(const ConsumerContext& context, StreamPtr stream,
                                       std::function<void(const StreamPtr&)> on_done)
    : context_(context),
      stream_(std::move(stream)),
      on_done_(std::move(on_done)),
      deadline_(context.environment.now() + kStoredLengthTimeout),
      timer_(context.environment.scheduler, [this] { poll_length(); }) {
  if (stream_->is_length_estimated) {
    timer_.start_after(0s);
    return;
  }
  head_query_ = context.directory.resolve_name(
      stream_->name, kLookupTimeout, [this](const Result<StreamPtr>& head) {
        head && (*head)->version > stream_->version ? poll_length() : finish_lookup(stream_);
      });
}

void ReplacedFeedLookup::poll_length() {
  const StoredFeedLength length = context_.poll_stored_length(*stream_);
  if (length.state == FeedEndState::pending && context_.environment.now() < deadline_)
    return timer_.start_after(kMinRetryDelay);
  if (!length.segment_count || !stream_->can_have_segment(*length.segment_count))
    return finish_lookup(stream_);
  auto measured = std::make_shared<Stream>(*stream_);
  measured->segment_count = length.segment_count;
  measured->duration = kSegmentDuration * *length.segment_count;
  measured->is_length_estimated = true;
  finish_lookup(measured);
}

}  // namespace ridgecast
