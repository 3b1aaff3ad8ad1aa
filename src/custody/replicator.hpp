#pragma once

#include "custody/auditor.hpp"
#include "custody/offer_queue.hpp"

namespace ridgecast::custody {

/// Offers the segments of a ledger to poles until each has enough acknowledged copies.
///
/// It then probes and audits the holders. The custodian with the lowest identifier replaces the
/// copies that are lost. A publisher unpins the segment, and offers it again only if a holder
/// reports that it lacks its copy, or if all holders are lost.
class Replicator {
 public:
  Replicator(const CustodyContext& context, Ledger& ledger, bool is_custodian);

  /// Starts to offer `key` if it has too few copies.
  void review_obligation(SegmentKey key);
  /// Records that a running feed has just published `key`, which predicts its next segments.
  void record_live_edge(SegmentKey key);
  /// Records that this publisher has just published a clip of `segment_count` segments.
  void record_new_clip(StreamId stream, SegmentNumber segment_count);
  /// Forgets the receipts for `key`, so that poles must acknowledge it again.
  void discard_receipts(SegmentKey key);
  /// Verifies and applies a receipt for this object's offers. One with another nonce is invalid
  /// unless the receipt handler takes it.
  void on_receipt_received(NodeId source, ByteSpan body);
  void set_receipt_handler(std::function<bool(NodeId, const Receipt&)> handler) {
    receipt_handler_ = std::move(handler);
  }
  void apply_receipt(NodeId source, const Receipt& receipt);
  /// Sends `offer`, with its own nonce, and regardless of pacing.
  void transmit_offer(NodeId pole, Offer offer);
  /// While `is_low` is true, this node's own copy is not a healthy one.
  void set_battery_low(bool is_low);
  /// `listener` runs when Obligation::is_acknowledged() has changed.
  void set_acknowledgement_listener(std::function<void(SegmentKey, bool)> listener) {
    acknowledgement_listener_ = std::move(listener);
  }

  /// `listener` runs after PeerTable::take_holder_change().
  void set_holder_listener(std::function<void()> listener) {
    holder_listener_ = std::move(listener);
  }
  void watch_pole(NodeId pole) { peers_.watch_pole(pole); }
  const PeerTable& get_peers() const { return peers_; }

  /// Returns true if a publisher has handed `key` over and no longer stores all its layers.
  bool is_evicted(SegmentKey key, const Obligation& obligation) const;
  /// Returns how many poles have valid acknowledgements of at least `layer_count` layers.
  unsigned count_copies(const Obligation& obligation, unsigned layer_count) const;
  /// Returns true if this node lacks layers of `key`, and so do the poles that it has asked.
  bool lacks_source(SegmentKey key, const Obligation& obligation) const;
  /// Returns true if an inventory has shown that the other poles lack them too.
  bool is_lost(SegmentKey key, const Obligation& obligation) const {
    return obligation.is_absent_from_inventory && lacks_source(key, obligation);
  }
  /// Returns how many layers of `key` a pole can fetch from this node or from the known copies.
  unsigned count_available_layers(SegmentKey key, const Obligation& obligation) const;
  /// Asks `pole` for a receipt for `items`, which must offer no layers.
  void request_receipt(NodeId pole, std::vector<Offer::Item> items) {
    send_offer(pole, std::move(items));
  }

 private:
  using ItemsByPole = std::map<NodeId, std::vector<Offer::Item>>;
  struct LiveEdge {
    SegmentNumber segment = 0;
    TimePoint published_at;
  };
  struct NewClip {
    SegmentNumber segment_count = 0;
    TimePoint published_at;
  };

