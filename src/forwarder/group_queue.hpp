#pragma once

#include "forwarder/flow_table.hpp"
#include "forwarder/group_medium.hpp"

namespace ridgecast {

/// Owns the group deliveries of one face and orders their layers. It takes over unicast deliveries
/// when one transmission over its medium costs less airtime than they do.
class GroupQueue final : public TrafficSource {
 public:
  /// `max_kbps` limits what a phone shares, together with its unicasts.
  GroupQueue(Environment& environment, PendingTable& table, Face& face, GroupMedium& medium,
             double max_kbps = HUGE_VAL);
  ~GroupQueue() override { face_.remove_source(*this); }

  GroupDelivery* find_delivery(SegmentKey key) const;
  /// Cancels the layers that have not begun, and that exceed their flow's ceiling or would be late.
  void apply_allocation(const FlowTable& flows);
  /// Plans a group delivery that replaces `deliveries`, all of one entry. Returns null if they are
  /// cheaper as they are, even if `expected_count` receivers in all come to share it.
  GroupDelivery* merge_deliveries(std::span<UnicastDelivery* const> deliveries,
                                  double expected_count);
  /// See GroupMedium::absorb_request(). Returns false if the segment has no group delivery.
  bool absorb_request(LinkAddress sender, bool is_phone, BlockRequest& request);

  bool is_broadcast() const override {
    return medium_.get_transmit_mode() == TransmitMode::broadcast;
  }
  std::optional<Priority> select_batch() override;
  void send_batch(std::size_t max_frame_count) override;

  void on_delivery_updated(GroupDelivery& delivery);
  void on_delivery_failed(GroupDelivery& delivery, ErrorCode reason);

 private:
  GroupDelivery* create_delivery(const PendingEntry& entry);
  void lower_ceiling(GroupDelivery& delivery, unsigned ceiling);
  /// If the backlog would make a live segment late, returns the delivery up to that one whose top
  /// layer serves the fewest viewers for each symbol. Otherwise a backlog makes every layer late.
  GroupDelivery* find_delivery_to_trim() const;

  Environment& environment_;
  PendingTable& table_;
  Face& face_;
  GroupMedium& medium_;
  double max_kbps_;
  boost::container::flat_map<SegmentKey, std::unique_ptr<GroupDelivery>> deliveries_;
  /// The deliveries that have their manifest and planned symbols.
  std::vector<GroupDelivery*> active_deliveries_;
  GroupDelivery* selected_delivery_ = nullptr;
  unsigned selected_layer_ = 0;
};

}  // namespace ridgecast
