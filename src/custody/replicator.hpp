#pragma once

#include "custody/auditor.hpp"

namespace ridgecast::custody {

/// Offers the segments of a ledger to poles until each has enough acknowledged copies.
///
/// It then probes and audits the holders. The healthy custodian with the lowest identifier replaces
/// the copies that are lost. A publisher unpins the segment, and offers it again only if a holder
/// reports that it lacks its copy.
class Replicator {
 public:
  Replicator(const CustodyContext& context, Ledger& ledger, bool is_custodian);

  /// Starts to offer `key` if it has too few copies.
  void review_obligation(SegmentKey key);
  /// Records that a running feed has just published `key`, which predicts its next segments.
  void record_live_edge(SegmentKey key);
  /// Forgets the receipts for `key`, so that poles must acknowledge it again.
  void discard_receipts(SegmentKey key);
  void on_receipt_received(NodeId source, ByteSpan body);
  /// While `is_low` is true, this node's own copy does not count.
  void set_battery_low(bool is_low);

  /// Returns how many poles have valid acknowledgements of at least `layer_count` layers.
  unsigned count_copies(const Obligation& obligation, unsigned layer_count) const;

 private:
  using ItemsByPole = std::map<NodeId, std::vector<Offer::Item>>;
  struct LiveEdge {
    SegmentNumber segment = 0;
    TimePoint published_at;
  };

  unsigned get_required_copy_count() const;
  /// Returns true if `copy` needs no offer. The copies that would complete a hand-over must all
  /// have recent receipts.
  bool is_complete(const Obligation& obligation, const Copy& copy) const;
  /// Returns true if restoring copies would be the task of `copy`'s pole rather than this one's.
  bool has_precedence(const Copy& copy) const;
  bool is_settled(const Obligation& obligation) const;
  void review_all_obligations();
  bool is_backlogged_feed(StreamId id) const;
  void apply_acknowledgement(NodeId pole, const Receipt& receipt, const Receipt::Item& item);

  void run_offer_round();
  void remove_expired_entries();
  /// Collects the due items of the streams in `keys` that follow `last_stream`, which it advances.
  void rotate_streams(const std::set<SegmentKey>& keys, StreamId& last_stream,
                      std::size_t max_outstanding_count, ItemsByPole& items);
  void collect_due_items(StreamId stream, ItemsByPole& items);
  /// Returns the copies that would settle `obligation`, after adding poles for unavailable ones.
  std::span<const Copy> assign_poles(Obligation& obligation);
  /// Adds the segments that the feeds that go to `pole` will publish during `period`.
  void add_upcoming_items(NodeId pole, Duration period, std::vector<Offer::Item>& items);
  Duration get_min_offer_interval(std::span<const Offer::Item> items) const;
  void send_offer(NodeId pole, std::vector<Offer::Item> items);
  void send_audit(NodeId pole, std::vector<Offer::Item> items);
  void transmit_offer(NodeId pole, Offer offer);
  void send_probes();
  /// Erases the handed-over obligations whose segments the store has evicted.
  void erase_evicted_obligations();
  bool is_evicted(SegmentKey key, const Obligation& obligation) const;

  const CustodyContext& context_;
  Ledger& ledger_;
  bool is_custodian_;
  bool is_battery_low_ = false;
  std::uint64_t nonce_;
  PeerTable peers_;
  Auditor auditor_;
  /// The obligations with too few copies, and those of them whose base layer has too few.
  std::set<SegmentKey> unsettled_keys_;
  std::set<SegmentKey> unsettled_base_keys_;
  /// The outstanding copies, and when each may be offered again.
  std::map<std::pair<NodeId, SegmentKey>, TimePoint> reoffer_times_;
  /// Holds the feeds that have published within one segment duration.
  std::map<StreamId, LiveEdge> live_edges_;
  StreamId last_base_stream_{};
  StreamId last_stream_{};
  Timer offer_timer_;
  Timer probe_timer_;
};

}  // namespace ridgecast::custody