  /// See Offer::Item::is_handover.
  bool is_handover(const Stream& stream) const;
  /// See Offer::Item::is_essential. A publisher's copies always are.
  bool is_copy_essential(const Obligation& obligation) const;
  /// Returns true if this node, and the poles of the `copies` that `should_count` selects, would be
  /// enough holders of `obligation`.
  bool is_enough(const Obligation& obligation, std::span<const Copy> copies,
                 const std::function<bool(const Copy&)>& should_count) const;
  /// Returns true if `copy` is complete, or its pole may be asked for it.
  bool is_usable(const Obligation& obligation, const Copy& copy) const;
  /// Returns true if `copy` needs no offer. The copies that would complete a hand-over must all
  /// have recent receipts.
  bool is_complete(const Obligation& obligation, const Copy& copy) const;
  /// Returns true if restoring copies would be the task of `copy`'s pole rather than this one's.
  bool has_precedence(const Copy& copy) const;
  bool is_settled(const Obligation& obligation) const;
  void update_handover(SegmentKey key, Obligation& obligation);
  void review_all_obligations();
  void apply_peer_changes();
  void defer_key(SegmentKey key);
  bool is_backlogged_feed(StreamId id) const;
  void apply_acknowledgement(NodeId pole, const Receipt& receipt, const Receipt::Item& item);
  void erase_released_copy(SegmentKey key, Obligation& obligation, NodeId pole);

  void run_offer_round();
  void remove_expired_entries();
  /// Collects the due items of the streams in `keys` that follow `last_stream`, which it advances.
  void rotate_streams(const OfferQueue& keys, StreamId& last_stream,
                      std::size_t max_outstanding_count, ItemsByPole& items);
  void collect_due_items(StreamId stream, ItemsByPole& items);
  /// Returns false if the `assigned` poles already have the `layer_count` layers on offer.
  bool collect_due_copies(SegmentKey key, const Obligation& obligation,
                          std::span<const Copy> assigned, unsigned layer_count, bool is_handover,
                          ItemsByPole& items);
  std::vector<NodeId> list_other_poles(const Obligation& obligation, NodeId receiver) const;
  /// Notes the present holders, before one is replaced.
  void record_earlier_holders(Obligation& obligation) const;
  /// Returns the copies that would settle `obligation`, after adding poles for unavailable ones.
  /// See PeerTable::select_pole() for `prefers_second_pole`.
  std::span<const Copy> assign_poles(Obligation& obligation, bool prefers_second_pole = false);
  /// Adds the segments that the feeds that go to `pole` will publish during `period`.
  void add_upcoming_items(NodeId pole, Duration period, std::vector<Offer::Item>& items);
  Duration get_min_offer_interval(std::span<const Offer::Item> items) const;
  void send_offer(NodeId pole, std::vector<Offer::Item> items);
  void send_audit(NodeId pole, std::vector<Offer::Item> items);
  void send_probes();
  /// Erases the handed-over obligations whose segments the store has evicted.
  void erase_evicted_obligations();

  const CustodyContext& context_;
  Ledger& ledger_;
  bool is_custodian_;
  bool is_battery_low_ = false;
  std::uint64_t nonce_;
  std::function<void(SegmentKey, bool)> acknowledgement_listener_ = [](SegmentKey, bool) {};
  std::function<void()> holder_listener_ = [] {};
  std::function<bool(NodeId, const Receipt&)> receipt_handler_;
  PeerTable peers_;
  Auditor auditor_;
  /// The obligations with too few copies, and those of them whose base layer has too few.
  OfferQueue unsettled_keys_;
  OfferQueue unsettled_base_keys_;
  /// The outstanding copies, and when each may be offered again.
  std::map<std::pair<NodeId, SegmentKey>, TimePoint> reoffer_times_;
  /// Holds the feeds that have published within one segment duration.
  std::map<StreamId, LiveEdge> live_edges_;
  /// The clips of the last few seconds, and the sum of their segments.
  std::map<StreamId, NewClip> new_clips_;
  std::size_t new_clip_segment_count_ = 0;
  StreamId last_base_stream_{};
  StreamId last_stream_{};
  Timer offer_timer_;
  Timer probe_timer_;
};

}  // namespace ridgecast::custody
