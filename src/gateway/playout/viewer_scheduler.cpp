#include "gateway/playout/viewer_scheduler.hpp"

#include <cmath>
#include <utility>

#include "link/airtime.hpp"

// journal/browser-admission.md has the measurements behind these constants.
namespace ridgecast::gateway {
namespace {

/// TCP takes this many times the nominal airtime at a festival's losses. The factor stands in for a
/// measurement while no response waits.
constexpr double kTcpAirtimeFactor = 1.7;
/// The goodput estimate decays with this time constant. While it covers less than
/// kMinSampleSeconds, the rest counts at the usual rate of a full pole, so that a brief storm of
/// connections does not decide it.
constexpr double kGoodputMemorySeconds = 3;
constexpr double kMinSampleSeconds = 3.5;
constexpr double kPriorAirtimeFactor = 1.85;
/// Above this load or below this slack, browsers' base layers need the whole channel.
constexpr double kPauseLoad = 0.8;
constexpr Duration kPauseSlack = 400ms;
constexpr Duration kPauseLateness = 200ms;
constexpr Duration kMovePollPeriod = 10ms;
/// A response is due this long before its segment plays. The page gives up on it at 700 ms.
constexpr Duration kDeadlineMargin = 900ms;
/// The deadline of a player that is starting or frozen.
constexpr Duration kStartDeadline = 900ms;
/// A page starts 4.7 to 6.7 s behind the camera. Like a node, it waits briefly for more than the
/// least of these, because that delay is all the time that later segments have to cross the mesh.
constexpr Duration kTargetLiveDelay = 5700ms;
constexpr Duration kMaxStartWait = 1s;
/// Waiting viewers start, and need each later segment, at the same instant. So only a few of a
/// sudden crowd wait.
constexpr Duration kStartWaitInterval = 100ms;
constexpr unsigned kStartWaitBurstCount = 10;
/// Enhancement layers leave this much slack, for the viewers that arrive meanwhile.
constexpr Duration kReservedSlack = 1s;
/// Opus at 48 kbit/s, whose short responses take twice the airtime that their size suggests.
constexpr double kSoundByteRate = 12'000;
constexpr double kBytesPerKilobit = 125;

TimePoint compute_deadline(const PlayerRequest& request, TimePoint now) {
  // A stock player buffers at least one segment.
  const Duration buffered_time = request.buffered_time.value_or(
      kSegmentDuration + request.enhancement_timeout.value_or(kSegmentDuration));
  return now + (buffered_time == 0s ? std::max(kStartDeadline - request.stalled_time, 0us)
                                    : buffered_time - kDeadlineMargin);
}

}  // namespace

class ViewerScheduler::ScheduledRequest final : public Operation {
 public:
  ScheduledRequest(ViewerScheduler& owner, ViewerId viewer, PlayerRequest request,
                   PlayerConnection connection)
      : owner_(owner),
        viewer_(viewer),
        request_(std::move(request)),
        connection_(std::move(connection)),
        deadline_(compute_deadline(request_, owner.environment_.now())),
        ticket_(owner.limiter_.wait_for_turn(
            viewer, std::bind_front(&ScheduledRequest::admit_request, this))) {
    if (ticket_) return;
    owner.environment_.counters.increment("drop.gateway_client_quota");
    send_error({ErrorCode::quota_exceeded, "this client has too many unanswered segment requests"},
               2s);
  }

  ~ScheduledRequest() override { request_move(); }

 private:
  double get_min_byte_rate() const {
    const double base_rate = request_.stream->layer_kbps.at(0) * kBytesPerKilobit;
    return request_.is_sound_only ? std::min(kSoundByteRate, base_rate) : base_rate;
  }

