#include "forwarder/stream_table.hpp"

#include "content/part_stream.hpp"
#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

TimePoint StreamState::advance_edge(SegmentNumber segment, TimePoint published_at) {
  if (is_part_number(segment) || (edge && segment <= edge->segment)) return published_at;
  // An age omits the waits in drivers' queues, so a sample can only be late. One that is late by a
  // whole segment shows that the camera has paused.
  const Duration lateness =
      published_at - estimate_publication_time(segment).value_or(published_at);
  if (lateness > 0s && lateness < kSegmentDuration) published_at -= lateness * 7 / 8;
  edge = {segment, published_at};
  return published_at;
}

TimePoint StreamState::record_own_segment(SegmentNumber segment, TimePoint now) {
  if (const PartId part = PartId::decode_number(segment); part.count > 1) {
    path.part_count = part.count;
    last_own_part_at = now;
    return now;
  }
  if (last_own_part_at < now - kSegmentDuration) path.part_count = 1;
  const TimePoint due_at = estimate_publication_time(segment).value_or(now);
  if (edge && segment <= edge->segment) return std::min(due_at, now);
  if (is_backlog_pending(now) && segment < backlog.last_segment)
    return advance_edge(segment, now - (backlog.last_segment - segment) * kSegmentDuration);
  // A camera that has lost the time, and has no backlog, goes on at its usual pace.
  const bool is_paced =
      backlog_delivered_at && now - *backlog_delivered_at > kSegmentDuration * 3 / 4;
  const bool is_backlog = now - due_at > get_schedule_tolerance(0) && !is_paced;
  backlog_delivered_at = is_backlog ? std::optional(now) : std::nullopt;
  const TimePoint published_at = is_backlog ? due_at : now;
  advance_edge(segment, published_at);
  return published_at;
}

bool StreamState::is_speculative(SegmentNumber segment) const {
  const SegmentNumber highest = std::max(highest_found_segment, edge ? edge->segment : 0);
  return stream->is_running_feed() && segment != kAnySegment && segment > highest &&
         segment - highest > kTransportTuning.expected_segment_count;
}

std::optional<TimePoint> StreamState::estimate_publication_time(SegmentNumber segment) const {
  if (!edge) return std::nullopt;
  const PartId part = PartId::decode_number(segment);
  return edge->published_at + (std::int64_t{part.segment} - edge->segment) * kSegmentDuration -
         part.get_lead_time();
}

void StreamState::record_request(SegmentNumber segment, Duration expected_time, TimePoint now) {
  path.transit_time =
      std::max(path.transit_time, std::min(expected_time, LivePath::kMaxTransitTime));
  // A pole that has fetched only a thumbnail's segment is not carrying the feed.
  const bool is_behind = estimate_publication_time(last_requested_segment).value_or(now) <
                         now - kTransportTuning.max_request_age;
  // The path also counts as new again once no earlier request can be pending.
  if (now - last_requested_at > kMaxRequestLifetime || (is_behind && segment == kAnySegment))
    path.first_segment = kAnySegment;
  if (segment == kAnySegment ||
      estimate_publication_time(segment).value_or(now) < now - kMaxRequestLifetime)
    return;
  path.first_segment = std::min(path.first_segment, segment);
  last_requested_segment = std::max(last_requested_segment, segment);
  last_requested_at = now;
}

void StreamState::record_arrival(SegmentNumber segment, TimePoint needed_at, TimePoint now) {
  const auto published_at = estimate_publication_time(segment);
  if (!published_at) return;
  // A path this slow hardly catches up, so even a segment that was requested late shows its lag.
  if (path.has_long_bursts && path.transit_time >= LivePath::kMaxTransitTime &&
      segment >= edge->segment)
    needed_at = {};
  // The upper bound rises gradually, so that one outage does not pass for the path's transit time.
  const Duration max_time = std::clamp(path.transit_time + kSegmentDuration,
                                       LivePath::kMaxTransitTime, path.get_max_transit_time());
  // The peak decays once for each segment.
  const Duration peak = path.transit_time * (PartId::decode_number(segment).index == 0 ? 3 : 4) / 4;
  path.transit_time = std::min(std::max(now - std::max(*published_at, needed_at), peak), max_time);
}

StreamState::BroadcastNotice* StreamState::find_notice(SegmentNumber segment) {
  const auto found = std::ranges::find(notices, segment, &BroadcastNotice::segment);
  return found == notices.end() ? nullptr : &*found;
}

void StreamState::record_ceiling(SegmentNumber segment, std::uint8_t layer_count, TimePoint now) {
  if (now < ceiling_expiry && segment < ceiling_segment) return;
  ceiling = layer_count;
  ceiling_segment = segment;
  ceiling_expiry = now + 2 * kSegmentDuration;
}

StreamState* StreamTable::find_state(StreamId id) const {
  const auto found = states_.find(id);
  return found == states_.end() ? nullptr : found->second.get();
}

StreamState& StreamTable::acquire_state(const StreamPtr& stream, TimePoint now) {
  if (states_.size() >= next_sweep_size_) erase_idle_states();
  std::unique_ptr<StreamState>& state = states_[stream->id];
  if (!state) state = std::make_unique<StreamState>(StreamState{.stream = stream});
  if (stream->revision > state->stream->revision) state->stream = stream;
  state->last_used_at = now;
  return *state;
}

void StreamTable::erase_idle_states() {
  erase_if(states_, [&](const auto& item) { return item.second->pending_count == 0; });
  next_sweep_size_ = states_.size() + kMaxIdleStreams;
}

void StreamTable::clear_notices() {
  for (const auto& [id, state] : states_) state->notices.clear();
}

}  // namespace ridgecast
