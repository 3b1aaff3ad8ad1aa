#include "../cell/knob.hpp"
#include "forwarder/face_scheduler.hpp"

#include <bit>

#include "forwarder/transport_tuning.hpp"
#include "link/airtime.hpp"

namespace ridgecast {
namespace {

/// A backbone radio takes a further stream only while base layers then need at most this share of
/// its channel, or `kRefusalMargin` less after a refusal.
constexpr double kMaxBaseAirtime = 0.85;
constexpr double kRefusalMargin = 0.1;
/// A relay shares its channel with the hops before and after it.
constexpr double kAdjacentHopCount = 2;

/// Returns how many phones ask for `segment` within `request_count_window`. One phone's retries
/// would pass for a crowd, so only a request with `is_first` counts.
double count_request(CachedSegment& segment, bool is_first, TimePoint now) {
  const double elapsed = to_seconds(now - std::exchange(segment.last_requested_at, now));
  const double decay = std::exp(-elapsed / to_seconds(kTransportTuning.request_count_window));
  return segment.recent_request_count = (is_first ? 1 : 0) + segment.recent_request_count * decay;
}

bool can_broadcast(const UnicastDelivery& delivery) {
  const RequestTerms& terms = delivery.terms;
  if (delivery.is_unicast_only || terms.playback_layer_count == 0 || terms.transfer_layer_count > 0)
    return false;
  return delivery.is_for_phone || terms.target == delivery.get_entry().state.stream->origin;
}

/// Returns how many layers lie below the first enhancement layer of which half is `missing`. A
/// phone that lacks so much did not hear the layer's broadcast, and would need a whole copy.
unsigned count_repairable_layers(const PendingEntry& entry,
                                 std::span<const BlockRequest::MissingPackets> missing) {
  if (entry.segment == nullptr) return kMaxLayerCount;
  const std::vector<Manifest::Block>& blocks = entry.segment->get_manifest()->blocks;
  std::array<int, kMaxLayerCount> spare_counts{};
  for (const Manifest::Block& block : blocks) spare_counts[block.layer] += block.packet_count;
  for (const auto& [block, mask] : missing) {
    if (block < blocks.size())
      spare_counts[blocks[block].layer] -=
          kTransportTuning.repairable_loss_divisor * std::popcount(mask);
  }
  return std::find_if(spare_counts.begin() + 1, spare_counts.end(),
                      [](int count) { return count < 0; }) -
         spare_counts.begin();
}

Duration compute_layer_interval(const Face& face, const Tuning& tuning) {
  const double frame_seconds = compute_unicast_seconds(face.get_properties());
  return from_seconds(std::min(tuning.layer_interval_frame_count * frame_seconds,
                               to_seconds(tuning.max_layer_interval)));
}

bool is_published(const PendingEntry& entry) {
  const StreamState& state = entry.state;
  return !state.stream->is_running_feed() ||
         (state.edge && entry.segment_number <= state.edge->segment);
}

}  // namespace

FaceScheduler::FaceScheduler(Environment& environment, PendingTable& table,
                             const StreamTable& streams, Face& face,
                             const ForwarderOptions& options, double max_kbps,
                             ReportSink publish_report, cell::Cell* cell)
    : environment_(environment),
      table_(table),
      face_(face),
      cell_(cell != nullptr && &cell->get_face() == &face ? cell : nullptr),
      options_(options),
      publish_report_(std::move(publish_report)),
      flows_(environment, streams, options, std::bind_front(&Face::get_channel, &face)),
      broadcast_medium_(environment.scheduler, face),
      groups_(environment, table, face, broadcast_medium_, max_kbps),
      unicasts_(environment, table, face, max_kbps, compute_layer_interval(face, options.tuning),
                &flows_),
      timer_(environment.scheduler, [this] { update_allocation(); }) {
  if (max_kbps == 0 || std::isinf(max_kbps)) return;
  face.set_control_listener([this, &pacer = table.get_send_pacer(), max_kbps](std::size_t size) {
    pacer.record_control_frame(size, max_kbps, environment_.now());
  });
}

FaceScheduler::~FaceScheduler() { face_.set_control_listener(nullptr); }

void FaceScheduler::start_updates() {
  if (timer_.is_running()) return;
  next_allocation_at_ =
      environment_.now() + environment_.random.draw_duration(0s, SegmentRate::kInterval);
  timer_.start_at(next_allocation_at_);
}

void FaceScheduler::on_report(LinkAddress sender, const AirtimeReport& report) {
  face_.get_estimator().add_report(sender, report, environment_.now());
  on_pause(report.pause);
}

void FaceScheduler::on_pause(Duration pause) {
  face_.get_pause().record_neighbor_pause(pause, face_.get_channel().recent_busy_ratio,
                                          environment_.now());
  announce_pause(/*is_late=*/false);
}

void FaceScheduler::on_base_layer_refused() {
  if (options_.use_admission)
    face_.get_pause().record_lateness(PauseController::kMaxPause, environment_.now());
}

void FaceScheduler::add_congested_channel(AirtimeReport& report) {
  const LinkProperties& link = face_.get_properties();
  const Duration pause = face_.get_pause().get_neighbor_end() - environment_.now();
  if (pause <= 0s || link.is_backbone || link.channel_id == 0) return;
  report.congested_channel_id = link.channel_id;
  report.is_congestion_severe = pause > PauseController::kMaxPause / 2;
}

void FaceScheduler::on_congested_channel(std::uint16_t channel_id) {
  const TimePoint now = environment_.now();
  if (channel_id != 0 && channel_id == face_.get_properties().channel_id)
    face_.get_pause().extend_pause(PauseController::kMaxPause, now);
}

bool FaceScheduler::has_room_for_viewer(const Stream& stream) {
  const Flow* audience = flows_.find_flow({stream.id, FlowKind::audience});
  // A clip's new viewer starts at its own position, so it cannot join a broadcast.
  if (audience != nullptr && audience->get_grant().is_broadcast && stream.is_running_feed())
    return true;
  if (cell_ != nullptr) {
    report_node_airtime();
    if (!cell_->admit_node(compute_frame_rate(stream, 0) *
                           face_.get_channel().unicast.frame_seconds))
      return false;
  }
  if (flows_.get_allocation().spare_frame_rate > 0 || measure_lateness() == 0s) return true;
  if (!options_.use_admission) return false;
  // Enhancement layers go before viewers, so base layers first get their airtime for one segment.
  face_.get_pause().record_lateness(PauseController::kMaxPause, environment_.now());
  return face_.get_pause().get_elapsed_time(environment_.now()) < kSegmentDuration;
}

bool FaceScheduler::has_room_for_stream(const Stream& stream) {
  const LinkProperties& link = face_.get_properties();
  if (!options_.use_admission || flows_.is_empty() || flows_.has_flow(stream.id)) return true;
  const double added_rate = compute_frame_rate(stream, 0);
  if (!link.is_point_to_point) return !link.is_backbone || has_radio_airtime(added_rate);
  const double frame_rate = flows_.sum_base_rates() + added_rate;
  return frame_rate * compute_unicast_seconds(link, LinkProperties{}.mtu) <=
         options_.tuning.max_utilization;
}

bool FaceScheduler::has_radio_airtime(double added_rate) {
  const ChannelState& channel = face_.get_channel();
  const double own_airtime = flows_.sum_base_rates() * channel.unicast.frame_seconds;
  // The neighbours' reports include custody and catching up, which do not last.
  const double base_airtime =
      own_airtime + std::min(channel.neighbor_total.base_airtime, kAdjacentHopCount * own_airtime);
  // Refused requests are repeated, and would otherwise pass at the lowest measurement.
  const double margin = environment_.now() < stream_refused_until_ ? kRefusalMargin : 0;
  const double added_airtime = added_rate * channel.unicast.frame_seconds + margin;
  // Neighbours that send at the same time leave the channel idler than their sum.
  if (base_airtime + added_airtime <= kMaxBaseAirtime ||
      channel.busy_ratio + added_airtime <= options_.tuning.min_priced_load)
    return true;
  stream_refused_until_ = environment_.now() + 2 * kSegmentDuration;
  return false;
}

void FaceScheduler::report_node_airtime() {
  const double browser_airtime =
      flows_.sum_browser_base_rates() * face_.get_channel().unicast.frame_seconds;
  cell_->set_node_airtime(
      flows_.has_node_flows()
          ? std::max(flows_.get_allocation().report.base_airtime - browser_airtime, 0.0)
          : 0);
}

bool FaceScheduler::has_broadcast_begun(const PendingEntry& entry) const {
  if (entry.get_complete_layer_count() == 0) return false;
  const auto& edge = entry.state.edge;
  return groups_.find_delivery(entry.get_key()) != nullptr ||
         (edge && entry.segment_number < edge->segment);
}

unsigned FaceScheduler::count_shared_layers(const PendingEntry& entry,
                                            const BlockRequest& request) const {
  const GroupDelivery* broadcast = groups_.find_delivery(request.key);
  // A phone that asks before the first enhancement layer has begun has missed none of them.
  if (!request.has_manifest)
    return broadcast != nullptr && broadcast->count_started_layers() <= 1 ? broadcast->get_ceiling()
                                                                          : 1;
  std::vector<BlockRequest::MissingPackets> missing = request.missing;
  if (broadcast != nullptr) {
    std::erase_if(missing, [&](const BlockRequest::MissingPackets& packets) {
      return std::cmp_greater_equal(broadcast->get_planned_count(packets.block),
                                    std::popcount(packets.mask));
    });
  }
  return count_repairable_layers(entry, missing);
}

bool FaceScheduler::try_broadcast(UnicastDelivery& delivery) {
  if (!options_.use_broadcast || !face_.get_properties().is_access || !can_broadcast(delivery) ||
      unicasts_.is_over_quota(delivery))
    return false;
  PendingEntry& entry = delivery.get_entry();
  std::vector<UnicastDelivery*> deliveries = unicasts_.list_deliveries(entry);
  std::erase_if(deliveries, [&](const UnicastDelivery* other) {
    return other != &delivery && (other->are_symbols_skipped() || !can_broadcast(*other) ||
                                  unicasts_.is_over_quota(*other));
  });
  const bool is_for_phone = delivery.is_for_phone;
  const Flow* flow = flows_.find_flow(delivery.get_flow_key());
  // The controller has left the beacons to other flows, whose layers this broadcast would displace.
  if (is_for_phone && delivery.is_allocated && delivery.flow_kind == FlowKind::audience &&
      flow != nullptr && !flow->get_grant().is_broadcast && face_.are_broadcasts_held() &&
      entry.state.stream->is_running_feed() && groups_.find_delivery(entry.get_key()) == nullptr)
    return false;
  const bool is_allocated = delivery.is_allocated && flow != nullptr &&
                            flow->get_grant().is_broadcast && !has_broadcast_begun(entry);
  if (is_allocated) broadcast_medium_.set_audience_size(entry.state, flow->get_copy_count());
  double expected_count = is_allocated ? HUGE_VAL : 0;
  if (!is_allocated && entry.segment != nullptr && is_for_phone &&
      (delivery.is_allocated || delivery.terms.is_urgent))
    expected_count = count_request(*entry.segment, delivery.sequence <= 1, environment_.now());
  GroupDelivery* broadcast = groups_.merge_deliveries(deliveries, expected_count);
  if (broadcast == nullptr) return false;
  if (is_allocated && !std::exchange(broadcast->is_allocated, true))
    flows_.record_broadcast(entry.get_key().stream, entry.state.get_redundancy());
  unicasts_.charge_quota(delivery, 1);
  for (UnicastDelivery* merged : deliveries)
    merged->is_for_phone ? unicasts_.erase_delivery(*merged) : merged->skip_symbols();
  return is_for_phone;
}

Duration FaceScheduler::measure_lateness() {
  std::vector<BaseWait> waits = unicasts_.list_base_waits();
  // A sender cannot tell that its frames were dropped, or that a request did not reach it.
  for (const auto& [key, entry] : table_.get_entries()) {
    const UpstreamRequest& upstream = entry->upstream;
    const bool is_urgent = upstream.is_urgent && face_.get_properties().is_backbone;
    if (!upstream.neighbor || upstream.neighbor->face != face_.get_id() ||
        entry->get_complete_layer_count() > 0)
      continue;
    // On a long path a viewer can wait for seconds while no single hop is late. A segment that
    // takes longer than a start may be unreachable, and must cause no lasting pause.
    if (is_urgent && upstream.playback_layer_count > 0 && is_published(*entry) &&
        environment_.now() < entry->created_at + kSegmentDuration)
      waits.push_back({entry->created_at + PauseController::kCheckInterval, TimePoint{}});
    if ((upstream.playback_layer_count > 0 || is_urgent) &&
        (entry->recovery.get_manifest_time() || entry->recovery.is_unanswered())) {
      // An unanswered request delays nothing before its segment exists.
      const TimePoint published_at =
          entry->state.estimate_publication_time(key.segment).value_or(TimePoint{});
      const TimePoint needed_at = key.segment == kAnySegment
                                      ? entry->recovery.get_wait_start()
                                      : std::max(entry->recovery.get_wait_start(), published_at);
      waits.push_back({entry->recovery.get_manifest_time().value_or(needed_at),
                       is_urgent ? TimePoint{} : upstream.expiry});
    }
  }
  const TimePoint now = environment_.now();
  const double busy_ratio = face_.get_channel().recent_busy_ratio;
  Duration lateness{};
  if (face_.get_properties().is_backbone_radio()) {
    for (BaseWait& wait : waits) wait.deadline = std::max(wait.deadline, now + from_seconds(KNOB(MS, 0)));
  }
  for (const BaseWait& wait : waits)
    lateness = std::max(lateness, PauseController::compute_lateness(wait, busy_ratio, now));
  return lateness;
}

Duration FaceScheduler::estimate_request_lateness() {
  const Duration cell_lateness = cell_ != nullptr ? cell_->take_lateness() : 0s;
  if (unicasts_.poll_base_slowdown()) return PauseController::kMaxPause;
  if (table_.get_free_count() < kTransportTuning.min_free_entry_count &&
      !table_.get_entries().empty())
    return PauseController::kMaxPause;
  if (cell_lateness > 0s) return std::max(cell_lateness, PauseController::kCheckInterval / 2);
  if (cell_ != nullptr && flows_.has_node_flows() &&
      !cell_->admit_node(kTransportTuning.admission_reserve_airtime))
    return PauseController::kCheckInterval / 2;
  // Browsers make no requests, and TCP saturates the radio with each burst.
  const bool is_saturated =
      !face_.get_properties().is_backbone && flows_.has_node_flows() &&
      face_.has_radio_statistics() &&
      face_.get_channel().recent_busy_ratio > options_.tuning.max_access_busy_ratio;
  return is_saturated ? PauseController::kCheckInterval / 2 : 0s;
}

void FaceScheduler::update_allocation() {
  const TimePoint now = environment_.now();
  const Tuning& tuning = options_.tuning;
  timer_.start_after(PauseController::kCheckInterval);
  const Duration lateness =
      options_.use_admission ? std::max(measure_lateness(), estimate_request_lateness()) : 0s;
  face_.get_pause().record_lateness(lateness, now);
  // Heavy base layers explain a lateness, and need the airtime that more reports would take.
  announce_pause(lateness > 0s &&
                 face_.get_channel().compute_base_airtime() < 2 * tuning.heavy_base_airtime);
  // A hello would otherwise repeat a pause that has ended.
  if (now < announced_pause_end_ + PauseController::kCheckInterval) publish_report(false);
  if (now < next_allocation_at_) return;
  next_allocation_at_ = now + SegmentRate::kInterval;
  flows_.advance_interval();
  if (cell_ != nullptr) report_node_airtime();
  unicasts_.apply_allocation(flows_);
  groups_.apply_allocation(flows_);
  publish_report(std::abs(flows_.get_allocation().report.airtime_change - reported_change_) >
                 tuning.urgent_airtime_change);
}

void FaceScheduler::announce_pause(bool is_late) {
  const TimePoint now = environment_.now();
  const TimePoint end = face_.get_pause().get_neighbor_end();
  if (end <= std::max(std::exchange(announced_pause_end_, end), now) ||
      now < next_urgent_report_at_)
    return;
  environment_.counters.increment("forwarder.enhancement_pauses");
  // A pause that goes on only needs renewing, and reports would take the airtime that it has freed.
  // A node that is late on a channel with idle time is probably losing frames, and its reports too.
  const double renewal_share =
      (is_late ? std::pow(face_.get_channel().recent_busy_ratio, 2) : 1) / 2;
  const Duration renewal_time = from_seconds(
      renewal_share * to_seconds(std::min(face_.get_pause().get_elapsed_time(now), end - now)));
  next_urgent_report_at_ =
      now + std::max({PauseController::kCheckInterval, renewal_time,
                      from_seconds(kTransportTuning.min_frames_per_report *
                                   face_.get_channel().unicast.frame_seconds)});
  publish_report(true);
}

void FaceScheduler::publish_report(bool is_urgent) {
  AirtimeReport report = flows_.get_allocation().report;
  report.pause = face_.get_pause().get_neighbor_end() - environment_.now();
  reported_change_ = report.airtime_change;
  publish_report_(report, is_urgent);
}

}  // namespace ridgecast
