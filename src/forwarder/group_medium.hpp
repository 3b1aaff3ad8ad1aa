#pragma once

#include "forwarder/group_delivery.hpp"

namespace ridgecast {

/// How one transmission of a face reaches several receivers. A GroupQueue decides which symbols go
/// out and when; its medium addresses them, sizes their redundancy and informs the receivers.
class GroupMedium {
 public:
  virtual ~GroupMedium() = default;

  /// Returns the driver queue that the symbols take.
  virtual TransmitMode get_transmit_mode() const = 0;
  /// Returns the channel time that one more symbol costs, in seconds.
  virtual double compute_symbol_cost() = 0;
  /// Returns the longest time over which the symbols of one layer are spread.
  virtual Duration get_layer_span() const = 0;
  /// Returns how many symbols to send to receivers that lack `packet_count` packets of a block.
  virtual unsigned count_symbols(const StreamState& state, unsigned packet_count) const = 0;
  /// Returns the memory that the medium needs for each delivery.
  virtual std::size_t get_delivery_byte_count() const = 0;

  virtual void add_delivery(const GroupDelivery& delivery) = 0;
  virtual void remove_delivery(const GroupDelivery& delivery) = 0;
  /// Records that `delivery` has taken over the symbols of `receivers`.
  virtual void add_receivers(GroupDelivery& delivery,
                             std::span<UnicastDelivery* const> receivers) = 0;
  /// Runs just before the first copy of `delivery` is planned.
  virtual void on_first_copy(GroupDelivery& delivery) = 0;
  /// Tells the receivers of `delivery` its ceiling, if that has changed.
  virtual void update_ceiling(const GroupDelivery& delivery) = 0;
  /// Removes from `request` the blocks that `delivery` is still sending. Returns true if the
  /// request then needs no unicast delivery. `delivery` has its manifest.
  virtual bool absorb_request(GroupDelivery& delivery, LinkAddress sender, bool is_phone,
                              BlockRequest& request) = 0;
  /// Sends from 1 to `max_frame_count` frames of `layer`, and returns how many.
  virtual unsigned send_frames(GroupDelivery& delivery, unsigned layer,
                               std::size_t max_frame_count) = 0;
};

}  // namespace ridgecast
