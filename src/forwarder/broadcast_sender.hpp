#pragma once

#include "forwarder/broadcast_delivery.hpp"
#include "forwarder/unicast_delivery.hpp"

namespace ridgecast {

/// Owns the coded broadcasts of one face. It takes over unicast deliveries when one broadcast costs
/// less airtime than they do, and sizes repair so that only a few phones have to ask for more.
class BroadcastSender final : public TrafficSource {
 public:
  BroadcastSender(ForwarderContext& context, PendingTable& table, Face& face,
                  LayerAdmission& admission);
  ~BroadcastSender() override { face_.remove_source(*this); }

  BroadcastDelivery* find_delivery(SegmentKey key) const;
  /// Returns the number of phones above which a full copy is cheaper by broadcast.
  double get_break_even_count() const;
  /// Returns the longest time over which the symbols of one layer are spread.
  Duration get_layer_span() const;
  /// Plans a broadcast that replaces `deliveries`, all of one entry. Returns null if they are
  /// cheaper as they are, even if `expected_count` phones in all come to share the broadcast.
  BroadcastDelivery* merge_deliveries(std::span<UnicastDelivery* const> deliveries,
                                      double expected_count);
  /// Tells the phones, at a limited rate, that `delivery` will serve them.
  void announce_delivery(BroadcastDelivery& delivery);
  /// Records that `weight` receivers still lacked `missing` when its broadcast had ended.
  void record_shortfall(BroadcastDelivery& delivery,
                        std::span<const BlockRequest::MissingPackets> missing, double weight);

  std::optional<Priority> select_batch() override;
  void send_batch(std::size_t max_frame_count) override;

  void on_delivery_updated(BroadcastDelivery& delivery);
  void on_delivery_failed(BroadcastDelivery& delivery, ErrorCode reason);

 private:
  BroadcastDelivery* create_delivery(const UnicastDelivery& first);

  void send_due_announcements();
  void plan_full_copy(BroadcastDelivery& delivery);
  void record_symbols(const BroadcastDelivery& delivery, FlowKey flow, double symbol_count);
  double get_frame_seconds() const;

  ForwarderContext& context_;
  PendingTable& table_;
  Face& face_;
  LayerAdmission& admission_;
  boost::container::flat_map<SegmentKey, std::unique_ptr<BroadcastDelivery>> deliveries_;
  /// The deliveries that have their manifest and planned symbols.
  std::vector<BroadcastDelivery*> active_deliveries_;
  BroadcastDelivery* selected_delivery_ = nullptr;
  unsigned selected_layer_ = 0;
  TimePoint next_held_frame_at_;

  TimePoint next_announcement_at_;
  Timer announcement_timer_;
};

}  // namespace ridgecast
