#include "cell/last_hop_scheduler.hpp"

#include <utility>

#include "cell/thinning.hpp"

namespace ridgecast::cell {
namespace {

TimePoint compute_deadline(const PlayerRequest& request, TimePoint now) {
  // A stock player buffers at least one segment.
  const Duration buffered_time = request.buffered_time.value_or(
      kSegmentDuration + request.enhancement_timeout.value_or(kSegmentDuration));
  const Duration margin = request.target.get_deadline_margin();
  return now + (buffered_time == 0s ? std::max(margin - request.stalled_time, 0us)
                                    : buffered_time - margin);
}

}  // namespace

class LastHopScheduler::ScheduledRequest final : public Operation {
 public:
  ScheduledRequest(LastHopScheduler& owner, PlayerRequest request, PlayerConnection connection)
      : owner_(owner),
        request_(std::move(request)),
        connection_(std::move(connection)),
        deadline_(compute_deadline(request_, owner.environment_.now())) {
    if (request_.is_continuation) {
      fetch_segment({count_accepted_layers(request_), owner.is_channel_shared()});
      return;
    }
    ticket_ = owner.limiter_.wait_for_turn(connection_.client->id,
                                           std::bind_front(&ScheduledRequest::admit_request, this));
    if (ticket_) return;
    owner.environment_.counters.increment("drop.gateway_client_quota");
    send_error({ErrorCode::quota_exceeded, "this client has too many unanswered segment requests"});
  }

 private:
  double get_min_byte_rate() const {
    const double base_rate =
        request_.stream->layer_kbps.at(0) * kBytesPerKilobit + kTuning.overhead_byte_rate;
    return request_.is_sound_only ? std::min(kTuning.sound_byte_rate, base_rate) : base_rate;
  }

  void admit_request(Duration lead) {
    owner_.update_cell();
    const Admission admission =
        owner_.cell_->admit_browser(*connection_.client, get_min_byte_rate(), request_.is_playing);
    if (admission != Admission::admitted) {
      owner_.environment_.counters.increment("drop.gateway_over_capacity");
      if (request_.is_first_attempt && !request_.is_playing) owner_.responses_->record_refusal();
      owner_.limiter_.refund_request(connection_.client->id);
      return send_error(to_error(admission));
    }
    if (!request_.buffered_time) limit_deadline();
    deadline_ = owner_.cell_->adjust_deadline(*connection_.client, deadline_) + lead;
    fetch_segment(owner_.acquire_radio_limits(connection_.client->id, request_));
  }

  void fetch_segment(RadioLimits limits) {
    fetch_ = owner_.fetch_segment_(request_, plan_layers(request_, limits),
                                   std::bind_front(&ScheduledRequest::queue_response, this));
  }

  /// A stock player reports no buffer, but cannot have more than it has asked for.
  void limit_deadline() {
    const PlayerRequest estimate{
        .buffered_time = owner_.limiter_.estimate_buffered_time(connection_.client->id)};
    deadline_ = std::min(deadline_, compute_deadline(estimate, owner_.environment_.now()));
  }

  void queue_response(Result<Segment> segment) {
    // The charges for its retries would delay the client's segments once the mesh has room.
    if (!segment && segment.error().code == ErrorCode::congestion && ticket_)
      owner_.limiter_.refund_request(connection_.client->id);
    if (!segment) return send_error(segment.error());
    segment_ = std::move(*segment);
    const SegmentSlice slice = get_slice(segment_, request_.first_quarter);
    if (request_.accepts_thinned && !request_.is_sound_only && slice.is_whole())
      thinned_cost_ = compute_thinned_cost(*request_.stream, *segment_.manifest);
    owner_.cell_->record_thinned_share(*connection_.client, thinned_cost_.airtime_share);
    const double share =
        owner_.cell_->should_thin(*connection_.client) ? thinned_cost_.airtime_share : 1;
    response_ = owner_.responses_->add_response(
        {.deadline = deadline_,
         .write_response = std::bind_front(&ScheduledRequest::send_segment, this),
         .get_outstanding_bytes = connection_.get_outstanding_bytes,
         .min_bytes = static_cast<std::size_t>(share * get_min_byte_rate() *
                                               to_seconds(slice.get_duration())),
         .is_first_segment = !request_.is_playing,
         .client = connection_.client->id,
         .is_receiver_stalled = connection_.is_receiver_stalled,
         .target = request_.target});
  }

