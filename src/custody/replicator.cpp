#include "custody/replicator.hpp"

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
/// A longer backlog means a full channel. The feed's segments then share offers and receipts.
constexpr std::ptrdiff_t kMaxFeedBacklogCount = 8;
/// A pole takes at least this long to store a segment, so an earlier offer would only queue.
constexpr Duration kIntervalPerItem = 12ms;
/// How long an offer waits for its confirmation.
constexpr Duration kReceiptTimeout = 700ms;
constexpr Duration kProbeInterval = 5s;
constexpr std::size_t kWindowSegmentCount = 16;
constexpr std::size_t kMaxStreamsPerRound = 128;
/// With this many copies outstanding, only streams that lack a base layer get further offers, and
/// this many a round. More would overflow the poles' fetch queues.
constexpr std::size_t kMaxOutstandingCount = 384;

/// Rounding makes the segments of a backlog due together, so that they share one offer.
TimePoint get_reoffer_time(TimePoint now, unsigned held_layer_count) {
  if (held_layer_count == 0) return now + kBaseReofferDelay;
  return now + kEnhancementReofferDelay - now.time_since_epoch() % kEnhancementReofferDelay;
}

/// Adds the newest keys of `stream`: a live feed's fresh segments never wait behind its backlog.
void add_newest_keys(const std::set<SegmentKey>& keys, StreamId stream,
                     std::set<SegmentKey>& window) {
  std::size_t count = 0;
  for (const SegmentKey key : get_reversed_stream_range(keys, stream)) {
    if (count++ == kWindowSegmentCount) break;
    window.insert(key);
  }
}

std::vector<NodeId> list_other_poles(std::span<const Copy> copies, NodeId receiver) {
  std::vector<NodeId> poles;
  for (const Copy& copy : copies) {
    if (copy.pole != receiver) poles.push_back(copy.pole);
  }
  // Equal lists are encoded once.
  std::ranges::sort(poles);
  return poles;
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
    for (const Copy& copy : obligation.copies) {
      if (copy.layer_count > 0) peers_.record_progress(copy.pole);
    }
    if (!is_custodian && count_copies(obligation, obligation.layer_count) >= kCustodyCopyCount) {
      ledger.set_handed_over(*ledger.find_obligation(key), true);
    }
  }
  ledger.set_resume_listener(std::bind_front(&Replicator::review_obligation, this));
  review_all_obligations();
  probe_timer_.start_after(kProbeInterval);
}

void Replicator::review_obligation(SegmentKey key) {
  unsettled_keys_.erase(key);
  unsettled_base_keys_.erase(key);
  Obligation* obligation = ledger_.find_obligation(key);
  if (!obligation || is_evicted(key, *obligation)) return;
  const bool needs_offers = !is_settled(*obligation);
  if (!is_custodian_) ledger_.set_handed_over(*obligation, !needs_offers);
  if (!needs_offers) return;
  unsettled_keys_.insert(key);
  if (count_copies(*obligation, 1) < get_required_copy_count()) unsettled_base_keys_.insert(key);
  if (!offer_timer_.is_running()) offer_timer_.start_after(kFirstOfferDelay);
}

void Replicator::discard_receipts(SegmentKey key) {
  for (Copy& copy : ledger_.find_obligation(key)->copies) copy.layer_count = 0;
  ledger_.mark_changed(key);
  review_obligation(key);
}

void Replicator::record_live_edge(SegmentKey key) {
  live_edges_[key.stream] = {key.segment, context_.environment.now()};
}

void Replicator::review_all_obligations() {
  const auto& obligations = ledger_.get_obligations();
  for (auto next = obligations.begin(); next != obligations.end();) {
    review_obligation((next++)->first);
  }
}

void Replicator::set_battery_low(bool is_low) {
  if (std::exchange(is_battery_low_, is_low) != is_low) review_all_obligations();
}

unsigned Replicator::count_copies(const Obligation& obligation, unsigned layer_count) const {
  return std::ranges::count_if(obligation.copies, [&](const Copy& copy) {
    return peers_.count_valid_layers(copy) >= layer_count;
  });
}

unsigned Replicator::get_required_copy_count() const {
  return kCustodyCopyCount - (is_custodian_ && !is_battery_low_ ? 1 : 0);
}

