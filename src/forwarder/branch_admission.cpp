#include "base/knob.hpp"
#include "forwarder/branch_admission.hpp"

#include <cmath>

#include "forwarder/pending_table.hpp"
#include "forwarder/transport_tuning.hpp"

namespace ridgecast {
namespace {

/// A request for a running feed continues an admitted flow for this long after the previous one.
constexpr Duration kFeedLifetime = 2 * kSegmentDuration;
/// The same for another version, to which the viewers of a restarted camera move.
constexpr Duration kRestartTime = 5 * kSegmentDuration;

}  // namespace

bool BranchAdmission::try_admit_request(PendingEntry& entry, const RequestTerms& terms) {
  const bool is_playback = terms.playback_layer_count > 0;
  // Transfers are paced instead, and have no deadline that a viewer would notice.
  if (!is_playback && entry.segment_number != kAnySegment) return true;
  if (is_playback && entry.state.stream->is_running_feed() && !entry.is_branch_admitted && !terms.is_urgent) {
    transit_seconds_ = std::lerp(transit_seconds_, to_seconds(entry.state.path.get_bounded_transit_time()), KNOB(TG, 0.15));
    transit_at_ = scheduler_.now();
  }
  detect_overload();
  if (is_playback && should_end_flow(entry, terms)) {
    admitted_feeds_.erase(entry.state.stream->name);
    entry.is_branch_admitted = false;
    delay_next_branch();
    return false;
  }
  entry.is_branch_admitted = entry.is_branch_admitted || is_established(entry, terms) ||
                             try_admit_branch(*entry.state.stream, is_playback);
  if (!entry.is_branch_admitted) return false;
  if (is_playback && entry.state.stream->is_running_feed()) record_feed(*entry.state.stream);
  return true;
}

bool BranchAdmission::is_established(const PendingEntry& entry, const RequestTerms& terms) const {
  // Another pole's request names its target. A roaming viewer brings its layer count.
  if (terms.target != NodeId{} || terms.established_layer_count > 0) return true;
  if (const Stream& stream = *entry.state.stream; stream.is_running_feed()) {
    const auto feed = admitted_feeds_.find(stream.name);
    if (feed == admitted_feeds_.end()) return false;
    const auto [version, requested_at] = feed->second;
    return scheduler_.now() < requested_at + (version == stream.id ? kFeedLifetime : kRestartTime);
  }
  // Each position in a clip is a flow of its own.
  return std::ranges::any_of(std::array{1U, 2U}, [&](SegmentNumber distance) {
    const SegmentKey key{entry.get_key().stream, entry.segment_number - distance};
    return distance <= entry.segment_number &&
           (store_.find_segment(key) != nullptr || entry.table.find_entry(key) != nullptr);
  });
}

bool BranchAdmission::should_end_flow(const PendingEntry& entry, const RequestTerms& terms) const {
  const TimePoint late_at = scheduler_.now() - kSegmentDuration;
  if (overloaded_at_ <= late_at || !entry.is_branch_admitted || terms.target != NodeId{} ||
      !entry.state.stream->is_running_feed() || entry.get_complete_layer_count() > 0 ||
      entry.state.bids[0] > KNOB(EBID, 2.5) * std::exp2(KNOB(EK, 0) * std::max(transit_seconds_ - 1, 0.0)))
    return false;
  const auto published_at = entry.state.estimate_publication_time(entry.segment_number);
  return published_at && std::max(*published_at, entry.created_at) < late_at;
}

bool BranchAdmission::try_admit_branch(const Stream& stream, bool is_playback) {
  const TimePoint now = scheduler_.now();
  if (overloaded_at_ < now - kTransportTuning.overload_memory) return true;
  const double load = measure_base_load();
  if (load == 0) return true;
  const double spare_ratio = KNOB(LIM, 0.85) - load;
  if (spare_ratio < 0) {
    full_at_ = now;
    if (now >= next_branch_at_) delay_next_branch();
  }
  if (spare_ratio < 0 || now < next_branch_at_) return false;
  // A clip's viewers are at different positions, so a branch of its tree brings them nothing.
  const double link_count = router_.count_added_links(
      stream.origin, stream.is_running_feed() ? std::optional(stream.id) : std::nullopt);
  if (spare_ratio < KNOB(MARGIN, 0.05) * std::log2(link_count)) return false;
  // All refused viewers retry, and the load that they add takes seconds to show.
  if (is_playback && full_at_ > now - kTransportTuning.overload_memory) delay_next_branch();
  return true;
}

void BranchAdmission::record_feed(const Stream& stream) {
  const TimePoint now = scheduler_.now();
  if (!admitted_feeds_.insert_or_assign(stream.name, std::pair(stream.id, now)).second) return;
  std::erase_if(admitted_feeds_,
                [&](const auto& feed) { return feed.second.second + kRestartTime < now; });
}

void BranchAdmission::record_restart() {
  if (!faces_.empty() && std::ranges::all_of(faces_, &Face::is_contended_backbone))
    restarted_at_ = loaded_at_ = scheduler_.now();
}

bool BranchAdmission::is_overloaded() const {
  if (overloaded_at_ > scheduler_.now() - kTransportTuning.overload_memory) return true;
  return loaded_at_ > scheduler_.now() - from_seconds(KNOB(LMEM, 10));
}

void BranchAdmission::detect_overload() {
  const TimePoint now = scheduler_.now();
  if (!faces_.empty() && std::ranges::all_of(faces_, [&](Face* face) {
        if (face->is_contended_backbone() && face->get_channel().pause_ratio > KNOB(LPR, 0.5) && face->get_channel().recent_busy_ratio > 0.3) return true;
        return face->is_congested() && face->get_pause().get_elapsed_time(now) >= from_seconds(KNOB(LPAUSE, 0.8)) &&
               std::max(face->get_channel().recent_busy_ratio, face->get_channel().neighbor_total.busy_ratio) > KNOB(LBUSY, 0.7);
      }))
    loaded_at_ = now;
  if (now < restarted_at_ + from_seconds(KNOB(GRACE, 10))) return;
  // Enhancement layers go before viewers, so base layers first get the channel for one segment.
  const bool is_pause_lasting = std::ranges::all_of(faces_, [&](Face* face) {
    return face->get_pause().get_elapsed_time(now) >= from_seconds(KNOB(APAUSE, 2)) || face->get_channel().pause_ratio > KNOB(APR, 0.7);
  });
  if (is_pause_lasting && measure_base_load() > KNOB(OBUSY, 0.8))
    overloaded_at_ = now;
}

double BranchAdmission::measure_base_load() const {
  double load = faces_.empty() ? 0 : 1;
  for (Face* face : faces_) {
    // A sender with few contenders can use all of its channel, and refuses flows itself.
    if (!face->is_contended_backbone()) return 0;
    const ChannelState& channel = face->get_channel();
    // With few pauses, it is enhancement layers that fill the channel.
    if (channel.pause_ratio < kTransportTuning.min_pause_ratio) return 0;
    // The other figures stay high for seconds after a jam has ended.
    if (channel.recent_busy_ratio < kTransportTuning.min_loaded_busy_ratio) return 0;
    load = std::min(load, std::max({channel.busy_ratio, channel.recent_busy_ratio,
                                    channel.neighbor_total.busy_ratio}));
  }
  return load + (load > 0 && scheduler_.now() < transit_at_ + 4s ? KNOB(TK, 0.15) * std::max(transit_seconds_ - KNOB(T0, 0.6), 0.0) : 0);
}

void BranchAdmission::delay_next_branch() {
  next_branch_at_ = scheduler_.now() + random_.draw_duration(0s, kTransportTuning.max_branch_delay);
}

}  // namespace ridgecast
