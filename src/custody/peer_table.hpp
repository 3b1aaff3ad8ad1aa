#pragma once

#include <utility>

#include "custody/ledger.hpp"
#include "custody/messages.hpp"

namespace ridgecast::custody {

/// Leaves time to repeat a lost offer, and still have a segment acknowledged within 15 s.
inline constexpr Duration kMaxOfferInterval = 4s;

/// What a node knows about the poles to which it offers segments: whose copies still count,
/// which pole should take the next one, and when each may get another offer.
class PeerTable {
 public:
  PeerTable(const CustodyContext& context, bool is_custodian)
      : context_(context), is_custodian_(is_custodian) {}

  /// Returns false until the interval after the previous offer to `pole` has passed.
  bool is_offer_due(NodeId pole) const;
  /// Returns the time between offers that the route to `pole` can afford, and at least
  /// `min_interval`. It is 0 for offers that take no airtime.
  Duration get_offer_interval(NodeId pole, Duration min_interval) const;
  /// The next offer is due after `interval`, or exponentially later while offers achieve nothing.
  /// `is_transfer` is false for an offer that only asks what `pole` holds.
  void record_offer(NodeId pole, bool is_transfer, Duration interval);
  void record_receipt(NodeId pole, const Receipt& receipt);
  /// Records that `pole` has acknowledged a further layer.
  void record_progress(NodeId pole);
  /// Makes `pole` unresponsive until its next receipt. It is not lost before it is overdue.
  void record_sleep(NodeId pole);
  /// Makes `pole` a holder, which is probed.
  void watch_pole(NodeId pole) { get_or_add_peer(pole).is_holder = true; }
  /// Records that this node reaches no pole, so that no pole's silence so far is a sign of its
  /// loss.
  void record_isolation() { isolated_at_ = context_.environment.now(); }

  /// Returns how many of the acknowledged layers of `copy` can still be relied on. After a
  /// hand-over a publisher still counts a lost pole, since the other custodians replace its copies.
  unsigned count_valid_layers(const Obligation& obligation, const Copy& copy) const;
  /// Returns true if `pole` has been silent for longer than a reboot takes.
  bool is_lost(NodeId pole) const { return get_peer(pole).is_lost; }
  bool is_battery_low(NodeId pole) const { return get_peer(pole).is_battery_low; }
  /// Returns true if any of the three may have changed since the previous call.
  bool take_validity_change() { return std::exchange(has_validity_changed_, false); }
  /// Returns true if, since the previous call, a holder has reported a new Receipt::epoch, or has
  /// become or ceased to be unresponsive.
  bool take_holder_change() { return std::exchange(has_holder_changed_, false); }
  bool is_holder(NodeId pole) const { return get_peer(pole).is_holder; }
  /// Returns true if `pole` has been silent for half as long as a lost one.
  bool is_unresponsive(NodeId pole) const { return get_peer(pole).is_unresponsive; }
  bool has_holders() const {
    return std::ranges::any_of(peers_, [](const auto& item) { return item.second.is_holder; });
  }
  std::vector<NodeId> list_responsive_holders() const;
  /// Returns true if `pole` has sent a receipt about as recently as a pole in use does.
  bool has_recent_receipt(NodeId pole) const;
  bool is_silent(NodeId pole) const;
  /// Returns false while `pole` is silent, and for a while after it has refused or made no
  /// progress. A pole whose battery is low refuses only copies that are not essential; see
  /// Offer::Item.
  bool is_available(NodeId pole, bool is_essential) const;
  /// Returns the nearest available pole that is not among the copies of `obligation`. If there is
  /// none, it makes the pole with the oldest refusal available and returns that. With
  /// `prefers_second_pole`, it returns the second nearest, unless that costs nearly twice as much.
  std::optional<NodeId> select_pole(Obligation& obligation, bool is_essential,
                                    bool prefers_second_pole);
  /// Returns the poles that hold copies and have sent no receipt recently.
  std::vector<NodeId> list_due_holders() const;

 private:
  struct Peer {
    std::optional<std::uint32_t> disk_id;
    std::optional<std::uint32_t> epoch;
    bool is_holder = false;
    bool is_unresponsive = false;
    bool is_battery_low = false;
    bool is_lost = false;
    /// The latest offer asked it to fetch layers.
    bool has_transfer = false;
    unsigned unanswered_count = 0;
    /// Offers since the pole last acknowledged a further layer or answered a probe.
    unsigned unproductive_count = 0;
    Duration offer_interval{};
    Duration sync_time{};
    TimePoint next_offer_at = TimePoint::min();
    TimePoint first_unanswered_at;
    TimePoint last_receipt_at = TimePoint::min();
    /// Until this time, the pole has segments outstanding.
    TimePoint in_use_until = TimePoint::min();
    TimePoint last_progress_at;
    TimePoint silent_until = TimePoint::min();
    TimePoint refused_at = TimePoint::min();
    /// The latest refusal that was not for a low battery.
    TimePoint failed_at = TimePoint::min();
    /// select_pole() has made it available since `refused_at`.
    bool is_retried = false;
  };

  Peer& get_or_add_peer(NodeId pole);
  const Peer& get_peer(NodeId pole) const;
  void record_unanswered_offer(NodeId pole, Duration interval);
  void record_refusal(Peer& peer, bool has_failed);
  void rank_poles();

  const CustodyContext& context_;
  bool is_custodian_;
  bool has_validity_changed_ = false;
  bool has_holder_changed_ = false;
  std::map<NodeId, Peer> peers_;
  TimePoint isolated_at_ = TimePoint::min();
  /// A search for poles with room lasts for as long as further poles refuse. Those that have
  /// refused since its start are skipped, or the nearest few would take turns for ever.
  TimePoint search_started_at_ = TimePoint::max();
  TimePoint search_ends_at_ = TimePoint::min();
  /// Route costs and poles, nearest first.
  std::vector<std::pair<std::uint32_t, NodeId>> ranking_;
  TimePoint ranked_at_ = TimePoint::min();
};

}  // namespace ridgecast::custody