bool Replicator::is_complete(const Obligation& obligation, const Copy& copy) const {
  if (peers_.count_valid_layers(copy) < obligation.layer_count) return false;
  return is_custodian_ || obligation.is_handed_over ||
         (peers_.has_recent_receipt(copy.pole) && !auditor_.is_auditing(copy.pole)) ||
         count_copies(obligation, obligation.layer_count) < kCustodyCopyCount;
}

bool Replicator::has_precedence(const Copy& copy) const {
  return is_custodian_ && (is_battery_low_ || copy.pole < context_.identity.get_id());
}

bool Replicator::is_settled(const Obligation& obligation) const {
  const unsigned complete_count = std::ranges::count_if(
      obligation.copies, [&](const Copy& copy) { return is_complete(obligation, copy); });
  return complete_count >= get_required_copy_count() ||
         std::ranges::any_of(obligation.copies, [&](const Copy& copy) {
           return has_precedence(copy) && is_complete(obligation, copy);
         });
}

void Replicator::on_receipt_received(NodeId source, ByteSpan body) {
  const auto receipt = verify_receipt(body, source, context_.trust);
  if (!receipt || receipt->nonce != nonce_) {
    return context_.environment.counters.increment("drop.custody_receipt_invalid");
  }
  peers_.record_receipt(source, *receipt);
  auditor_.on_receipt_received(source, *receipt);
  for (const Receipt::Item& item : receipt->items) apply_acknowledgement(source, *receipt, item);
  if (peers_.take_validity_change()) review_all_obligations();
}

bool Replicator::is_backlogged_feed(StreamId id) const {
  const auto stream = context_.directory.find_stream(id);
  const auto backlog = get_stream_range(unsettled_keys_, id);
  return stream && (*stream)->is_running_feed() &&
         std::ranges::next(backlog.begin(), kMaxFeedBacklogCount, backlog.end()) != backlog.end();
}

void Replicator::apply_acknowledgement(NodeId pole, const Receipt& receipt,
                                       const Receipt::Item& item) {
  const SegmentKey key = item.key;
  Obligation* obligation = ledger_.find_obligation(key);
  Copy* copy = obligation ? obligation->add_copy(pole) : nullptr;
  if (!copy) return;
  const bool is_whole = item.layer_count >= obligation->layer_count;
  if (is_whole) {
    reoffer_times_.erase({pole, key});
  } else {
    reoffer_times_[{pole, key}] = get_reoffer_time(context_.environment.now(), item.layer_count);
  }
  const unsigned previous_count = copy->disk_id == receipt.disk_id ? copy->layer_count : 0;
  if (item.layer_count != previous_count) ledger_.mark_changed(key);
  *copy = {pole, receipt.disk_id, item.layer_count};
  for (unsigned layer = previous_count; layer < item.layer_count && !is_custodian_; ++layer) {
    context_.environment.observer.on_custody_acknowledged(obligation->stored_key, layer, pole);
  }
  const bool is_confirmation = is_whole && unsettled_keys_.contains(key);
  if (item.layer_count > previous_count || is_confirmation) peers_.record_progress(pole);
  if (item.layer_count != previous_count || is_confirmation) review_obligation(key);
}

void Replicator::run_offer_round() {
  offer_timer_.start_after(routing::add_jitter(context_.environment.random, kOfferInterval));
  remove_expired_entries();
  ItemsByPole items;
  rotate_streams(unsettled_base_keys_, last_base_stream_,
                 reoffer_times_.size() + kMaxOutstandingCount, items);
  rotate_streams(unsettled_keys_, last_stream_, kMaxOutstandingCount, items);
  for (auto& [pole, pole_items] : items) send_offer(pole, std::move(pole_items));
  if (unsettled_keys_.empty()) offer_timer_.cancel();
}

void Replicator::remove_expired_entries() {
  const TimePoint now = context_.environment.now();
  std::erase_if(reoffer_times_, [&](const auto& item) {
    return item.second <= now || !unsettled_keys_.contains(item.first.second);
  });
  std::erase_if(live_edges_, [&](const auto& item) {
    return item.second.published_at + kSegmentDuration < now;
  });
}

void Replicator::rotate_streams(const std::set<SegmentKey>& keys, StreamId& last_stream,
                                std::size_t max_outstanding_count, ItemsByPole& items) {
  std::set<StreamId> visited_streams;
  while (!keys.empty() && visited_streams.size() < kMaxStreamsPerRound &&
         reoffer_times_.size() < max_outstanding_count) {
    const auto next = get_stream_range(keys, last_stream).end();
    last_stream = (next == keys.end() ? keys.begin() : next)->stream;
    if (!visited_streams.insert(last_stream).second) return;
    collect_due_items(last_stream, items);
  }
}

