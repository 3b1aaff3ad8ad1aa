#pragma once

#include "forwarder/group_medium.hpp"

namespace ridgecast {

/// Sends a group's symbols as broadcasts. The radio does not retry them, so they carry enough
/// redundancy that only a few phones have to ask for more, and a notice announces each delivery.
class BroadcastMedium final : public GroupMedium {
 public:
  BroadcastMedium(Scheduler& scheduler, Face& face)
      : scheduler_(scheduler),
        face_(face),
        notice_timer_(scheduler, [this] { send_due_notices(); }) {}

  /// Sets the redundancy of the next broadcasts of `state`'s stream for `viewer_count` phones.
  void set_audience_size(StreamState& state, double viewer_count);

  TransmitMode get_transmit_mode() const override { return TransmitMode::broadcast; }
  double compute_symbol_cost() override;
  Duration get_layer_span() const override;
  unsigned count_symbols(const StreamState& state, unsigned packet_count) const override;
  std::size_t get_delivery_byte_count() const override { return sizeof(Broadcast); }
  void add_delivery(const GroupDelivery& delivery) override;
  void remove_delivery(const GroupDelivery& delivery) override;
  void add_receivers(GroupDelivery& delivery, std::span<UnicastDelivery* const> receivers) override;
  void on_first_copy(GroupDelivery& delivery) override;
  void update_ceiling(const GroupDelivery& delivery) override;
  bool absorb_request(GroupDelivery& delivery, LinkAddress sender, bool is_phone,
                      BlockRequest& request) override;
  unsigned send_frames(GroupDelivery& delivery, unsigned layer,
                       std::size_t max_frame_count) override;

 private:
  struct Broadcast {
    const GroupDelivery* delivery = nullptr;
    /// How many phones lacked the average block after its broadcast, as a multiple of the target.
    double shortfall = 0;
    /// The ceiling for phones that asked after the first broadcast began.
    std::optional<std::uint8_t> repeat_layer_count;
    std::uint8_t notified_ceiling = 0;
    /// How many more times the notice is sent.
    std::uint8_t notice_count = 0;
  };

  Broadcast& get_broadcast(const GroupDelivery& delivery) {
    return broadcasts_.at(delivery.get_entry().get_key());
  }
  /// Records that a receiver still lacked `block_count` blocks when `broadcast` had ended.
  static void record_shortfall(Broadcast& broadcast, std::size_t block_count);
  /// Tells the phones, at a limited rate, that `broadcast` will serve them.
  void schedule_notice(Broadcast& broadcast);
  void send_due_notices();

  Scheduler& scheduler_;
  Face& face_;
  boost::container::flat_map<SegmentKey, Broadcast> broadcasts_;
  TimePoint next_notice_at_;
  Timer notice_timer_;
};

}  // namespace ridgecast
