#include "media/transfer/feed_version.hpp"

namespace ridgecast::media {

StreamDescription FeedVersion::describe_end() const {
  StreamDescription description = get_stream();
  description.segment_count = sent_count_;
  description.duration = get_frames_duration(frame_count_);
  return description;
}

const EncodedSegment& FeedVersion::add_segment(StreamPtr stream, EncodedSegment segment) {
  status_.stream = std::move(stream);
  ++sent_count_;
  frame_count_ += segment.frame_count;
  return kept_segments_.emplace_back(std::move(segment));
}

const EncodedSegment* FeedVersion::find_segment(SegmentNumber number) const {
  if (number < get_first_kept() || number >= sent_count_) return nullptr;
  return &kept_segments_[number - get_first_kept()];
}

void FeedVersion::return_excess_segments(std::deque<EncodedSegment>& backlog) {
  while (!kept_segments_.empty() && !get_stream().can_have_segment(sent_count_ - 1)) {
    --sent_count_;
    frame_count_ -= kept_segments_.back().frame_count;
    backlog.push_front(std::move(kept_segments_.back()));
    kept_segments_.pop_back();
  }
}

void FeedVersion::update_status(const PublicationStatus& status) {
  // A daemon that restarted on an older disk can list an earlier state of a settled version.
  if (is_settled_ && status.stream->is_running_feed()) return;
  status_ = status;
  acknowledged_count_ = std::max(acknowledged_count_, status.leading_acknowledged_count);
  const SegmentNumber durable_count = std::max(acknowledged_count_, status.durable_count);
  while (!kept_segments_.empty() && get_first_kept() < durable_count) drop_oldest_segment();

  const bool is_rest_acknowledged =
      status.fully_acknowledged_count + status.missing_count >= status.segment_count;
  // The daemon has either forgotten an acknowledgement or lost the custodians, and finds out which.
  const bool is_loss_undecided = status.leading_acknowledged_count < acknowledged_count_ &&
                                 status.lost_count < status.missing_count;
  is_settled_ = status.is_safe_to_leave ||
                (!status.stream->is_running_feed() && !status.missing_segments.empty() &&
                 is_rest_acknowledged && !is_loss_undecided &&
                 find_segment(status.missing_segments.back()) == nullptr);
}

void FeedVersion::abandon_version() {
  const auto ended = std::make_shared<Stream>(get_stream());
  static_cast<StreamDescription&>(*ended) = describe_end();
  status_.stream = ended;
  status_.segment_count = std::min(acknowledged_count_, sent_count_);
  status_.missing_segments.clear();
  is_settled_ = true;
}

SegmentNumber FeedVersion::count_lost_segments() const {
  const SegmentNumber excess_count = sent_count_ - std::min(sent_count_, status_.segment_count);
  if (status_.missing_segments.empty()) return excess_count;
  const SegmentNumber end = status_.missing_segments.back() + 1;
  return excess_count +
         std::max(status_.lost_count,
                  std::min(status_.missing_count, end - std::min(end, acknowledged_count_)));
}

}  // namespace ridgecast::media
