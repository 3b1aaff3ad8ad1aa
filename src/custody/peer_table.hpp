#pragma once

#include <utility>

#include "custody/ledger.hpp"
#include "custody/messages.hpp"

namespace ridgecast::custody {

/// What a node knows about the poles to which it offers segments: whose copies still count, and
/// which pole should take the next one.
class PeerTable {
 public:
  /// A custodian does not count the copies on a pole whose battery is low; a publisher does.
  PeerTable(const CustodyContext& context, bool is_custodian)
      : context_(context), is_custodian_(is_custodian) {}

  void record_offer(NodeId pole, const Offer& offer);
  void record_receipt(NodeId pole, const Receipt& receipt);
  /// Records that `pole` has acknowledged a further layer.
  void record_progress(NodeId pole);

  /// Returns how many of the acknowledged layers of `copy` can still be relied on.
  unsigned count_valid_layers(const Copy& copy) const;
  /// Returns true if count_valid_layers() may have changed since the previous call.
  bool take_validity_change() { return std::exchange(has_validity_changed_, false); }
  /// Returns false while `pole` is silent, refuses or makes no progress.
  bool is_available(NodeId pole) const;
  /// Returns the nearest available pole that is not among the copies of `obligation`.
  std::optional<NodeId> select_pole(Obligation& obligation);
  /// Returns the poles that have ever acknowledged a layer.
  /// Returns the poles that hold copies and have sent no receipt recently.
  std::vector<NodeId> list_due_holders() const;

 private:
  struct Peer {
    std::optional<std::uint32_t> disk_id;
    bool is_holder = false;
    bool is_battery_low = false;
    bool is_lost = false;
    unsigned unanswered_count = 0;
    TimePoint first_unanswered_at;
    TimePoint last_receipt_at = TimePoint::min();
    TimePoint last_offer_at = TimePoint::min();
    TimePoint last_progress_at;
    TimePoint silent_until = TimePoint::min();
    TimePoint refusing_until = TimePoint::min();
  };

  Peer& get_or_add_peer(NodeId pole);
  const Peer& get_peer(NodeId pole) const;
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
