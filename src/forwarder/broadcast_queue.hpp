#pragma once

#include "forwarder/broadcast_delivery.hpp"
#include "forwarder/flow_table.hpp"

namespace ridgecast {

/// Owns the coded broadcasts of one face. It takes over unicast deliveries when one broadcast costs
/// less airtime than they do, and sizes repair so that only a few phones have to ask for more.
class BroadcastQueue final : public TrafficSource {
 public:
  /// `max_kbps` limits what a phone shares, together with its unicasts.
  BroadcastQueue(Environment& environment, PendingTable& table, Face& face,
                 double max_kbps = HUGE_VAL);
  ~BroadcastQueue() override { face_.remove_source(*this); }

  BroadcastDelivery* find_delivery(SegmentKey key) const;
  /// Sets the redundancy of the next broadcasts of `state`'s stream for `viewer_count` phones.
  void set_audience_size(StreamState& state, double viewer_count);
  /// Cancels the layers that have not begun, and that exceed their flow's ceiling or would be late.
  void apply_allocation(const FlowTable& flows);
  /// Plans a broadcast that replaces `deliveries`, all of one entry. Returns null if they are
  /// cheaper as they are, even if `expected_count` phones in all come to share the broadcast.
  BroadcastDelivery* merge_deliveries(std::span<UnicastDelivery* const> deliveries,
                                      double expected_count);
  /// Removes from `request` the blocks that a broadcast is still sending. Returns true if a phone's
  /// request then needs no delivery of its own.
  bool absorb_request(LinkAddress sender, bool is_phone, BlockRequest& request);

  bool is_broadcast() const override { return true; }
  std::optional<Priority> select_batch() override;
  void send_batch(std::size_t max_frame_count) override;

  void on_delivery_updated(BroadcastDelivery& delivery);
  void on_delivery_failed(BroadcastDelivery& delivery, ErrorCode reason);

 private:
  BroadcastDelivery* create_delivery(const PendingEntry& entry);
  void lower_ceiling(BroadcastDelivery& delivery, unsigned ceiling);
  /// If the backlog would make a live segment late, returns the delivery up to that one whose top
  /// layer serves the fewest viewers for each symbol. Otherwise a backlog makes every layer late.
  BroadcastDelivery* find_delivery_to_trim() const;
  /// Tells the phones, at a limited rate, that `delivery` will serve them.
  void schedule_notice(BroadcastDelivery& delivery);
  void send_due_notices();

  Environment& environment_;
  PendingTable& table_;
  Face& face_;
  double max_kbps_;
  boost::container::flat_map<SegmentKey, std::unique_ptr<BroadcastDelivery>> deliveries_;
  /// The deliveries that have their manifest and planned symbols.
  std::vector<BroadcastDelivery*> active_deliveries_;
  BroadcastDelivery* selected_delivery_ = nullptr;
  unsigned selected_layer_ = 0;
  TimePoint next_notice_at_;
  Timer notice_timer_;
};

}  // namespace ridgecast
