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
  /// A custodian does not count the copies on a pole that is lost or whose battery is low. A
  /// publisher does: it may be the one that has left.
  PeerTable(const CustodyContext& context, bool is_custodian)
      : context_(context), is_custodian_(is_custodian) {}

  /// Returns false until the interval after the previous offer to `pole` has passed.
  bool is_offer_due(NodeId pole) const;
  /// Returns the time between offers that the route to `pole` can afford, and at least
  /// `min_interval`. It is 0 for offers that take no airtime.
  Duration get_offer_interval(NodeId pole, Duration min_interval) const;
  /// The next offer is due after `interval`, or exponentially later while offers achieve nothing.
  void record_offer(NodeId pole, const Offer& offer, Duration interval);
  void record_receipt(NodeId pole, const Receipt& receipt);
  /// Records that `pole` has acknowledged a further layer.
  void record_progress(NodeId pole);

  /// Returns how many of the acknowledged layers of `copy` can still be relied on.
  unsigned count_valid_layers(const Copy& copy) const;
  /// Returns true if count_valid_layers() may have changed since the previous call.
  bool take_validity_change() { return std::exchange(has_validity_changed_, false); }
  /// Returns true if `pole` has sent a receipt about as recently as a pole in use does.
  bool has_recent_receipt(NodeId pole) const;
  /// Returns false while `pole` is silent, refuses or makes no progress.
  bool is_available(NodeId pole) const;
  /// Returns the nearest available pole that is not among the copies of `obligation`.
  std::optional<NodeId> select_pole(Obligation& obligation);
  /// Returns the poles that hold copies and have sent no receipt recently.
  std::vector<NodeId> list_due_holders() const;

 private:
  struct Peer {
    std::optional<std::uint32_t> disk_id;
    bool is_holder = false;
    bool is_battery_low = false;
    bool is_lost = false;
    unsigned unanswered_count = 0;
    /// Offers since the pole last acknowledged a further layer or answered a probe.
    unsigned unproductive_count = 0;
    Duration offer_interval{};
    TimePoint next_offer_at = TimePoint::min();
    TimePoint first_unanswered_at;
    TimePoint last_receipt_at = TimePoint::min();
    /// Until this time, the pole has segments outstanding.
    TimePoint in_use_until = TimePoint::min();
    TimePoint last_progress_at;
    TimePoint silent_until = TimePoint::min();
    TimePoint refusing_until = TimePoint::min();
  };

  Peer& get_or_add_peer(NodeId pole);
  const Peer& get_peer(NodeId pole) const;
  void record_unanswered_offer(Peer& peer, Duration interval);
  void rank_poles();

  const CustodyContext& context_;
  bool is_custodian_;
  bool has_validity_changed_ = false;
  std::map<NodeId, Peer> peers_;
  /// Route costs and poles, nearest first.
  std::vector<std::pair<std::uint32_t, NodeId>> ranking_;
  TimePoint ranked_at_ = TimePoint::min();
};

}  // namespace ridgecast::custody
