#include "forwarder/standing_request_table.hpp"

namespace ridgecast {

void StandingRequestTable::add_request(LinkAddress receiver, const BlockRequest& request,
                                       TimePoint now) {
  const std::pair key(receiver, request.key.stream);
  const SegmentNumber segment = request.key.segment;
  if (segment >= kAnySegment - kStandingSegmentCount ||
      (entries_.size() >= kMaxRequestCount && !entries_.contains(key)))
    return;
  const auto [item, is_new] = entries_.try_emplace(key);
  Entry& entry = item->second;
  // A renewal neither skips nor repeats a segment of the request that it replaces.
  const std::int64_t offset = std::int64_t{entry.request.key.segment} - segment;
  const bool is_renewal = !is_new && std::abs(offset) <= kStandingSegmentCount;
  const std::int64_t next_offset = is_renewal ? offset : 1;
  entry.request = request;
  entry.request.key.segment = segment + next_offset;
  entry.request.sequence = 1;
  entry.request.transfer_layer_count = 0;
  entry.request.is_urgent = entry.request.is_unicast_only = entry.request.is_after_broadcast =
      false;
  entry.request.has_manifest = entry.request.has_captured_blocks = false;
  entry.request.pause = {};
  entry.request.missing = {};
  entry.request.repeat_delay.reset();
  entry.last_segment = segment + kStandingSegmentCount;
  entry.repeat_at = now + *request.repeat_delay + (next_offset - 1) * kSegmentDuration;
  entry.expiry = now + request.lifetime + next_offset * kSegmentDuration;
}

bool StandingRequestTable::try_record_ceiling(LinkAddress receiver, StreamId stream,
                                              std::uint8_t ceiling) {
  const auto found = entries_.find({receiver, stream});
  if (found == entries_.end()) return false;
  found->second.reported_ceiling = ceiling;
  return true;
}

std::vector<StandingRequestTable::Repetition> StandingRequestTable::take_due_repetitions(
    TimePoint now) {
  std::vector<Repetition> repetitions;
  for (auto& [key, entry] : entries_) {
    if (entry.repeat_at > now) continue;
    entry.request.lifetime = std::min(entry.expiry - now, kMaxRequestLifetime);
    // The receiver has long requested a segment whose repetition is this late.
    if (entry.request.lifetime > 0s && now < entry.repeat_at + kSegmentDuration)
      repetitions.push_back({key.first, entry.request, entry.reported_ceiling});
    ++entry.request.key.segment;
    entry.repeat_at += kSegmentDuration;
    entry.expiry += kSegmentDuration;
  }
  std::erase_if(entries_, [](const auto& item) {
    return item.second.request.key.segment > item.second.last_segment;
  });
  return repetitions;
}

TimePoint StandingRequestTable::find_next_repeat_time() const {
  TimePoint time = TimePoint::max();
  for (const auto& [key, entry] : entries_) time = std::min(time, entry.repeat_at);
  return time;
}

}  // namespace ridgecast
