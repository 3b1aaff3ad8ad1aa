#include "forwarder/ingress_schedule.hpp"

#include <set>

#include "forwarder/pending_table.hpp"
#include "forwarder/segment_rate.hpp"
#include "forwarder/transport_tuning.hpp"

namespace ridgecast {
namespace {

/// Orders playback before transfers, and then by publication time.
std::pair<bool, TimePoint> get_ingress_rank(const PendingEntry& entry) {
  return {entry.upstream.playback_layer_count == 0,
          entry.state.estimate_publication_time(entry.segment_number).value_or(TimePoint{})};
}

/// Returns the base-layer frames a second of the feeds that `table` has pending from their cameras.
double sum_ingress_frame_rates(const PendingTable& table) {
  std::set<StreamId> streams;
  double frame_rate = 0;
  for (const auto& [key, entry] : table.get_entries()) {
    if (entry->ingress != IngressState::none && streams.insert(key.stream).second)
      frame_rate += compute_frame_rate(*entry->state.stream, 0);
  }
  return frame_rate;
}

}  // namespace

bool IngressSchedule::try_acquire_slot(PendingEntry& entry, TimePoint now) {
  UpstreamRequest& upstream = entry.upstream;
  if (entry.ingress == IngressState::granted) return true;
  entry.ingress = IngressState::none;
  if (!entry.state.path.has_long_bursts || !entry.state.edge || upstream.neighbor ||
      entry.segment_number == kAnySegment || entry.get_complete_layer_count() > 0)
    return true;
  const auto rank = get_ingress_rank(entry);
  // A replay of a feed would otherwise outrank its live viewers.
  if (upstream.playback_layer_count > 0 && rank.second < now - kMaxRequestLifetime) return true;

  const TimePoint reply_at = now + kTransportTuning.initial_round_trip;
  TimePoint start = std::max(rank.second - kTransportTuning.initial_round_trip, next_request_at_);
  for (const auto& [key, other] : entry.table.get_entries()) {
    if (other->ingress != IngressState::waiting) continue;
    if (const auto other_rank = get_ingress_rank(*other);
        other_rank.second < reply_at && other_rank < rank)
      start = std::max(start, reply_at);
  }
  if (now < active_until_ && start > now) {
    entry.ingress = IngressState::waiting;
    upstream.retry_at = std::min(start, now + kTransportTuning.selection_interval);
    return false;
  }
  entry.ingress = IngressState::granted;
  next_request_at_ = now + kTransportTuning.silence_timeout;
  return true;
}

void IngressSchedule::record_reception(const PendingEntry& entry, TimePoint now) {
  if (entry.ingress == IngressState::granted)
    next_request_at_ = std::max(now, next_transmission_at_) + kTransportTuning.reply_timeout;
}

void IngressSchedule::record_statistics(const LinkStatistics& statistics) {
  const LinkStatistics::Station previous = std::exchange(totals_, {});
  for (const LinkStatistics::Station& station : statistics.stations) {
    totals_.attempt_count += station.attempt_count;
    totals_.failure_count += station.failure_count;
  }
  if (totals_.failure_count != previous.failure_count ||
      totals_.attempt_count < previous.attempt_count) {
    consecutive_success_count_ = 0;
  } else {
    consecutive_success_count_ += totals_.attempt_count - previous.attempt_count;
  }
}

void IngressSchedule::record_transmission(const PendingEntry& entry, double frame_seconds,
                                          TimePoint end) {
  if (entry.ingress != IngressState::granted) return;
  const double total_frame_rate = sum_ingress_frame_rates(entry.table);
  const unsigned packet_count = entry.segment->get_manifest()->get_packet_count(0);
  // Half a burst with no failure shows that the link's failures are collisions.
  const bool is_lossless = 2 * consecutive_success_count_ >= packet_count;
  if (is_lossless && total_frame_rate * frame_seconds >= kTransportTuning.min_scheduled_airtime)
    active_until_ = end + kMaxRequestLifetime;
  if (std::exchange(burst_key_, entry.get_key()) != entry.get_key()) burst_started_at_ = end;

  const Duration burst_time = from_seconds(frame_seconds * packet_count);
  const Duration slot_time =
      from_seconds(to_seconds(kTransportTuning.ingress_period) *
                   compute_frame_rate(*entry.state.stream, 0) / total_frame_rate);
  const auto compute_gap = [&](unsigned hop_count) {
    return std::clamp<Duration>(slot_time - burst_time, 0s, hop_count * burst_time);
  };
  // Where poles are close together, a third hop blocks this one too.
  next_transmission_at_ = std::clamp(burst_started_at_ + slot_time,
                                     end + compute_gap(kTransportTuning.blocking_hop_count),
                                     end + compute_gap(kTransportTuning.blocking_hop_count + 1));
  next_request_at_ = next_transmission_at_ - burst_time;
}

}  // namespace ridgecast
