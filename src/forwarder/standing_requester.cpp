#include "forwarder/standing_requester.hpp"

#include "forwarder/symbol_capture.hpp"

namespace ridgecast {
namespace {

/// The neighbour repeats the request this long before a segment's publication.
constexpr Duration kRepeatLead = kSegmentDuration + 500ms;
/// A segment that has no entry this long before its publication is cancelled.
constexpr Duration kCheckLead = 1s;
/// A bid that has changed by a higher factor is worth a renewal.
constexpr float kMaxBidRatio = 1.5;
/// No request shows that the neighbour is alive, so it is probed after two missed hellos.
constexpr Duration kMaxSilence = 1200ms;

/// Encodes what must not change while a standing request lasts.
Bytes encode_terms(const PendingEntry& entry, BlockRequest request) {
  request.key.segment = 0;
  request.playback_layer_count = request.established_layer_count = 0;
  request.lifetime = {};
  request.viewer_count = 0;
  request.bids = {};
  request.is_listener = entry.is_listener;
  return encode_block_request(request);
}

bool have_bids_changed(const LayerBids& previous, const LayerBids& current) {
  return !std::ranges::equal(previous, current, [](float left, float right) {
    return std::max(left, right) <= kMaxBidRatio * std::min(left, right);
  });
}

}  // namespace

std::optional<std::uint8_t> StandingRequester::cover_request(PendingEntry& entry,
                                                             BlockRequest& request) {
  if (!can_stand(entry, request)) return std::nullopt;
  const TimePoint now = environment_.now();
  const SegmentNumber segment = entry.segment_number;
  const TimePoint published_at = *entry.state.estimate_publication_time(segment);
  const auto [item, is_new] = requests_.try_emplace({*entry.upstream.neighbor, request.key.stream});
  Request& standing = item->second;
  if (!is_new && segment < standing.newest_segment) return std::nullopt;
  standing.newest_segment = segment;
  Bytes terms = encode_terms(entry, request);
  const SegmentNumber distance = segment - standing.sent_segment;
  const bool is_current = (request.playback_layer_count == standing.layer_count &&
                           entry.state.is_relayed == standing.is_relay &&
                           !have_bids_changed(standing.bids, request.bids)) ||
                          link_.get_face(entry.upstream.neighbor->face).is_congested();
  if (standing.ceiling > 0 && entry.recovery.get_sequence() == 0 && distance > 0 &&
      distance <= kStandingSegmentCount && terms == standing.terms && is_current) {
    entry.upstream.playback_layer_count = standing.layer_count;
    entry.upstream.expiry =
        std::min(entry.upstream.expiry, standing.expiry + distance * kSegmentDuration);
    environment_.counters.increment("forwarder.covered_requests");
    return standing.ceiling;
  }
  standing.terms = std::move(terms);
  standing.bids = request.bids;
  standing.layer_count = request.playback_layer_count;
  standing.is_relay = entry.state.is_relayed;
  standing.sent_segment = segment;
  standing.sequence = entry.recovery.get_sequence() + 1;
  standing.expiry = entry.upstream.expiry;
  standing.ceiling = 0;
  if (is_new) {
    standing.checked_segment = segment + 1;
    standing.check_at = published_at + kSegmentDuration - kCheckLead;
    timer_.start_no_later_than(standing.check_at);
  }
  request.repeat_delay = std::max(published_at + kSegmentDuration - kRepeatLead - now, Duration{});
  return std::nullopt;
}

bool StandingRequester::can_stand(const PendingEntry& entry, const BlockRequest& request) const {
  const StreamState& state = entry.state;
  if (!state.stream->is_running_feed() || request.playback_layer_count == 0 ||
      request.transfer_layer_count > 0 || request.is_urgent ||
      request.target != state.stream->origin || entry.segment != nullptr || entry.is_part() ||
      entry.selection.copy.is_in_use())
    return false;
  // The first part would arrive before the check that could cancel it.
  if (request.needs_parts) return false;
  // On a slow path, the requests' times keep the bursts of successive hops apart.
  if (!can_share_unicasts(link_.get_properties(entry.upstream.neighbor->face)) ||
      state.path.has_long_bursts)
    return false;
  const auto published_at = state.estimate_publication_time(entry.segment_number);
  return published_at > environment_.now() && published_at < entry.upstream.expiry;
}

std::vector<PendingEntry*> StandingRequester::record_status(Neighbor sender,
                                                            const BlockStatus& status) {
  const auto found = requests_.find({sender, status.key.stream});
  if (found == requests_.end()) return {};
  Request& standing = found->second;
  if (standing.ceiling > 0 ||
      (status.key.segment == standing.sent_segment && status.sequence == standing.sequence))
    standing.ceiling = status.ceiling;
  return list_later_entries(found->first, status.key.segment);
}

void StandingRequester::record_failure(Neighbor neighbor, StreamId stream) {
  const auto found = requests_.find({neighbor, stream});
  if (found == requests_.end() || std::exchange(found->second.ceiling, 0) == 0) return;
  for (PendingEntry* entry : list_later_entries(found->first, found->second.sent_segment))
    entry->schedule_retry();
}

void StandingRequester::check_schedule(const PendingEntry& entry) {
  const Key key{*entry.upstream.neighbor, entry.get_key().stream};
  const auto found = requests_.find(key);
  if (found == requests_.end() || entry.state.estimate_publication_time(
                                      found->second.checked_segment) >= found->second.check_at)
    return;
  requests_.erase(found);
  for (PendingEntry* later : list_later_entries(key, entry.segment_number)) later->schedule_retry();
}

std::vector<PendingEntry*> StandingRequester::list_later_entries(const Key& key,
                                                                 SegmentNumber segment) const {
  std::vector<PendingEntry*> entries;
  for (SegmentNumber distance = 1; distance <= kStandingSegmentCount; ++distance) {
    PendingEntry* entry = find_entry(key, segment + distance);
    if (entry != nullptr && entry->segment == nullptr) entries.push_back(entry);
  }
  return entries;
}

PendingEntry* StandingRequester::find_entry(const Key& key, SegmentNumber segment) const {
  PendingEntry* entry = table_.find_entry({key.second, segment});
  return entry != nullptr && entry->upstream.neighbor == key.first ? entry : nullptr;
}

void StandingRequester::check_requests() {
  for (auto item = requests_.begin(); item != requests_.end();) {
    auto& [key, request] = *item;
    if (request.check_at <= environment_.now() && !check_request(key, request)) {
      item = requests_.erase(item);
    } else {
      timer_.start_no_later_than(request.check_at);
      ++item;
    }
  }
}

bool StandingRequester::check_request(const Key& key, Request& request) {
  const auto [neighbor, stream] = key;
  if (request.checked_segment > request.sent_segment + kStandingSegmentCount) return false;
  Face& face = link_.get_face(neighbor.face);
  if (find_entry(key, request.checked_segment) == nullptr) {
    face.send_message(
        neighbor.address, MessageType::block_request,
        encode_block_request({.key = {stream, request.checked_segment}, .repeat_delay = 0s}));
    // The cancellation includes the later segments, which must be requested again.
    for (PendingEntry* entry : list_later_entries(key, request.checked_segment))
      entry->schedule_retry();
    return false;
  }
  if (!face.was_heard_since(neighbor.address, environment_.now() - kMaxSilence))
    feedback_.expect_reply(neighbor);
  ++request.checked_segment;
  request.check_at += kSegmentDuration;
  return true;
}

}  // namespace ridgecast