  void admit_request(Duration lead) {
    const double capacity = owner_.estimate_byte_capacity();
    const Duration slack = owner_.responses_.compute_slack(capacity);
    const Admission admission =
        owner_.viewers_.admit_request({viewer_, get_min_byte_rate(), request_.is_sound_only,
                                       request_.buffered_time, request_.stalled_time},
                                      capacity, slack);
    if (owner_.viewers_.get_video_byte_rate() > kPauseLoad * capacity || slack < kPauseSlack)
      owner_.pause_enhancement_layers();
    if (admission.should_move) {
      moving_station_ = connection_.find_station();
      move_timer_.start_after(kMovePollPeriod);
    }
    if (admission.retry_after > 0s) {
      owner_.environment_.counters.increment("drop.gateway_over_capacity");
      return send_error(
          {ErrorCode::over_capacity, "this pole's radio has no room for another viewer"},
          admission.retry_after);
    }
    if (!admission.is_admitted)
      return send_error({ErrorCode::not_ready, "this phone is being moved to another pole"});

    deadline_ += lead;
    if (!request_.is_sound_only) limit_layers();
    fetch_ = owner_.playout_.fetch_segment(
        request_, std::bind_front(&ScheduledRequest::on_segment_fetched, this));
  }

  /// The move follows the response, which would otherwise be retransmitted to a phone that has
  /// left.
  void move_if_acknowledged() {
    if (connection_.get_outstanding_bytes() > 0) return move_timer_.start_after(kMovePollPeriod);
    request_move();
  }

  void request_move() {
    const std::optional<LinkAddress> station = std::exchange(moving_station_, std::nullopt);
    if (!station) return;
    owner_.environment_.counters.increment("gateway.move_requests");
    owner_.access_face_->get_device().request_station_move(*station, {});
  }

  void limit_layers() {
    // A player with an empty buffer asks for the base layer, but wants more of the next segment.
    const unsigned accepted_count =
        request_.enhancement_timeout == 0s ? kMaxLayerCount : request_.max_layer_count;
    const unsigned ceiling =
        owner_.transport_.admit_viewer(viewer_, request_.stream, accepted_count);
    if (accepted_count == kMaxLayerCount) owner_.layer_limit_ = ceiling;
    request_.prefetch_layer_count = ceiling;
    request_.max_layer_count = std::min(request_.max_layer_count, ceiling);
  }

  void on_segment_fetched(Result<Segment> segment) {
    if (!segment) return send_error(segment.error());
    segment_ = std::move(*segment);
    const TimePoint now = owner_.environment_.now();
    if (request_.buffered_time != 0s || !request_.stream->is_running_feed())
      return queue_response();
    const Duration live_delay =
        owner_.playout_.estimate_live_position(request_.stream, request_.segment) -
        request_.segment * kSegmentDuration;
    const TimePoint stalled_at = requested_at_ - request_.stalled_time;
    const Duration wait =
        std::max(std::min(kTargetLiveDelay - live_delay, stalled_at + kMaxStartWait - now), 0us);
    if (wait == 0s || !owner_.start_waits_.try_consume(now)) return queue_response();
    deadline_ += wait;
    start_timer_.start_after(wait);
  }

  void queue_response() {
    response_ = owner_.responses_.add_response(
        {deadline_, std::bind_front(&ScheduledRequest::send_segment, this),
         connection_.get_outstanding_bytes,
         static_cast<std::size_t>(get_min_byte_rate() * to_seconds(kSegmentDuration))});
  }

  void send_segment(AccessCategory category) {
    const double capacity = owner_.estimate_byte_capacity();
    const Duration slack = std::min(owner_.responses_.compute_slack(capacity) - kReservedSlack,
                                    deadline_ - owner_.environment_.now());
    const bool is_paused = owner_.access_face_->get_pause().get_end() > owner_.environment_.now();
    double spare_bytes = is_paused ? 0 : to_seconds(slack) * capacity;
    const std::size_t fitting_count = std::ranges::count_if(
        segment_.manifest->layers,
        [&](const Manifest::Layer& layer) { return (spare_bytes -= layer.payload_size) >= 0; });
    segment_.layers.resize(std::clamp<std::size_t>(fitting_count, 1, segment_.layers.size()));
    ticket_.reset();
    connection_.send_response({std::move(segment_), category});
  }

