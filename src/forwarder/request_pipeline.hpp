#pragma once

#include "forwarder/face_scheduler.hpp"
#include "forwarder/transport_config.hpp"

namespace ridgecast {

/// The stages of a request that arrives on one face: it is accepted or refused, gets its ceiling,
/// and is assigned to unicast or broadcast.
class RequestPipeline {
 public:
  /// Returns a stream that may be served, or the reason to refuse its requests.
  using StreamLookup = std::function<tl::expected<StreamPtr, ErrorCode>(const BlockRequest&)>;

  RequestPipeline(Environment& environment, const TransportConfig& config, PendingTable& table,
                  const StreamTable& streams, FaceScheduler& scheduler, StreamLookup find_stream);

  /// Returns the reason if it refuses `request`.
  std::optional<ErrorCode> on_request(LinkAddress sender, bool is_phone, BlockRequest request);

 private:
  void cancel_requests(LinkAddress sender, const BlockRequest& request);
  /// Serves the segments of the standing requests that are due, with no status unless the ceiling
  /// has changed.
  void repeat_standing_requests();
  /// Limits the viewers that a phone's request stands for. The count sets prices and the whole
  /// cell's feedback rate, so one phone must not be able to inflate it.
  void limit_viewer_count(LinkAddress phone, BlockRequest& request);
  tl::expected<UnicastDelivery*, ErrorCode> accept_request(LinkAddress sender, bool is_phone,
                                                           const BlockRequest& request);
  bool is_within_quota(LinkAddress sender, bool is_phone, SegmentKey key) const;
  UnicastDelivery* create_delivery(LinkAddress sender, const StreamPtr& stream,
                                   const BlockRequest& request);
  void admit_layers(UnicastDelivery& delivery, const BlockRequest& request);

  Environment& environment_;
  TransportConfig config_;
  PendingTable& table_;
  const StreamTable& streams_;
  FaceScheduler& scheduler_;
  UnicastQueue& unicasts_ = scheduler_.get_unicast_queue();
  StreamLookup find_stream_;
  TokenBucketTable viewer_quotas_;
  TimePoint transfer_started_at_ = TimePoint::min();
  StandingRequestTable& standing_requests_ = unicasts_.get_standing_requests();
  Timer repeat_timer_;
};

}  // namespace ridgecast
