#include "custody/replicator.hpp"

#include <boost/range/algorithm_ext/erase.hpp>

#include "custody/segment_keys.hpp"
#include "routing/jitter.hpp"

namespace ridgecast::custody {
namespace {

constexpr Duration kOfferInterval = 500ms;
/// Lets the segments of a clip share their first offers.
constexpr Duration kFirstOfferDelay = 10ms;
/// How long a segment is not offered again to a pole that has confirmed the offer. The cost of a
/// backlog of enhancement layers therefore follows its progress, not its size.
constexpr Duration kBaseReofferDelay = 1s;
constexpr Duration kEnhancementReofferDelay = 8s;
/// The segments of one stream that are on offer at a time. A custodian's window keeps a pole busy
/// until the next offer; see kIntervalPerItem.
constexpr std::size_t kPublisherWindowSize = 16;
constexpr std::size_t kCustodianWindowSize = 128;
/// A clip is handed over ahead of other traffic for this long, unless its publisher has published
/// more segments of clips in that time, which is an import.
constexpr Duration kNewClipLifetime = 20s;
constexpr std::size_t kMaxNewClipSegmentCount = 128;
/// A longer backlog means a full channel. The feed's segments then share offers and receipts.
constexpr std::size_t kMaxFeedBacklogCount = 8;
/// A pole takes at least this long to store a segment, so an earlier offer would only queue.
constexpr Duration kIntervalPerItem = 12ms;
/// How long an offer waits for its confirmation.
constexpr Duration kReceiptTimeout = 700ms;
constexpr Duration kProbeInterval = 5s;
constexpr std::size_t kMaxStreamsPerRound = 128;
/// With this many copies outstanding, only streams that lack a base layer get further offers, and
/// this many a round. More would overflow the poles' fetch queues.
constexpr std::size_t kMaxOutstandingCount = 384;

/// Rounding makes the segments of a backlog due together, so that they share one offer.
TimePoint get_reoffer_time(TimePoint now, unsigned held_layer_count) {
  if (held_layer_count == 0) return now + kBaseReofferDelay;
  return now + kEnhancementReofferDelay - now.time_since_epoch() % kEnhancementReofferDelay;
}

}  // namespace

Replicator::Replicator(const CustodyContext& context, Ledger& ledger, bool is_custodian)
    : context_(context),
      ledger_(ledger),
      is_custodian_(is_custodian),
      nonce_(context.environment.random.draw_bits()),
      peers_(context, is_custodian),
      auditor_(context, ledger, peers_, std::bind_front(&Replicator::is_settled, this),
               std::bind_front(&Replicator::send_audit, this)),
      offer_timer_(context.environment.scheduler, [this] { run_offer_round(); }),
      probe_timer_(context.environment.scheduler, [this] { send_probes(); }) {
  for (const auto& [key, obligation] : ledger.get_obligations()) {
    auto& copies = ledger.find_obligation(key)->copies;
    // A disk that comes from another custodian lists this pole among the other copies.
    if (is_custodian) {
      boost::remove_erase_if(
          copies, [&](const Copy& copy) { return copy.pole == context.identity.get_id(); });
    }
    for (const Copy& copy : copies) {
      if (copy.layer_count > 0) peers_.record_progress(copy.pole);
    }
  }
  ledger.set_resume_listener(std::bind_front(&Replicator::review_obligation, this));
  context.routes.sleep_roster.add_listener([this](NodeId pole) {
    peers_.record_sleep(pole);
    apply_peer_changes();
  });
  review_all_obligations();
  probe_timer_.start_after(kProbeInterval);
}

void Replicator::review_obligation(SegmentKey key) {
  Obligation* obligation = ledger_.find_obligation(key);
  const bool is_active = obligation && !is_evicted(key, *obligation);
  if (is_active && !is_custodian_) update_handover(key, *obligation);
  const bool needs_offers = is_active && !is_settled(*obligation);
  const bool is_new = needs_offers && !unsettled_keys_.contains_key(key);
  const auto has_base = [&](const Copy& copy) {
    return peers_.count_valid_layers(*obligation, copy) > 0;
  };
  unsettled_keys_.set_queued(key, needs_offers);
  // Base layers are not paced, so a repair that sent all of them first would delay hand-overs.
  unsettled_base_keys_.set_queued(
      key, needs_offers && !is_custodian_ && !is_enough(*obligation, obligation->copies, has_base));
  if (is_new && count_available_layers(key, *obligation) == 0) defer_key(key);
  if (needs_offers && !offer_timer_.is_running()) offer_timer_.start_after(kFirstOfferDelay);
}

void Replicator::update_handover(SegmentKey key, Obligation& obligation) {
  const bool was_acknowledged = obligation.is_acknowledged();
  // The custodians may only be partitioned off, so the segment is offered again but not pinned.
  obligation.is_orphaned |=
      obligation.is_handed_over && !obligation.has_counted_copy &&
      count_copies(obligation, obligation.layer_count) > 0 &&
      std::ranges::all_of(obligation.copies, [&](const Copy& copy) {
        return peers_.count_valid_layers(obligation, copy) < obligation.layer_count ||
               peers_.is_lost(copy.pole);
      });
  const bool has_enough_copies = is_settled(obligation);
  if (has_enough_copies) obligation.is_orphaned = false;
  if (!obligation.is_orphaned) ledger_.set_handed_over(obligation, has_enough_copies);
  if (has_enough_copies != was_acknowledged) {
    obligation.is_degraded = obligation.has_counted_copy = false;
    acknowledgement_listener_(key, has_enough_copies);
  }
  ledger_.set_retained(
      obligation, obligation.is_handed_over && (obligation.is_orphaned || obligation.is_degraded));
}

void Replicator::defer_key(SegmentKey key) {
  unsettled_keys_.defer_key(key);
  unsettled_base_keys_.defer_key(key);
}

void Replicator::discard_receipts(SegmentKey key) {
  ledger_.find_obligation(key)->discard_receipts();
  ledger_.mark_changed(key);
  review_obligation(key);
}

void Replicator::record_live_edge(SegmentKey key) {
  live_edges_[key.stream] = {key.segment, context_.environment.now()};
}

void Replicator::record_new_clip(StreamId stream, SegmentNumber segment_count) {
  remove_expired_entries();
  if (new_clips_.try_emplace(stream, NewClip{segment_count, context_.environment.now()}).second)
    new_clip_segment_count_ += segment_count;
}

bool Replicator::is_handover(const Stream& stream) const {
  return !is_custodian_ && !stream.cut &&
         (stream.kind == StreamKind::live ||
          (new_clips_.contains(stream.id) && new_clip_segment_count_ <= kMaxNewClipSegmentCount));
}

void Replicator::review_all_obligations() {
  const auto& obligations = ledger_.get_obligations();
  for (auto next = obligations.begin(); next != obligations.end();) {
    review_obligation((next++)->first);
  }
}

void Replicator::apply_peer_changes() {
  if (peers_.take_validity_change()) review_all_obligations();
  if (peers_.take_holder_change()) holder_listener_();
}

void Replicator::set_battery_low(bool is_low) {
  if (std::exchange(is_battery_low_, is_low) != is_low) review_all_obligations();
}

unsigned Replicator::count_copies(const Obligation& obligation, unsigned layer_count) const {
  return std::ranges::count_if(obligation.copies, [&](const Copy& copy) {
    return peers_.count_valid_layers(obligation, copy) >= layer_count;
  });
}

unsigned Replicator::count_available_layers(SegmentKey key, const Obligation& obligation) const {
  // Poles search for the segments of a publisher's cut.
  if (!is_custodian_ && obligation.stored_key != key) return obligation.layer_count;
  unsigned count = std::max(context_.store.get_layer_count(obligation.stored_key),
                            context_.transport.get_cached_layer_count(obligation.stored_key));
  for (const Copy& copy : obligation.copies) {
    count = std::max(count, peers_.count_valid_layers(obligation, copy));
  }
  return std::min<unsigned>(count, obligation.layer_count);
}

bool Replicator::lacks_source(SegmentKey key, const Obligation& obligation) const {
  return !obligation.is_acknowledged() &&
         std::ranges::count(obligation.copies, true, &Copy::is_reported) >= kCustodyCopyCount &&
         count_available_layers(key, obligation) < obligation.layer_count;
}

bool Replicator::is_copy_essential(const Obligation& obligation) const {
  return !is_custodian_ || count_copies(obligation, obligation.layer_count) + 1 < kCustodyCopyCount;
}

bool Replicator::is_enough(const Obligation& obligation, std::span<const Copy> copies,
                           const std::function<bool(const Copy&)>& should_count) const {
  unsigned total_count = is_custodian_ ? 1 : 0;
  unsigned healthy_count = is_battery_low_ ? 0 : total_count;
  for (const Copy& copy : copies) {
    if (!should_count(copy)) continue;
    ++total_count;
    if (!peers_.is_battery_low(copy.pole)) ++healthy_count;
  }
  return healthy_count >= kCustodyCopyCount ||
         total_count >= (is_copy_essential(obligation) ? kCustodyCopyCount : kMaxCopyCount);
}

bool Replicator::is_usable(const Obligation& obligation, const Copy& copy) const {
  // A pole that refuses further copies may already hold this one.
  const bool may_hold_copy = is_custodian_ && !copy.is_reported && !peers_.is_silent(copy.pole);
  return may_hold_copy || is_complete(obligation, copy) ||
         peers_.is_available(copy.pole, is_copy_essential(obligation));
}

bool Replicator::is_complete(const Obligation& obligation, const Copy& copy) const {
  if (peers_.count_valid_layers(obligation, copy) < obligation.layer_count) return false;
  return is_custodian_ || obligation.is_acknowledged() ||
         (peers_.has_recent_receipt(copy.pole) && !auditor_.is_auditing(copy.pole)) ||
         count_copies(obligation, obligation.layer_count) < kCustodyCopyCount;
}

bool Replicator::has_precedence(const Copy& copy) const {
  return is_custodian_ && copy.pole < context_.identity.get_id();
}

bool Replicator::is_settled(const Obligation& obligation) const {
  return is_enough(obligation, obligation.copies,
                   [&](const Copy& copy) { return is_complete(obligation, copy); }) ||
         std::ranges::any_of(obligation.copies, [&](const Copy& copy) {
           return has_precedence(copy) && is_complete(obligation, copy);
         });
}

void Replicator::on_receipt_received(NodeId source, ByteSpan body) {
  const auto receipt = verify_receipt(body, source, context_.trust);
  if (receipt && receipt->nonce == nonce_) return apply_receipt(source, *receipt);
  if (!receipt || !receipt_handler_ || !receipt_handler_(source, *receipt))
    context_.environment.counters.increment("drop.custody_receipt_invalid");
}

void Replicator::apply_receipt(NodeId source, const Receipt& receipt) {
  peers_.record_receipt(source, receipt);
  auditor_.on_receipt_received(source, receipt);
  for (const Receipt::Item& item : receipt.items) apply_acknowledgement(source, receipt, item);
  apply_peer_changes();
}

bool Replicator::is_backlogged_feed(StreamId id) const {
  const auto stream = context_.directory.find_stream(id);
  return stream && (*stream)->is_running_feed() &&
         unsettled_keys_.has_backlog(id, kMaxFeedBacklogCount);
}

void Replicator::apply_acknowledgement(NodeId pole, const Receipt& receipt,
                                       const Receipt::Item& item) {
  const SegmentKey key = item.key;
  Obligation* obligation = ledger_.find_obligation(key);
  Copy* copy = obligation ? obligation->add_copy(pole) : nullptr;
  if (!copy) return;
  if (is_custodian_ && item.is_released && !copy->is_selected)
    return erase_released_copy(key, *obligation, pole);
  const bool is_whole = item.layer_count >= obligation->layer_count;
  if (is_whole) {
    reoffer_times_.erase({pole, key});
  } else {
    reoffer_times_[{pole, key}] = get_reoffer_time(context_.environment.now(), item.layer_count);
  }
  const unsigned previous_count = copy->disk_id == receipt.disk_id ? copy->layer_count : 0;
  if (item.layer_count != previous_count) ledger_.mark_changed(key);
  *copy = {pole, receipt.disk_id, item.layer_count, /*is_reported=*/true,
           /*is_selected=*/copy->is_selected && !is_whole};
  for (unsigned layer = previous_count; layer < item.layer_count && !is_custodian_; ++layer) {
    context_.environment.observer.on_custody_acknowledged(obligation->stored_key, layer, pole);
  }
  const bool is_confirmation = is_whole && unsettled_keys_.contains_key(key);
  if (item.layer_count > previous_count || is_confirmation) peers_.record_progress(pole);
  if (item.layer_count > previous_count) {
    unsettled_keys_.record_progress(key);
    unsettled_base_keys_.record_progress(key);
  }
  if (item.layer_count != previous_count || is_confirmation) review_obligation(key);
}

void Replicator::erase_released_copy(SegmentKey key, Obligation& obligation, NodeId pole) {
  boost::remove_erase_if(obligation.copies, [&](const Copy& copy) { return copy.pole == pole; });
  obligation.record_lacking_holder(pole);
  // The copies that made it surplus are probably theirs.
  for (const NodeId holder : obligation.list_possible_holders()) {
    if (holder != context_.identity.get_id()) obligation.add_copy(holder);
  }
  ledger_.mark_changed(key);
  review_obligation(key);
}

void Replicator::run_offer_round() {
  offer_timer_.start_after(routing::add_jitter(context_.environment.random, kOfferInterval));
  remove_expired_entries();
  ItemsByPole items;
  rotate_streams(unsettled_base_keys_, last_base_stream_,
                 reoffer_times_.size() + kMaxOutstandingCount, items);
  rotate_streams(unsettled_keys_, last_stream_, kMaxOutstandingCount, items);
  for (auto& [pole, pole_items] : items) send_offer(pole, std::move(pole_items));
  if (unsettled_keys_.is_empty()) offer_timer_.cancel();
}

void Replicator::remove_expired_entries() {
  const TimePoint now = context_.environment.now();
  std::erase_if(reoffer_times_, [&](const auto& item) {
    return item.second <= now || !unsettled_keys_.contains_key(item.first.second);
  });
  std::erase_if(live_edges_, [&](const auto& item) {
    return item.second.published_at + kSegmentDuration < now;
  });
  std::erase_if(new_clips_, [&](const auto& item) {
    if (now < item.second.published_at + kNewClipLifetime) return false;
    new_clip_segment_count_ -= item.second.segment_count;
    return true;
  });
}

void Replicator::rotate_streams(const OfferQueue& keys, StreamId& last_stream,
                                std::size_t max_outstanding_count, ItemsByPole& items) {
  std::set<StreamId> visited_streams;
  while (!keys.is_empty() && visited_streams.size() < kMaxStreamsPerRound &&
         reoffer_times_.size() < max_outstanding_count) {
    last_stream = keys.get_next_stream(last_stream);
    if (!visited_streams.insert(last_stream).second) return;
    collect_due_items(last_stream, items);
  }
}

void Replicator::collect_due_items(StreamId stream, ItemsByPole& items) {
  // A card reads twice as fast as the store can write to it, so two poles share a long stream's
  // repair. They take it from opposite ends, so that each gets one range to advertise.
  std::set<SegmentKey> oldest_keys;
  if (is_custodian_ && unsettled_keys_.has_backlog(stream, kCustodianWindowSize))
    oldest_keys = unsettled_keys_.list_oldest_keys(stream, kCustodianWindowSize / 2);
  std::set<SegmentKey> window = oldest_keys;
  unsettled_base_keys_.add_window_keys(stream, kPublisherWindowSize, window);
  unsettled_keys_.add_window_keys(
      stream, is_custodian_ ? kCustodianWindowSize - oldest_keys.size() : kPublisherWindowSize,
      window);
  for (const SegmentKey key : window) {
    Obligation* obligation = ledger_.find_obligation(key);
    if (!obligation || is_settled(*obligation)) {
      review_obligation(key);
      continue;
    }
    const auto record = is_custodian_ ? find_repairable_stream(context_.directory, key)
                                      : context_.directory.find_stream(stream);
    if (!record || context_.directory.is_record_held((*record)->packet)) continue;
    // Poles fetch nothing from a publisher beyond the end of a feed, but they say what they hold.
    const unsigned layer_count =
        (*record)->can_have_segment(key.segment) ? count_available_layers(key, *obligation) : 0;
    const std::span<const Copy> assigned =
        assign_poles(*obligation, /*prefers_second_pole=*/oldest_keys.contains(key));
    if (!collect_due_copies(key, *obligation, assigned, layer_count, is_handover(**record), items))
      defer_key(key);
  }
}

bool Replicator::collect_due_copies(SegmentKey key, const Obligation& obligation,
                                    std::span<const Copy> assigned, unsigned layer_count,
                                    bool is_handover, ItemsByPole& items) {
  const TimePoint now = context_.environment.now();
  // With no pole in reach, no other segment could progress either.
  bool can_progress = assigned.empty();
  for (const Copy& copy : assigned) {
    // An offer of layers that nobody can supply would make the pole seem stalled.
    const bool has_available_layers = layer_count < obligation.layer_count && copy.is_reported &&
                                      peers_.count_valid_layers(obligation, copy) >= layer_count;
    if (has_available_layers || is_complete(obligation, copy)) continue;
    can_progress = true;
    if (reoffer_times_.contains({copy.pole, key}) || !peers_.is_offer_due(copy.pole)) continue;
    reoffer_times_[{copy.pole, key}] = now + kReceiptTimeout;
    items[copy.pole].push_back(
        {.key = key,
         .layer_count = static_cast<std::uint8_t>(layer_count),
         .other_custodians = list_other_poles(obligation, copy.pole),
         .is_essential = is_copy_essential(obligation),
         .earlier_holders = {obligation.earlier_holders.begin(), obligation.earlier_holders.end()},
         .is_selected = copy.is_selected,
         .is_handover = is_handover});
    unsettled_keys_.record_offer(key, now);
    unsettled_base_keys_.record_offer(key, now);
  }
  return can_progress;
}

std::vector<NodeId> Replicator::list_other_poles(const Obligation& obligation,
                                                 NodeId receiver) const {
  // The receiver may be the next to restore copies, so a custodian names all that it knows of.
  const std::size_t max_count = is_custodian_ ? kMaxOtherCustodianCount : kCustodyCopyCount - 1;
  std::vector<NodeId> poles;
  for (const Copy& copy : obligation.copies) {
    if (copy.pole != receiver && poles.size() < max_count && is_usable(obligation, copy))
      poles.push_back(copy.pole);
  }
  // Equal lists are encoded once.
  std::ranges::sort(poles);
  return poles;
}

void Replicator::record_earlier_holders(Obligation& obligation) const {
  if (!is_custodian_) return;
  obligation.add_earlier_holder(context_.identity.get_id());
  for (const Copy& copy : obligation.copies) {
    if (copy.layer_count > 0) obligation.add_earlier_holder(copy.pole);
  }
  // These were named as holders, but have not been asked or have not answered.
  for (const Copy& copy : obligation.copies) {
    if (!copy.is_selected && !copy.is_reported) obligation.add_earlier_holder(copy.pole);
  }
}

std::span<const Copy> Replicator::assign_poles(Obligation& obligation, bool prefers_second_pole) {
  auto& copies = obligation.copies;
  while (true) {
    // The rank of a copy depends on the others, so it is computed before they move.
    boost::container::static_vector<std::tuple<bool, unsigned, Copy>, kMaxCopyCount> ranked;
    for (const Copy& copy : copies) {
      ranked.emplace_back(is_usable(obligation, copy), peers_.count_valid_layers(obligation, copy),
                          copy);
    }
    std::ranges::stable_sort(ranked, std::greater(), [](const auto& item) {
      return std::pair(std::get<bool>(item), std::get<unsigned>(item));
    });
    std::size_t usable_count = 0;
    for (std::size_t index = 0; index < ranked.size(); ++index) {
      copies[index] = std::get<Copy>(ranked[index]);
      usable_count += std::get<bool>(ranked[index]);
    }
    if (usable_count < copies.size()) record_earlier_holders(obligation);
    const std::span<const Copy> usable(copies.data(), usable_count);
    for (const Copy& copy : usable) {
      if (has_precedence(copy)) return {&copy, 1};
    }
    for (std::size_t count = 1; count <= usable.size(); ++count) {
      if (is_enough(obligation, usable.first(count), [](const Copy&) { return true; }))
        return usable.first(count);
    }
    const auto pole =
        peers_.select_pole(obligation, is_copy_essential(obligation), prefers_second_pole);
    if (!pole) return usable;
    if (obligation.find_copy(*pole)) continue;
    record_earlier_holders(obligation);
    if (copies.size() == copies.capacity()) copies.pop_back();
    copies.push_back({.pole = *pole, .is_selected = is_custodian_});
  }
}

void Replicator::add_upcoming_items(NodeId pole, Duration period, std::vector<Offer::Item>& items) {
  const TimePoint now = context_.environment.now();
  for (const auto& [stream, edge] : live_edges_) {
    Obligation* obligation = ledger_.find_obligation({stream, edge.segment});
    if (!obligation) continue;
    const std::span<const Copy> assigned = assign_poles(*obligation);
    if (std::ranges::count(assigned, pole, &Copy::pole) == 0) continue;
    SegmentNumber segment = edge.segment;
    for (Duration delay = edge.published_at + kSegmentDuration - now; delay < period;
         delay += kSegmentDuration) {
      items.push_back({.key = {stream, ++segment},
                       .layer_count = obligation->layer_count,
                       .other_custodians = list_other_poles(*obligation, pole),
                       .fetch_delay = std::chrono::ceil<Milliseconds>(delay),
                       .is_essential = true,
                       .is_handover = true});
    }
  }
}

Duration Replicator::get_min_offer_interval(std::span<const Offer::Item> items) const {
  const bool is_channel_full =
      !is_custodian_ && std::ranges::any_of(items, [&](const Offer::Item& item) {
        return is_backlogged_feed(item.key.stream);
      });
  return is_channel_full ? kMaxOfferInterval : kIntervalPerItem * std::ssize(items);
}

void Replicator::send_offer(NodeId pole, std::vector<Offer::Item> items) {
  const Duration interval = peers_.get_offer_interval(pole, get_min_offer_interval(items));
  // Otherwise the pole would fetch several base layers at once, and late.
  if (interval > kOfferInterval) add_upcoming_items(pole, interval + kOfferInterval, items);
  Offer offer{.nonce = nonce_,
              .items = std::move(items),
              // The receipt arrives just before the next offer is due.
              .receipt_delay = std::chrono::floor<Milliseconds>(interval * 3 / 4)};
  peers_.record_offer(
      pole, std::ranges::any_of(offer.items, [](const auto& item) { return item.layer_count > 0; }),
      interval);
  transmit_offer(pole, std::move(offer));
}

void Replicator::send_audit(NodeId pole, std::vector<Offer::Item> items) {
  transmit_offer(pole, {.nonce = nonce_, .items = std::move(items), .is_audit = true});
}

void Replicator::transmit_offer(NodeId pole, Offer offer) {
  offer.is_from_custodian = is_custodian_;
  offer.is_battery_low = is_battery_low_;
  offer.has_certificate = context_.trust.find_certificate(pole) != nullptr;
  const std::string_view counter = offer.is_audit        ? "custody.audits"
                                   : offer.items.empty() ? "custody.probes"
                                                         : "custody.offers";
  for (const Offer& part : split_offer(std::move(offer))) {
    context_.environment.counters.increment(counter);
    context_.datagrams.send_datagram(pole, DatagramPort::custodian, encode_offer(part));
  }
}

void Replicator::send_probes() {
  probe_timer_.start_after(routing::add_jitter(context_.environment.random, kProbeInterval));
  if (!is_custodian_) erase_evicted_obligations();
  // A publisher also follows the holders of what it has evicted.
  if (is_custodian_ ? ledger_.get_obligations().empty() : !peers_.has_holders()) return;
  // A publisher that is out of range must not conclude that its poles are lost.
  if (!is_custodian_ && std::ranges::none_of(context_.routes.list_routes(), &RouteInfo::is_pole))
    return peers_.record_isolation();
  for (const NodeId pole : peers_.list_due_holders()) send_offer(pole, {});
  apply_peer_changes();
}

bool Replicator::is_evicted(SegmentKey key, const Obligation& obligation) const {
  return obligation.is_acknowledged() && obligation.stored_key == key &&
         context_.store.get_layer_count(key) < obligation.layer_count;
}

void Replicator::erase_evicted_obligations() {
  const auto& obligations = ledger_.get_obligations();
  for (auto next = obligations.begin(); next != obligations.end();) {
    const auto& [key, obligation] = *next++;
    if (is_evicted(key, obligation)) ledger_.erase_obligation(key);
  }
}

}  // namespace ridgecast::custody