  void send_error(const Error& error, std::chrono::seconds retry_after = {}) {
    ticket_.reset();
    connection_.send_response({.segment = tl::unexpected(error), .retry_after = retry_after});
  }

  ViewerScheduler& owner_;
  ViewerId viewer_;
  PlayerRequest request_;
  PlayerConnection connection_;
  TimePoint requested_at_ = owner_.environment_.now();
  TimePoint deadline_;
  std::optional<LinkAddress> moving_station_;
  Timer move_timer_{owner_.environment_.scheduler, [this] { move_if_acknowledged(); }};
  OperationHandle ticket_;
  OperationHandle fetch_;
  Segment segment_;
  Timer start_timer_{owner_.environment_.scheduler, [this] { queue_response(); }};
  OperationHandle response_;
};

ViewerScheduler::ViewerScheduler(Environment& environment, PlayoutService& playout,
                                 SegmentTransport& transport, Face* access_face)
    : environment_(environment),
      playout_(playout),
      transport_(transport),
      access_face_(access_face),
      limiter_(environment.scheduler),
      viewers_(environment),
      start_waits_(kStartWaitInterval, kStartWaitBurstCount),
      responses_(environment.scheduler, /*category_count=*/2,
                 std::bind_front(&ViewerScheduler::record_delivery, this)) {}

OperationHandle ViewerScheduler::serve_request(const PlayerRequest& request,
                                               PlayerConnection connection) {
  const std::optional<ViewerId> viewer = connection.viewer;
  if (access_face_ != nullptr && viewer)
    return std::make_unique<ScheduledRequest>(*this, *viewer, request, std::move(connection));
  return playout_.fetch_segment(
      request, [send_response = std::move(connection.send_response)](Result<Segment> segment) {
        send_response({std::move(segment)});
      });
}

double ViewerScheduler::estimate_byte_capacity() const {
  if (access_face_ == nullptr) return 0;
  const double frame_seconds =
      kPriorAirtimeFactor * compute_unicast_seconds(access_face_->get_properties());
  const double prior_seconds = std::max(kMinSampleSeconds - delivery_seconds_, 0.0);
  return kVideoBytesPerFrame * (delivered_frame_count_ + prior_seconds / frame_seconds) /
         (delivery_seconds_ + prior_seconds);
}

void ViewerScheduler::pause_enhancement_layers() {
  const TimePoint now = environment_.now();
  access_face_->get_pause().record_lateness(kPauseLateness, now);
}

void ViewerScheduler::record_delivery(std::size_t byte_count,
                                      std::optional<Duration> backlog_time) {
  const double frame_count = static_cast<double>(byte_count) / kVideoBytesPerFrame;
  const double nominal_seconds =
      frame_count * compute_unicast_seconds(access_face_->get_properties());
  const double seconds =
      backlog_time ? to_seconds(*backlog_time) : kTcpAirtimeFactor * nominal_seconds;
  const TimePoint now = environment_.now();
  const double decay =
      std::exp(-to_seconds(now - std::exchange(delivered_at_, now)) / kGoodputMemorySeconds);
  delivered_frame_count_ = delivered_frame_count_ * decay + frame_count;
  delivery_seconds_ = delivery_seconds_ * decay + seconds;
  access_face_->get_estimator().record_tcp_delivery(frame_count, seconds);
}

Face* find_access_face(LinkLayer& link) {
  for (std::size_t index = 0; index < link.get_face_count(); ++index) {
    const LinkProperties& properties = link.get_properties(index);
    if (properties.is_access && !properties.is_point_to_point) return &link.get_face(index);
  }
  return nullptr;
}

}  // namespace ridgecast::gateway
