#include "custody/feed_end_verifier.hpp"

namespace ridgecast::custody {
namespace {

constexpr std::size_t kMaxVerdictCount = 1024;
/// An inventory queries every pole.
constexpr Duration kUnknownEndCheckInterval = 15s;
/// Poles that store more than the length raise it in less time.
constexpr Duration kLengthRaiseTimeout = 10s;

}  // namespace

FeedEndState FeedEndVerifier::poll_feed_end(const Stream& stream) {
  if (!stream.is_length_estimated) return FeedEndState::confirmed;
  if (const auto current = context_.directory.find_stream(stream.id)) {
    // The caller has measured a feed that the directory lists as longer.
    if ((*current)->is_running_feed() ||
        ((*current)->is_length_estimated && (*current)->segment_count > stream.segment_count)) {
      const StoredFeedLength length = poll_stored_length(**current);
      return length.segment_count == stream.segment_count ? length.state : FeedEndState::pending;
    }
    if ((*current)->segment_count != stream.segment_count) return FeedEndState::pending;
    if (!(*current)->is_length_estimated) return FeedEndState::confirmed;
  }
  if (verdicts_.size() == kMaxVerdictCount && !verdicts_.contains(stream.id)) verdicts_.clear();
  Verdict& verdict = verdicts_[stream.id];
  if (verdict.segment_count != stream.segment_count) verdict = {*stream.segment_count};
  if (!inventory_ && verdict.state != FeedEndState::confirmed &&
      context_.environment.now() >= verdict.next_check_at) {
    inventory_ = inventory_service_.take_inventory(
        stream,
        std::bind_front(&FeedEndVerifier::on_inventory, this, stream.id, *stream.segment_count));
  }
  return verdict.state;
}

StoredFeedLength FeedEndVerifier::poll_stored_length(const Stream& stream) {
  if (measurements_.size() >= kMaxVerdictCount && !measurements_.contains(stream.id))
    measurements_.clear();
  Measurement& measurement = measurements_[stream.id];
  const TimePoint now = context_.environment.now();
  // An old result may precede a return of the camera.
  if (now >= measurement.next_check_at + kUnknownEndCheckInterval)
    measurement.length.state = FeedEndState::pending;
  if (!inventory_ && now >= measurement.next_check_at) {
    inventory_ = inventory_service_.take_inventory(
        stream, [this, id = stream.id](const Result<Inventory>& inventory) {
          auto& [length, next_check_at] = measurements_[id];
          next_check_at = context_.environment.now() + kUnknownEndCheckInterval;
          length.state = FeedEndState::unknown;
          if (inventory && inventory->has_origin) {
            length.segment_count.reset();
          } else if (inventory && inventory->is_complete()) {
            length = {FeedEndState::confirmed, inventory->get_segment_count(),
                      inventory->has_all_poles()};
          } else if (inventory && length.segment_count) {
            length.segment_count = std::max(*length.segment_count, inventory->get_segment_count());
          }
          inventory_.reset();
        });
  }
  return measurement.length;
}

void FeedEndVerifier::on_inventory(StreamId id, SegmentNumber segment_count,
                                   const Result<Inventory>& inventory) {
  if (Verdict& verdict = verdicts_[id]; verdict.segment_count == segment_count) {
    const TimePoint now = context_.environment.now();
    const bool is_exceeded = inventory && inventory->get_segment_count() > segment_count;
    if (!inventory || !(inventory->is_complete() || (inventory->has_origin && !is_exceeded))) {
      verdict = {segment_count, FeedEndState::unknown, now + kUnknownEndCheckInterval};
    } else if (Inventory{.runs = inventory->pole_runs}.get_segment_count() > segment_count &&
               !verdict.was_exceeded) {
      verdict = {segment_count, FeedEndState::pending, now + kLengthRaiseTimeout, true};
    } else {
      // What has not raised the length by now is not served, such as an expired key's later video.
      verdict.state = FeedEndState::confirmed;
    }
  }
  inventory_.reset();
}

}  // namespace ridgecast::custody
