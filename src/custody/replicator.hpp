#pragma once

#include "custody/peer_table.hpp"

namespace ridgecast::custody {

/// Offers the segments of a ledger to poles until each has enough acknowledged copies.
///
/// A publisher's obligation ends there. A custodian's goes on: it probes the other holders, and the
/// healthy holder with the lowest identifier replaces the copies that are lost.
class Replicator {
 public:
  Replicator(const CustodyContext& context, Ledger& ledger, bool is_custodian);

  /// Starts to offer `key` if it has too few copies.
  void review_obligation(SegmentKey key);
  void on_receipt_received(NodeId source, ByteSpan body);
  /// While `is_low` is true, this node's own copy does not count.
  void set_battery_low(bool is_low);

  /// Returns how many poles have valid acknowledgements of at least `layer_count` layers.
  unsigned count_copies(const Obligation& obligation, unsigned layer_count) const;

 private:
  unsigned get_required_copy_count() const;
  bool is_complete(const Obligation& obligation, const Copy& copy) const;
  /// Returns true if restoring copies would be the task of `copy`'s pole rather than this one's.
  bool has_precedence(const Copy& copy) const;
  bool is_settled(const Obligation& obligation) const;
  void review_all_obligations();
  bool is_backlogged_feed(StreamId id) const;
  void apply_acknowledgement(NodeId pole, const Receipt& receipt, const Receipt::Item& item);

  void run_offer_round();
  void expire_reoffer_times();
  /// Returns the unsettled streams in rotation. There must be one.
  StreamId select_next_stream();
  void offer_stream(StreamId stream);
  /// Returns the copies that would settle `obligation`, after adding poles for unavailable ones.
  std::span<const Copy> assign_poles(Obligation& obligation);
  void send_offer(NodeId pole, Offer offer);
  void send_probes();

  const CustodyContext& context_;
  Ledger& ledger_;
  bool is_custodian_;
  bool is_battery_low_ = false;
  std::uint64_t nonce_;
  PeerTable peers_;
  /// The obligations with too few copies, and those of them whose base layer has too few.
  std::set<SegmentKey> unsettled_keys_;
  std::set<SegmentKey> unsettled_base_keys_;
  /// When a segment, or with kAnySegment a whole stream, may be offered to a pole again.
  std::map<std::pair<NodeId, SegmentKey>, TimePoint> reoffer_times_;
  StreamId last_offered_stream_{};
  Timer offer_timer_;
  Timer probe_timer_;
};

}  // namespace ridgecast::custody
