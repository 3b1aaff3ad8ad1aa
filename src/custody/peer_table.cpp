#include "custody/peer_table.hpp"

namespace ridgecast::custody {
namespace {

constexpr std::size_t kMaxPeerCount = 4096;
/// After this long without a receipt, a pole's outstanding segments go to another.
constexpr Duration kSilenceTimeout = 2500ms;
/// A busy, slow route loses several exchanges in a row. A dead pole loses its route sooner.
constexpr unsigned kSilentIntervalCount = 6;
/// A checkpoint of a pole's database delays its receipts by about this many further syncs.
constexpr unsigned kStallSyncCount = 5;
constexpr Duration kMaxDiskDelay = 10s;
constexpr unsigned kSilentOfferCount = 3;
constexpr Duration kSilenceBackoff = 10s;
/// After this long without a receipt, a publisher's status no longer counts its copies. It outlasts
/// the routes of a publisher that has left.
constexpr Duration kUnresponsiveTimeout = 30s;
/// After this long without a receipt, its copies are made again. It outlasts a reboot.
constexpr Duration kLossTimeout = 60s;
constexpr unsigned kLostOfferCount = 5;
/// A pole that answers, but acknowledges nothing new for this long, is treated as refusing.
constexpr Duration kStallTimeout = 30s;
constexpr Duration kRefusalBackoff = 30s;
/// A search ends after this long without a first refusal. It outlasts the detection of a stall.
constexpr Duration kPublisherSearchTimeout = 45s;
constexpr Duration kCustodianSearchTimeout = 120s;
/// A holder is not probed for this long after a receipt.
constexpr Duration kReceiptLifetime = 12s;
/// With two offer intervals, the greatest age of the receipts that complete a hand-over.
constexpr Duration kRecentReceiptAge = 3s;
/// A pole whose next offer is overdue by this time has nothing outstanding.
constexpr Duration kIdleTimeout = 10s;

/// Offers to one pole are as far apart as the airtime of this many full frames on its route.
constexpr unsigned kIntervalFrameCount = 1000;
/// A custodian's offers are larger, and no publisher waits for them.
constexpr unsigned kCustodianIntervalFactor = 4;
/// After more than kSilentOfferCount unproductive offers, the interval doubles with each.
constexpr Duration kMinBackoffInterval = 500ms;
constexpr unsigned kMaxDoublingCount = 4;
constexpr Duration kMaxBackoffInterval = 32s;

Duration apply_backoff(Duration interval, unsigned unproductive_count) {
  if (interval == 0s || unproductive_count <= kSilentOfferCount) return interval;
  const unsigned factor = 1U << std::min(unproductive_count - kSilentOfferCount, kMaxDoublingCount);
  return std::min(std::max(interval, kMinBackoffInterval) * factor, kMaxBackoffInterval);
}

}  // namespace

bool PeerTable::is_offer_due(NodeId pole) const {
  return context_.environment.now() >= get_peer(pole).next_offer_at;
}

Duration PeerTable::get_offer_interval(NodeId pole, Duration min_interval) const {
  const std::optional<RouteInfo> route = context_.routes.find_route(pole);
  if (!route) return 0s;
  const Duration route_interval =
      std::min<Duration>(1us * route->cost * kIntervalFrameCount, kMaxOfferInterval);
  return std::max(std::min(min_interval, kMaxOfferInterval),
                  route_interval * (is_custodian_ ? kCustodianIntervalFactor : 1));
}

void PeerTable::record_offer(NodeId pole, bool is_transfer, Duration interval) {
  const TimePoint now = context_.environment.now();
  Peer& peer = get_or_add_peer(pole);
  record_unanswered_offer(pole, interval);
  peer.offer_interval = interval;
  peer.next_offer_at = now + apply_backoff(interval, ++peer.unproductive_count);
  peer.has_transfer = is_transfer;
  if (!is_transfer) return;

  if (now > peer.in_use_until) peer.last_progress_at = now;
  peer.in_use_until = peer.next_offer_at + kIdleTimeout;
  if (now > peer.last_progress_at + kStallTimeout && peer.unproductive_count > kSilentOfferCount) {
    record_refusal(peer, /*has_failed=*/true);
  }
}

void PeerTable::record_refusal(Peer& peer, bool has_failed) {
  const TimePoint now = context_.environment.now();
  if (now >= search_ends_at_) search_started_at_ = now;
  if (peer.refused_at < search_started_at_) {
    search_ends_at_ = now + (is_custodian_ ? kCustodianSearchTimeout : kPublisherSearchTimeout);
  }
  peer.refused_at = now;
  if (has_failed) peer.failed_at = now;
  peer.is_retried = false;
}

void PeerTable::record_sleep(NodeId pole) {
  if (is_holder(pole) && !std::exchange(get_or_add_peer(pole).is_unresponsive, true))
    has_holder_changed_ = true;
}

void PeerTable::record_unanswered_offer(NodeId pole, Duration interval) {
  Peer& peer = get_or_add_peer(pole);
  const TimePoint now = context_.environment.now();
  if (peer.unanswered_count++ == 0) peer.first_unanswered_at = now;
  const Duration silence = now - peer.first_unanswered_at;
  const Duration disk_delay = std::min(kStallSyncCount * peer.sync_time, kMaxDiskDelay);
  if (silence - disk_delay >
          std::max(kSilenceTimeout, kSilentIntervalCount * std::min(interval, kMaxOfferInterval)) &&
      peer.unanswered_count > kSilentOfferCount) {
    peer.silent_until = now + kSilenceBackoff;
  }
  const TimePoint silent_since = std::max(peer.first_unanswered_at, isolated_at_);
  if (now > silent_since + kUnresponsiveTimeout && peer.unanswered_count > kSilentOfferCount &&
      !std::exchange(peer.is_unresponsive, true)) {
    has_holder_changed_ |= peer.is_holder;
  }
  if (now > silent_since + kLossTimeout && peer.unanswered_count > kLostOfferCount &&
      !peer.is_lost && !context_.routes.sleep_roster.is_silence_expected(pole, now)) {
    peer.is_lost = has_validity_changed_ = true;
  }
}

void PeerTable::record_receipt(NodeId pole, const Receipt& receipt) {
  Peer& peer = get_or_add_peer(pole);
  has_validity_changed_ |= peer.is_lost || peer.disk_id != receipt.disk_id ||
                           peer.is_battery_low != receipt.is_battery_low;
  has_holder_changed_ |= peer.is_holder && (peer.is_unresponsive || peer.epoch != receipt.epoch);
  peer.epoch = receipt.epoch;
  peer.sync_time = receipt.sync_time;
  peer.is_unresponsive = false;
  peer.disk_id = receipt.disk_id;
  peer.is_battery_low = receipt.is_battery_low;
  peer.is_lost = false;
  peer.last_receipt_at = context_.environment.now();
  peer.unanswered_count = 0;
  if (receipt.items.empty() || !peer.has_transfer) peer.unproductive_count = 0;
  peer.silent_until = TimePoint::min();
  if (receipt.is_refusing || (is_custodian_ && receipt.is_battery_low))
    record_refusal(peer, receipt.is_refusing);
}

void PeerTable::record_progress(NodeId pole) {
  Peer& peer = get_or_add_peer(pole);
  peer.is_holder = true;
  if (std::exchange(peer.unproductive_count, 0) > kSilentOfferCount) {
    peer.next_offer_at = TimePoint::min();
  }
  peer.last_progress_at = context_.environment.now();
}

unsigned PeerTable::count_valid_layers(const Obligation& obligation, const Copy& copy) const {
  const Peer& peer = get_peer(copy.pole);
  const bool is_wiped = peer.disk_id.value_or(copy.disk_id) != copy.disk_id;
  return is_wiped || (peer.is_lost && !obligation.is_acknowledged()) ? 0 : copy.layer_count;
}

bool PeerTable::has_recent_receipt(NodeId pole) const {
  const Peer& peer = get_peer(pole);
  return context_.environment.now() <
         peer.last_receipt_at + kRecentReceiptAge + 2 * peer.offer_interval;
}

bool PeerTable::is_silent(NodeId pole) const {
  return context_.environment.now() < get_peer(pole).silent_until;
}

bool PeerTable::is_available(NodeId pole, bool is_essential) const {
  const TimePoint now = context_.environment.now();
  const Peer& peer = get_peer(pole);
  const TimePoint refused_at = is_essential ? peer.failed_at : peer.refused_at;
  const bool is_skipped =
      now < search_ends_at_ && refused_at >= search_started_at_ && !peer.is_retried;
  return !is_silent(pole) && !is_skipped && now >= refused_at + kRefusalBackoff;
}

std::optional<NodeId> PeerTable::select_pole(Obligation& obligation, bool is_essential,
                                             bool prefers_second_pole) {
  if (std::exchange(ranked_at_, context_.environment.now()) != context_.environment.now()) {
    rank_poles();
  }
  std::optional<NodeId> nearest_pole;
  std::uint64_t max_cost = UINT64_MAX;
  std::optional<NodeId> retried_pole;
  TimePoint oldest_refusal = context_.environment.now() - kRefusalBackoff;
  for (const auto& [cost, pole] : ranking_) {
    if (cost > max_cost) break;
    if (is_available(pole, is_essential)) {
      if (obligation.find_copy(pole)) continue;
      if (nearest_pole || !prefers_second_pole) return pole;
      nearest_pole = pole;
      max_cost = std::uint64_t{cost} * 7 / 4;
    } else if (!is_silent(pole) && get_peer(pole).refused_at <= oldest_refusal) {
      retried_pole = pole;
      oldest_refusal = get_peer(pole).refused_at;
    }
  }
  if (nearest_pole) return nearest_pole;
  if (retried_pole) get_or_add_peer(*retried_pole).is_retried = true;
  return retried_pole;
}

void PeerTable::rank_poles() {
  ranking_.clear();
  const NodeId local_id = context_.identity.get_id();
  if (!is_custodian_ && context_.identity.certificate->role == KeyRole::pole) {
    ranking_.emplace_back(0, local_id);
  }
  for (const RouteInfo& route : context_.routes.list_routes()) {
    if (!route.is_pole || route.destination == local_id) continue;
    // Hysteresis keeps a feed on the same poles while link costs drift.
    const bool is_in_use = ranked_at_ < get_peer(route.destination).in_use_until;
    ranking_.emplace_back(route.cost - (is_in_use ? route.cost / 4 : 0), route.destination);
  }
  std::ranges::sort(ranking_);
}

std::vector<NodeId> PeerTable::list_due_holders() const {
  std::vector<NodeId> holders;
  for (const auto& [pole, peer] : peers_) {
    if (peer.is_holder && is_offer_due(pole) &&
        context_.environment.now() > peer.last_receipt_at + kReceiptLifetime)
      holders.push_back(pole);
  }
  return holders;
}

std::vector<NodeId> PeerTable::list_responsive_holders() const {
  std::vector<NodeId> holders;
  for (const auto& [pole, peer] : peers_) {
    if (peer.is_holder && !peer.is_unresponsive) holders.push_back(pole);
  }
  return holders;
}

PeerTable::Peer& PeerTable::get_or_add_peer(NodeId pole) {
  // Only a certified pole can become a holder, so the site key bounds those that remain.
  if (peers_.size() >= kMaxPeerCount) {
    std::erase_if(peers_, [](const auto& item) { return !item.second.is_holder; });
  }
  return peers_[pole];
}

const PeerTable::Peer& PeerTable::get_peer(NodeId pole) const {
  static const Peer kUnknownPeer;
  const auto found = peers_.find(pole);
  return found == peers_.end() ? kUnknownPeer : found->second;
}

}  // namespace ridgecast::custody
