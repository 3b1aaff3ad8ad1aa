#pragma once

#include "cell/layer_rules.hpp"
#include "cell/request_limiter.hpp"
#include "cell/response_queue.hpp"
#include "content/segment_transport.hpp"

namespace ridgecast::cell {

/// Supplies the segment of `request` with at most the layers of `plan`.
using SegmentSource = std::function<OperationHandle(
    const PlayerRequest& request, const LayerPlan& plan, Callback<Segment> on_done)>;

/// Decides, for every player without a node, whether it is served, with which layers and in which
/// order. A request passes its client's RequestLimiter and the Cell's admission, gets its segment
/// from the source, and waits in the ResponseQueue. There it loses the enhancement layers that
/// would make any base layer late, and then on a full radio half of its pictures.
class LastHopScheduler {
 public:
  /// `transport` supplies each viewer's ceiling. With a null `cell`, every request is answered as
  /// soon as its segment arrives.
  LastHopScheduler(Environment& environment, SegmentTransport& transport, Cell* cell,
                   SegmentSource fetch_segment);

  /// Keep the handle until the client has the response. It must not outlive this scheduler.
  [[nodiscard]] OperationHandle serve_request(const PlayerRequest& request,
                                              PlayerConnection connection);
  /// Returns null without an access radio.
  ResponseQueue* get_response_queue() { return responses_ ? &*responses_ : nullptr; }
  std::size_t count_viewers() const { return cell_ != nullptr ? cell_->count_browsers() : 0; }
  /// Returns the layer ceiling of the latest request that accepted all layers.
  unsigned get_layer_limit() const { return layer_limit_; }
  /// Returns the access radio's TCP goodput in bytes a second, or 0 without a radio.
  double estimate_byte_capacity() { return responses_ ? responses_->get_byte_capacity() : 0; }

 private:
  class ScheduledRequest;

  /// Counts `request` as a demand of `viewer` on the radio, and returns what it may get.
  RadioLimits acquire_radio_limits(ViewerId viewer, const PlayerRequest& request);
  /// Returns the size of the largest response that is due at `deadline` and delays no base layer.
  double compute_spare_bytes(TimePoint deadline);
  /// Returns true if the load or late base layers require a thinned one for `client`.
  bool should_thin(const Client& client);
  bool is_channel_shared() const { return cell_->get_face().get_estimator().is_channel_shared(); }
  /// Gives the cell the state of the ResponseQueue, at most once in each socket poll period.
  void update_cell();
  /// Tells the cell whether waiting responses are short of time.
  void check_slack();

  Environment& environment_;
  SegmentTransport& transport_;
  Cell* cell_;
  SegmentSource fetch_segment_;
  RequestLimiter limiter_;
  std::optional<ResponseQueue> responses_;
  TimePoint next_update_at_ = TimePoint::min();
  /// The result of ResponseQueue::compute_slack() in the latest check_slack().
  Duration slack_ = Duration::max();
  unsigned layer_limit_ = kMaxLayerCount;
};

}  // namespace ridgecast::cell