void Replicator::collect_due_items(StreamId stream, ItemsByPole& items) {
  std::set<SegmentKey> window;
  add_newest_keys(unsettled_base_keys_, stream, window);
  add_newest_keys(unsettled_keys_, stream, window);
  const auto record = context_.directory.find_stream(stream);
  const bool is_servable = record && !context_.directory.is_record_held((*record)->packet);
  for (const SegmentKey key : window) {
    Obligation* obligation = ledger_.find_obligation(key);
    if (!obligation || is_settled(*obligation)) {
      review_obligation(key);
      continue;
    }
    if (!is_servable) continue;
    const std::span<const Copy> assigned = assign_poles(*obligation);
    for (const Copy& copy : assigned) {
      if (is_complete(*obligation, copy) || reoffer_times_.contains({copy.pole, key}) ||
          !peers_.is_offer_due(copy.pole))
        continue;
      reoffer_times_[{copy.pole, key}] = context_.environment.now() + kReceiptTimeout;
      items[copy.pole].push_back(
          {key, obligation->layer_count, list_other_poles(assigned, copy.pole)});
    }
  }
}

std::span<const Copy> Replicator::assign_poles(Obligation& obligation) {
  auto& copies = obligation.copies;
  const auto is_usable = [&](const Copy& copy) {
    return is_complete(obligation, copy) || peers_.is_available(copy.pole);
  };
  std::ranges::stable_sort(copies, std::greater(), [&](const Copy& copy) {
    return std::pair(is_usable(copy), peers_.count_valid_layers(copy));
  });
  std::size_t usable_count = std::ranges::count_if(copies, is_usable);
  for (const Copy& copy : std::span(copies.data(), usable_count)) {
    if (has_precedence(copy)) return {&copy, 1};
  }
  const std::size_t required_count = get_required_copy_count();
  for (; usable_count < required_count; ++usable_count) {
    const auto pole = peers_.select_pole(obligation);
    if (!pole) break;
    if (copies.size() == copies.capacity()) copies.pop_back();
    copies.insert(copies.begin() + usable_count, Copy{*pole});
  }
  return {copies.data(), std::min(usable_count, required_count)};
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
      items.push_back({{stream, ++segment},
                       obligation->layer_count,
                       list_other_poles(assigned, pole),
                       std::chrono::ceil<Milliseconds>(delay)});
    }
  }
}

Duration Replicator::get_min_offer_interval(std::span<const Offer::Item> items) const {
  const bool is_channel_full = std::ranges::any_of(
      items, [&](const Offer::Item& item) { return is_backlogged_feed(item.key.stream); });
  return is_channel_full ? kMaxOfferInterval : kIntervalPerItem * std::ssize(items);
}

void Replicator::send_offer(NodeId pole, std::vector<Offer::Item> items) {
  const Duration interval = peers_.get_offer_interval(pole, get_min_offer_interval(items));
  // Otherwise the pole would fetch several base layers at once, and late.
  if (interval > kOfferInterval) add_upcoming_items(pole, interval + kOfferInterval, items);
  Offer offer{.items = std::move(items),
              // The receipt arrives just before the next offer is due.
              .receipt_delay = std::chrono::floor<Milliseconds>(interval * 3 / 4)};
  peers_.record_offer(pole, offer, interval);
  transmit_offer(pole, std::move(offer));
}

void Replicator::send_audit(NodeId pole, std::vector<Offer::Item> items) {
  transmit_offer(pole, {.items = std::move(items), .is_audit = true});
}

void Replicator::transmit_offer(NodeId pole, Offer offer) {
  offer.nonce = nonce_;
  offer.is_from_custodian = is_custodian_;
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
  if (ledger_.get_obligations().empty()) return;
  for (const NodeId pole : peers_.list_due_holders()) {
    // A publisher that is out of range must not conclude that its poles are silent.
    if (is_custodian_ || context_.routes.find_route(pole)) send_offer(pole, {});
  }
  if (peers_.take_validity_change()) review_all_obligations();
}

bool Replicator::is_evicted(SegmentKey key, const Obligation& obligation) const {
  return obligation.is_handed_over && obligation.stored_key == key &&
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
