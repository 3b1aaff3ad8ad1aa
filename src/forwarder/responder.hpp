#pragma once

#include "forwarder/broadcast_merger.hpp"

namespace ridgecast {

/// The downstream half of the forwarder on one face: the incoming request pipeline. It accepts or
/// refuses each request, fixes its ceiling, and assigns it to unicast or broadcast.
class Responder {
 public:
  Responder(ForwarderContext& context, PendingTable& table, Face& face, BaseDistress& distress);

  void on_request(LinkAddress sender, BlockRequest request);
  void on_airtime_report(LinkAddress sender, const AirtimeReport& report) {
    admission_.add_report(sender, report);
  }
  /// Updates the ceilings, and returns the report for the neighbours.
  AirtimeReport update_admission();
  double get_viewer_count() const { return admission_.get_phone_viewer_count(); }

 private:
  /// Limits the viewers that a phone's request stands for. The count sets prices and the whole
  /// cell's feedback rate, so one phone must not be able to inflate it.
  void limit_viewer_count(LinkAddress phone, BlockRequest& request);
  /// Returns false if `request` asks for one more segment than `phone` could play.
  bool try_admit_copy(LinkAddress phone, const BlockRequest& request);
  /// Handles a request for a base layer that is nearly due.
  void on_late_request(LinkAddress phone, BlockRequest& request);
  tl::expected<UnicastDelivery*, ErrorCode> accept_request(LinkAddress sender, bool is_phone,
                                                           const BlockRequest& request);
  bool is_within_quota(LinkAddress sender, bool is_phone, SegmentKey key) const;
  tl::expected<StreamPtr, ErrorCode> find_requested_stream(SegmentKey key);
  void admit_layers(UnicastDelivery& delivery, const BlockRequest& request);
  /// Returns true if new viewers come faster than the ceilings can react.
  bool is_in_join_burst(const PendingEntry& entry, const BlockRequest& request) const;

  ForwarderContext& context_;
  PendingTable& table_;
  Face& face_;

  LayerAdmission admission_;
  BroadcastSender broadcast_sender_;
  UnicastSender unicast_sender_;
  BroadcastMerger merger_;
  TokenBucketTable viewer_quotas_;
  TokenBucketTable copy_quotas_;

  OperationHandle stream_lookup_;
};

}  // namespace ridgecast