  void send_segment(AccessCategory category) {
    if (request_.is_playing &&
        deadline_ < owner_.environment_.now() + request_.target.get_reserved_slack())
      owner_.environment_.counters.increment(kLowBufferCounter);
    const bool is_thinned = thinned_cost_.size_share < 1 && owner_.should_thin(*connection_.client);
    if (is_thinned) thin_segment();
    if (segment_.layers.size() > 1)
      segment_.layers.resize(
          count_sendable_layers(segment_, owner_.compute_spare_bytes(deadline_)));
    // Phones acknowledge as best effort, and would starve behind two poles' long responses sent as
    // video. A pole that has the channel to itself delivers a third more as video.
    if (segment_.layers.size() > 1 && owner_.is_channel_shared())
      category = AccessCategory::best_effort;
    ticket_.reset();
    const SegmentKey key = segment_.manifest->key;
    const auto published_at = owner_.transport_.estimate_publication_time(
        {key.stream, PartId::decode_number(key.segment).segment});
    const SegmentSlice slice = get_slice(segment_, request_.first_quarter);
    connection_.send_response({std::move(segment_), category, {}, published_at, is_thinned, slice});
  }

  void thin_segment() {
    segment_.layers.resize(1);
    // The load counts this airtime, so it must not lower the measured capacity too.
    const double extra_byte_rate =
        (thinned_cost_.airtime_share - thinned_cost_.size_share) * get_min_byte_rate();
    owner_.responses_->discount_airtime(std::chrono::round<Duration>(
        kSegmentDuration * extra_byte_rate / owner_.responses_->get_byte_capacity()));
  }

  void send_error(const Error& error) {
    ticket_.reset();
    const bool is_refusal = error.code == ErrorCode::over_capacity ||
                            error.code == ErrorCode::congestion ||
                            error.code == ErrorCode::quota_exceeded;
    const Duration delay = is_refusal ? owner_.environment_.random.draw_duration(
                                            kTuning.refusal_delay, 2 * kTuning.refusal_delay)
                                      : 0s;
    connection_.send_response({.segment = tl::unexpected(error),
                               .retry_after = std::chrono::round<std::chrono::seconds>(delay)});
  }

  LastHopScheduler& owner_;
  PlayerRequest request_;
  PlayerConnection connection_;
  TimePoint deadline_;
  OperationHandle ticket_;
  OperationHandle fetch_;
  Segment segment_;
  ThinnedCost thinned_cost_;
  OperationHandle response_;
};

LastHopScheduler::LastHopScheduler(Environment& environment, SegmentTransport& transport,
                                   Cell* cell, SegmentSource fetch_segment)
    : environment_(environment),
      transport_(transport),
      cell_(cell),
      fetch_segment_(std::move(fetch_segment)),
      limiter_(environment.scheduler) {
  if (cell == nullptr) return;
  responses_.emplace(environment.scheduler, cell->get_face().get_estimator(),
                     cell->get_face().get_properties());
}

OperationHandle LastHopScheduler::serve_request(const PlayerRequest& request,
                                                PlayerConnection connection) {
  if (cell_ != nullptr && connection.client)
    return std::make_unique<ScheduledRequest>(*this, request, std::move(connection));
  const SegmentKey key{request.stream->id, request.segment};
  return fetch_segment_(
      request, plan_layers(request, std::nullopt),
      [this, key, first_quarter = request.first_quarter,
       send_response = std::move(connection.send_response)](Result<Segment> segment) {
        const SegmentSlice slice = segment ? get_slice(*segment, first_quarter) : SegmentSlice{};
        send_response({.segment = std::move(segment),
                       .published_at = transport_.estimate_publication_time(key),
                       .slice = slice});
      });
}

RadioLimits LastHopScheduler::acquire_radio_limits(ViewerId viewer, const PlayerRequest& request) {
  if (request.is_sound_only) return {.ceiling = 1};
  const unsigned accepted_count = count_accepted_layers(request);
  const unsigned ceiling =
      transport_.admit_viewer(viewer, request.stream, accepted_count,
                              request.is_playing ? request.received_layer_count : 0);
  if (accepted_count == kMaxLayerCount) layer_limit_ = ceiling;
  return {ceiling, is_channel_shared()};
}

double LastHopScheduler::compute_spare_bytes(TimePoint deadline) {
  check_slack();
  const bool is_paused = cell_->get_face().get_pause().get_end() > environment_.now();
  return is_paused || cell_->is_thinning() ? 0 : responses_->compute_spare_bytes(deadline);
}

bool LastHopScheduler::should_thin(const Client& client) {
  update_cell();
  return cell_->should_thin(client) || slack_ < 0s;
}

void LastHopScheduler::update_cell() {
  if (environment_.now() < next_update_at_) return;
  next_update_at_ = environment_.now() + kTuning.socket_poll_period;
  cell_->set_file_byte_rate(responses_->get_file_byte_rate());
  cell_->set_backlogged(responses_->is_backlogged());
  cell_->update_thinning();
  check_slack();
}

void LastHopScheduler::check_slack() {
  slack_ = responses_->compute_slack();
  cell_->set_late(slack_ < 0s);
  cell_->record_slack(slack_);
}

}  // namespace ridgecast::cell
