#pragma once

#include "forwarder/broadcast_sender.hpp"
#include "forwarder/unicast_sender.hpp"

namespace ridgecast {

/// Moves requests from the unicast sender of an access face to its broadcast sender.
///
/// A phone's delivery is replaced by the broadcast, so a crowd takes no pending state. Where poles
/// share the phones' radio, a pole's delivery remains for its statuses and manifest, and only its
/// symbols come from the broadcast.
class BroadcastMerger {
 public:
  BroadcastMerger(ForwarderContext& context, Face& face, UnicastSender& unicast_sender,
                  BroadcastSender& broadcast_sender)
      : context_(context),
        face_(face),
        unicast_sender_(unicast_sender),
        broadcast_sender_(broadcast_sender) {}

  /// Removes from a phone's `request` what a broadcast is still sending. Returns true if it needs
  /// no delivery of its own.
  bool absorb_phone_request(LinkAddress phone, BlockRequest& request);
  /// Removes from a pole's `request` what a broadcast is still sending.
  void trim_pole_request(BlockRequest& request);
  /// Serves `delivery`, and the others of its entry, by a broadcast if that is cheaper. Returns
  /// true if it has erased `delivery`.
  bool merge_delivery(UnicastDelivery& delivery);

 private:
  bool can_broadcast(const UnicastDelivery& delivery) const;

  ForwarderContext& context_;
  Face& face_;
  UnicastSender& unicast_sender_;
  BroadcastSender& broadcast_sender_;
};

}  // namespace ridgecast
