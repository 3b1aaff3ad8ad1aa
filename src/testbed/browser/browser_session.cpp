#include "testbed/browser/browser_session.hpp"

#include "baselines/baselines.hpp"
#include "runtime/failure.hpp"
#include "testbed/browser/page_policy.hpp"

namespace ridgecast::testbed {
namespace {

/// The part of the buffer that is never spent waiting for enhancement layers.
constexpr Duration kTransferReserve = 1200ms;
/// With this much left in the buffer, an unfinished request is repeated for the base layer alone.
constexpr Duration kFallbackBufferedTime = 700ms;
/// After a base-only segment, the pole is probably full and a repetition would only add to its
/// load.
constexpr Duration kLateFallbackBufferedTime = 150ms;
constexpr Duration kMinHeaderTimeout = 4s;
constexpr Duration kBodyPollPeriod = 1s;
constexpr Duration kBodyIdleTimeout = 1s;
constexpr Duration kRenderPollPeriod = 20ms;
constexpr Duration kQuietMargin = 2s;
/// Chromium freezes with this much still buffered.
constexpr Duration kFrozenBufferedTime = 40ms;
constexpr std::uint32_t kInitSegmentSize = 1200;
constexpr Duration kRetryDelay = 400ms;
/// A live player that gets no segment for this long looks for a new version, again and again.
constexpr Duration kLiveSilenceTimeout = 3500ms;
constexpr Duration kResolvePeriod = 2s;
constexpr Duration kMinLiveDelay = 4700ms;
constexpr Duration kMaxLiveDelay = 7900ms;

SegmentNumber choose_live_segment(Duration live_position) {
  return std::max(live_position - kMinLiveDelay, 0us) / kSegmentDuration;
}

}  // namespace

BrowserSession::BrowserSession(Browser& browser, ndn::Name name, BrowserObserver& observer)
    : browser_(browser),
      host_(browser.host),
      name_(std::move(name)),
      observer_(observer),
      resolve_timer_(host_.get_scheduler(), [this] { request_stream(); }),
      request_timer_(host_.get_scheduler(), [this] { request_segment(); }),
      timeout_timer_(host_.get_scheduler(), [this] { on_segment_timeout(); }) {
  request_stream();
}

BrowserSession::~BrowserSession() {
  browser_.media_connection.cancel_request();
  browser_.spare_connection.cancel_request();
}

void BrowserSession::request_stream() {
  if (!browser_.loader.has_rendered()) return resolve_timer_.start_after(kRenderPollPeriod);
  browser_.loader.set_watching(true);
  resolve_timer_.start_after(kMinHeaderTimeout);
  BrowserConnection& connection = stream_ ? browser_.spare_connection : browser_.media_connection;
  connection.start_request({Bytes(name_.get_value().begin(), name_.get_value().end())},
                           std::bind_front(&BrowserSession::on_stream_response, this));
}

void BrowserSession::on_stream_response(const HttpResponse& response) {
  resolve_timer_.start_after(response.error ? kRetryDelay : kResolvePeriod);
  if (response.error) return;
  TrustStore& trust = host_.node.get_trust_store();
  get_or_throw(trust.add_certificate(Buffer(join_slices(response.parts.at(0)))));
  const StreamPtr stream =
      get_or_throw(verify_stream(Buffer(join_slices(response.parts.at(1))), trust));
  if (stream->kind == StreamKind::clip) {
    resolve_timer_.cancel();
    browser_.store.save_response({stream->id, sharing::kRecordSegment}, response);
  }
  if (stream->is_running_feed() && response.live_edge == 0)
    return resolve_timer_.start_after(kRetryDelay);

  const SegmentNumber start =
      std::min(response.live_edge, choose_live_segment(response.live_position));
  if (!stream_ || stream->version > stream_->version) {
    stream_ = stream;
    has_init_segment_ = false;
    policy_ = is_cdn() ? create_rendition_policy(stream, browser_.rendition_kbps)
                       : create_page_policy(stream);
  } else if (stream->id != stream_->id || start <= next_segment_ ||
             !is_far_behind(response.live_position)) {
    return;
  }
  next_segment_ = start;
  live_origin_ = host_.now() - response.live_position;
  request_segment();
}

bool BrowserSession::is_far_behind(Duration live_position) const {
  return live_position + get_buffered_time() - next_segment_ * kSegmentDuration > kMaxLiveDelay;
}

void BrowserSession::request_init_segment() {
  timeout_timer_.cancel();
  request_timer_.start_after(kMinHeaderTimeout);
  browser_.media_connection.start_request(
      {.file_size = kInitSegmentSize}, [this](const HttpResponse& response) {
        has_init_segment_ = !response.error;
        request_timer_.start_after(has_init_segment_ ? 0s : kRetryDelay);
      });
}

void BrowserSession::request_segment() {
  if (const HttpResponse* stored = browser_.store.find_response({stream_->id, next_segment_})) {
    browser_.media_connection.cancel_request();
    timeout_timer_.cancel();
    return buffer_segment(*stored);
  }
  if (!has_init_segment_) return request_init_segment();
  const Duration buffered_time =
      std::max(get_buffered_time(), received_layer_count_ > 0 ? kFrozenBufferedTime : 0s);
  const Duration enhancement_timeout = std::max(buffered_time - kTransferReserve, 0us);
  requested_at_ = host_.now();
  requested_layer_count_ =
      enhancement_timeout == 0s ? 1 : policy_->choose_layer_count(kMaxLayerCount, buffered_time);
  request_timer_.cancel();
  timeout_timer_.start_after(requested_layer_count_ > 1
                                 ? buffered_time - (received_layer_count_ > 1
                                                        ? kFallbackBufferedTime
                                                        : kLateFallbackBufferedTime)
                                 : std::max<Duration>(buffered_time + 1s, kMinHeaderTimeout));
  browser_.media_connection.start_request(
      {{},
       {stream_->id, next_segment_},
       requested_layer_count_,
       enhancement_timeout,
       buffered_time,
       buffered_time > 0s ? 0s : host_.now() - buffer_end_},
      std::bind_front(&BrowserSession::on_segment_response, this), kBodyIdleTimeout);
}

void BrowserSession::on_segment_timeout() {
  if (requested_layer_count_ == 1 && browser_.media_connection.is_receiving() &&
      host_.now() < requested_at_ + kMaxRequestLifetime) {
    return timeout_timer_.start_after(kBodyPollPeriod);
  }
  report_fetch({ErrorCode::timeout});
  request_segment();
}

void BrowserSession::on_segment_response(const HttpResponse& response) {
  timeout_timer_.cancel();
  if (response.error == ErrorCode::over_capacity) return on_refusal(response.retry_after);
  if (response.error)
    return request_timer_.start_at(std::max(requested_at_ + kRetryDelay, host_.now()));
  report_fetch(response);
  received_layer_count_ = response.layer_count;
  live_origin_ = host_.now() - response.live_position;
  if (stream_->is_running_feed()) resolve_timer_.start_after(kLiveSilenceTimeout);
  if (is_far_behind(response.live_position)) {
    next_segment_ = std::max(next_segment_ + 1, choose_live_segment(response.live_position));
    return request_segment();
  }
  browser_.store.save_response({stream_->id, next_segment_}, response);
  if (!is_cdn()) browser_.copy_socket.start_offers();
  buffer_segment(response);
}

void BrowserSession::buffer_segment(const HttpResponse& response) {
  buffer_end_ = std::max(buffer_end_, host_.now()) + kSegmentDuration;
  observer_.on_segment_loaded(stream_, next_segment_++, response);
  if (next_segment_ == stream_->segment_count) return;
  request_timer_.start_at(std::max(host_.now(), buffer_end_ - policy_->get_request_lead()));
}

void BrowserSession::on_refusal(Duration retry_after) {
  observer_.on_viewer_refused();
  browser_.loader.suspend_until(host_.now() + retry_after + kQuietMargin);
  request_timer_.start_after(retry_after);
  if (!stream_->is_running_feed()) return;
  browser_.spare_connection.cancel_request();
  resolve_timer_.start_after(retry_after + kLiveSilenceTimeout);
  const Duration live_position = host_.now() + retry_after - live_origin_;
  if (retry_after > get_buffered_time())
    next_segment_ = std::max(next_segment_, choose_live_segment(live_position));
}

void BrowserSession::report_fetch(const HttpResponse& response) {
  FetchReport report;
  report.requested_layer_count = requested_layer_count_;
  report.received_layer_count = response.layer_count;
  for (const Slices& part : response.parts) report.received_bytes += count_bytes(part);
  report.has_timed_out = response.error.has_value();
  // The page times the body alone, because its gateway accounts for the rest of the path.
  // A `cdn` player times all but the wait for the segment's publication.
  report.elapsed = browser_.media_connection.get_transfer_time();
  if (is_cdn()) {
    report.elapsed = std::min(host_.now() - requested_at_,
                              response.error ? Duration::max() : response.age + report.elapsed);
  }
  policy_->record_fetch(report);
}

}  // namespace ridgecast::testbed
