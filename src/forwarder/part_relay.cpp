#include "forwarder/part_relay.hpp"

#include "forwarder/unicast_queue.hpp"
#include "media/format/segment_parts.hpp"

namespace ridgecast {
namespace {

/// The parts of a segment are pending for this long after the first, and each is cached as long.
constexpr Duration kPartLifetime = 2 * kSegmentDuration;
constexpr std::size_t kMaxStoredPartCount = 512;
/// Parts add manifests and short aggregates. A node stops offering them when base layers take this
/// share of its channel, and offers them again below kResumeRatio of that.
constexpr double kMaxOfferAirtime = 0.3;
constexpr double kResumeRatio = 0.75;

/// Returns true if `delivery` is a pole's request for playback that has not been sent in parts.
bool can_take_parts(const UnicastDelivery& delivery) {
  return delivery.flow_kind == FlowKind::pole && delivery.part_layer_count == 0 &&
         delivery.terms.playback_layer_count > 0 && !delivery.are_symbols_skipped();
}

void create_part_deliveries(UnicastDelivery& whole, const PartSet& parts, TimePoint now) {
  const unsigned granted_count =
      std::min<unsigned>(whole.terms.playback_layer_count, whole.get_ceiling());
  whole.part_layer_count =
      std::min<unsigned>(granted_count, parts.get_terms().playback_layer_count);
  UnicastQueue& queue = whole.get_queue();
  for (unsigned index = 0; index < parts.get_part_count(); ++index) {
    const BlockRequest request{.key = parts.get_part_key(index),
                               .sequence = 1,
                               .playback_layer_count = whole.part_layer_count,
                               .established_layer_count = whole.part_layer_count,
                               .lifetime = parts.get_terms().expiry - now,
                               .bids = {whole.bid},
                               .target = whole.terms.target,
                               .is_listener = whole.is_listener,
                               .is_relay = whole.is_relay};
    if (queue.find_delivery(whole.receiver, request.key) != nullptr) continue;
    // If the table is full, the receiver requests the part when it is overdue.
    UnicastDelivery* delivery =
        queue.create_delivery(whole.receiver, whole.get_entry().state.stream, request);
    if (delivery == nullptr) continue;
    // A status is sent only if the receiver expects more layers than the parts will have.
    delivery->admitted_layer_count =
        whole.part_layer_count < granted_count ? whole.part_layer_count : whole.get_ceiling();
    delivery->reported_ceiling = whole.reported_ceiling;
    delivery->is_allocated = whole.is_allocated;
    delivery->apply_request(request, now);
  }
}

/// Sends parts to the poles that need them, and to those that would overhear them.
void push_parts(PendingEntry& entry, TimePoint now) {
  std::vector<UnicastDelivery*> deliveries;
  for (Waiter& waiter : entry.waiters) {
    if (auto* delivery = dynamic_cast<UnicastDelivery*>(&waiter)) deliveries.push_back(delivery);
  }
  for (UnicastDelivery* delivery : deliveries) {
    const auto is_shared_with = [&](const UnicastDelivery* other) {
      return other->terms.needs_parts && other->is_sent_by(delivery->get_queue());
    };
    if (can_take_parts(*delivery) &&
        (delivery->terms.needs_parts ||
         (delivery->is_listener && std::ranges::any_of(deliveries, is_shared_with))))
      create_part_deliveries(*delivery, *entry.parts, now);
  }
}

bool can_start_parts(const PendingEntry& entry) {
  return entry.parts == nullptr && entry.segment == nullptr && !entry.recovery.has_symbols();
}

}  // namespace

PartRelay::PartRelay(Environment& environment, PendingTable& table, ContentStore& store,
                     UpstreamRequester& requester)
    : environment_(environment),
      table_(table),
      store_(store),
      requester_(requester),
      stored_parts_(kMaxStoredPartCount),
      expiry_timer_(environment.scheduler, [this] { erase_expired_parts(); }) {}

void PartRelay::on_upstream_message(Neighbor sender, SegmentKey key) {
  const PartId part = PartId::decode_number(key.segment);
  if (part.count == 1) return;
  PendingEntry* entry = table_.find_entry({key.stream, part.segment});
  if (entry == nullptr || !can_start_parts(*entry) || entry->upstream.neighbor != sender ||
      entry->upstream.playback_layer_count == 0)
    return;
  const PartSet& parts = create_parts(*entry, part.count, entry->upstream.playback_layer_count);
  for (unsigned index = 0; index < part.count; ++index) {
    PendingEntry* part_entry = parts.find_entry(index);
    if (part_entry == nullptr || part_entry->upstream.neighbor) continue;
    part_entry->is_listener = entry->is_listener;
    part_entry->selection.target = entry->selection.target;
    part_entry->upstream = {.neighbor = sender,
                            .expiry = parts.get_terms().expiry,
                            .playback_layer_count = entry->upstream.playback_layer_count,
                            .ceiling = entry->upstream.ceiling};
    requester_.record_implied_request(*part_entry);
  }
  requester_.record_implied_request(*entry);
}

void PartRelay::on_part_stored(SegmentKey key) {
  stored_parts_.push_back({key, environment_.now() + kPartLifetime});
  expiry_timer_.start_no_later_than(stored_parts_.front().expiry);
  if (PendingEntry* entry =
          table_.find_entry({key.stream, PartId::decode_number(key.segment).segment}))
    table_.schedule_service(*entry);
}

void PartRelay::update_entry(PendingEntry& entry) {
  if (can_start_parts(entry)) adopt_stored_parts(entry);
  if (entry.parts == nullptr) return;
  if (entry.segment != nullptr) return join_parts(entry);
  if (entry.parts->is_intact()) push_parts(entry, environment_.now());
}

void PartRelay::release_entry(const PendingEntry& entry) {
  if (entry.parts != nullptr) part_sets_.erase(entry.get_key());
}

PartSet& PartRelay::create_parts(PendingEntry& entry, unsigned part_count, unsigned layer_count) {
  const RequestTerms terms{.expiry = environment_.now() + kPartLifetime,
                           .target = entry.merge_terms().target,
                           .playback_layer_count = static_cast<std::uint8_t>(layer_count),
                           .established_layer_count = static_cast<std::uint8_t>(
                               std::min<unsigned>(layer_count, entry.upstream.ceiling))};
  PartSet& parts =
      *(part_sets_[entry.get_key()] = std::make_unique<PartSet>(entry, store_, part_count, terms));
  for (unsigned index = 0; index < part_count; ++index) {
    if (PendingEntry* part_entry = parts.find_entry(index))
      part_entry->is_fetch_admitted = part_entry->is_branch_admitted = true;
  }
  environment_.counters.increment("forwarder.parted_segments");
  table_.schedule_service(entry);
  return parts;
}

void PartRelay::adopt_stored_parts(PendingEntry& entry) {
  if (stored_parts_.empty() || entry.segment_number >= kMaxPartedSegmentCount) return;
  for (const std::uint8_t part_count : {2, 4}) {
    const PartId first_part{entry.segment_number, 0, part_count};
    const CachedSegment* stored =
        store_.find_segment({entry.state.stream->id, first_part.encode_number()});
    if (stored == nullptr || stored->get_complete_layer_count() == 0 ||
        !entry.merge_terms().needs_parts)
      continue;
    create_parts(entry, part_count, stored->get_complete_layer_count());
    return;
  }
}

void PartRelay::join_parts(PendingEntry& entry) {
  CachedSegment& segment = *entry.segment;
  PartSet& parts = *entry.parts;
  const unsigned layer_count = std::min(parts.count_common_layers(), segment.get_layer_count());
  if (parts.has_mismatch || segment.get_complete_layer_count() >= layer_count) return;
  std::vector<Segment> part_segments;
  for (ReceivedPart& part : parts.list_parts()) part_segments.push_back(std::move(part.segment));
  for (unsigned layer = segment.get_complete_layer_count(); layer < layer_count; ++layer) {
    std::optional<LayerPackets> packets = media::rebuild_layer_from_parts(
        *entry.state.stream, *segment.get_manifest(), layer, part_segments);
    if (!packets) {
      environment_.counters.increment("drop.parts_contradict_segment");
      parts.has_mismatch = true;
      break;
    }
    if (environment_.interner != nullptr) {
      for (Buffer& packet : *packets) packet = environment_.interner->intern_buffer(packet);
    }
    store_.insert_layer(segment, layer, *packets);
  }
  store_.evict_to_budget();
}

void PartRelay::erase_expired_parts() {
  for (; !stored_parts_.empty(); stored_parts_.pop_front()) {
    const auto [key, expiry] = stored_parts_.front();
    if (expiry > environment_.now()) return expiry_timer_.start_at(expiry);
    store_.erase_segment(key);
  }
}

unsigned choose_offered_part_count(unsigned upstream_count, unsigned previous_count,
                                   const ChannelState& channel) {
  const double max_airtime = (std::getenv("OFFER") ? std::atof(std::getenv("OFFER")) : kMaxOfferAirtime) * (previous_count > 1 ? 1 : kResumeRatio);
  return channel.compute_base_airtime() < max_airtime ? upstream_count : 1;
}

}  // namespace ridgecast
