#include "gateway/playout/segment_pusher.hpp"

#include <numeric>

#include "content/feed_delay.hpp"
#include "content/naming.hpp"
#include "gateway/playout/tuning.hpp"

#include <fmt/format.h>  // EXP
namespace ridgecast { extern thread_local std::string g_terms; }  // EXP
namespace ridgecast::gateway {

using player::ViewerState;

namespace {

/// An inventory queries every pole.
constexpr Duration kInventoryInterval = 15s;

}  // namespace

SegmentPusher::SegmentPusher(const PageContext& context, PageLink& link,
                             std::optional<cell::Client> client, Subscription subscription,
                             const player::PlayerStatus& status)
    : context_(context),
      link_(link),
      client_(std::move(client)),
      subscription_(std::move(subscription)),
      request_id_(status.request_id),
      delay_controller_(context.fixed_live_delay),
      is_interrupted_(status.state != ViewerState::starting),
      follower_(context.environment, context.directory, context.consumer, subscription_.name,
                parse_version(subscription_.name) && subscription_.has_played_live),
      transfer_(context.environment, context.cell, client_),
      timer_(context.environment.scheduler, [this] { advance(); }) {
  if (status.next_segment != player::kDefaultSegment)
    cursor_.move_to(status.next_segment, status.next_quarter);
  if (status.buffered_time > 0) cursor_.mark_started();
  update_status(status);
}

void SegmentPusher::update_status(const player::PlayerStatus& status) {
  state_ = status.state;
  reported_at_ = now();
  has_stalled_ |= state_ == ViewerState::stalled;
  is_interrupted_ |= has_stalled_;
  cursor_.set_pause_time(state_ == ViewerState::paused ? std::optional(now()) : std::nullopt);
  timer_.start_after(0s);
  // Segments are on their way that the page has not seen, and perhaps a jump.
  if (cursor_.has_started() &&
      (std::cmp_not_equal(status.next_segment, cursor_.get_next_segment()) ||
       std::cmp_not_equal(status.next_quarter, cursor_.get_next_quarter()))) {
    if (state_ == ViewerState::paused) cursor_.set_buffer_end(now() + get_buffered_time());
    return;
  }
  cursor_.set_buffer_end(now() + from_milliseconds(status.buffered_time > 0 ? status.buffered_time
                                                                            : -status.waited_time));
}

void SegmentPusher::update_subscription(const Subscription& subscription) {
  subscription_.is_live = subscription.is_live;
  subscription_.max_layer_count = subscription.max_layer_count;
  subscription_.copies = subscription.copies;
  if (!std::exchange(subscription_.accepts_sound_only, subscription.accepts_sound_only))
    retry_at_ = now();
}

bool SegmentPusher::is_inactive() const {
  return is_finished_ || is_refused() || (state_ == ViewerState::paused && !request_);
}

std::uint32_t SegmentPusher::get_video_kbps() const {
  if (!stream_ || subscription_.is_sound_only) return 0;
  const std::span<const std::uint32_t> rates = stream_->layer_kbps;
  const auto received_rates =
      rates.first(std::min<std::size_t>(subscription_.received_layer_count, rates.size()));
  return std::reduce(received_rates.begin(), received_rates.end());
}

void SegmentPusher::advance() {
  if (is_finished_) return;
  timer_.start_after(kTuning.retry_period);
  if (transfer_.is_running() && !poll_acknowledgement()) return;
  if (is_request_answered_) request_.reset();
  is_request_answered_ = false;
  if (client_ && context_.cell->has_departed(*client_)) return link_.abort_connection();
  if (lookup_) return;
  if (now() < retry_at_) return timer_.start_at(retry_at_);
  if (!stream_) return resolve_stream();
  check_superseded_end();
  if (check_version()) return;
  if (request_) return check_fallback();
  fallback_.reset();
  if (!cursor_.has_position() || (stream_->is_running_feed() && !live_origin_))
    return find_live_edge();
  if (end_segment_ && cursor_.get_next_segment() >= *end_segment_) {
    const FeedEndState end_state = context_.inventory_service.poll_feed_end(*stream_);
    if (end_state == FeedEndState::unknown) send_error(ErrorCode::not_ready);
    if (end_state != FeedEndState::confirmed) return;
    is_finished_ = true;
    return link_.send_text(encode_pole_message(
        EndMessage{request_id_, *end_segment_, stream_->versioned_name,
                   stream_->is_length_estimated || stream_->is_running_feed()}));
  }
  if (const Duration excess = get_buffered_time() - kTuning.max_buffered_time; excess > 0s)
    return timer_.start_after(state_ == ViewerState::paused ? kTuning.max_buffered_time : excess);
  if (is_awaiting_successor_ && should_await_successor())
    return timer_.start_after(cell::kTuning.socket_poll_period);
  if (!try_offer_copy() && !try_skip_overdue_segment()) request_segment();
}

bool SegmentPusher::check_version() {
  const bool is_due = is_segment_withdrawn_ || follower_.is_lookup_due();
  // A phone's own node may learn of a new version or revision only by asking.
  const bool is_stalled =
      stream_->is_running_feed() && request_ && get_buffered_time() == 0s && !is_refused();
  if (is_due || is_stalled) resolve_stream(/*should_advance=*/is_due);
  return is_due || is_stalled;
}

void SegmentPusher::check_superseded_end() {
  // A camera that lost power has signed no end. Its live edge comes from any one custodian, which
  // may hold only early segments, so it is a lower bound of the end. A timeout above
  // `max_buffered_time` would freeze the page at the true end.
  if (!is_superseded_ || subscription_.is_live || end_segment_ || !requested_at_ ||
      cursor_.get_next_segment() <= live_edge_ ||
      now() < std::max(*requested_at_ + kTuning.max_buffered_time, next_inventory_at_))
    return;
  next_inventory_at_ = now() + kInventoryInterval;
  inventory_ = context_.inventory_service.take_inventory(
      *stream_, std::bind_front(&SegmentPusher::on_inventory, this));
}

void SegmentPusher::on_inventory(const Result<Inventory>& inventory) {
  if (!inventory || inventory->has_origin || !is_superseded_ || end_segment_ ||
      !cursor_.has_position())
    return;
  // Unreachable poles may store more, so the end is unknown. The page may prefer the newer version.
  if (!inventory->is_complete() || inventory->get_segment_count() > cursor_.get_next_segment()) {
    if (inventory->get_layer_count(cursor_.get_next_segment()) == 0 &&
        is_newest_version_reachable())
      send_error(ErrorCode::not_ready);
    return;
  }
  // A page can seek beyond the end, so only a segment that it has received extends the feed.
  end_segment_ = cursor_.has_started() ? cursor_.get_next_segment()
                                       : std::max(inventory->get_segment_count(), live_edge_ + 1);
  if (!transfer_.is_running()) request_.reset();
  timer_.start_after(0s);
}

bool SegmentPusher::is_newest_version_reachable() const {
  const std::uint64_t version =
      context_.directory.find_head(stream_->name).value_or(HeadVersion{}).version;
  const Result<StreamPtr> newest =
      context_.directory.find_stream(compute_stream_id(stream_->name, version));
  return newest && context_.is_reachable((*newest)->origin);
}

void SegmentPusher::resolve_stream(bool should_advance) {
  // A page that opens its stored copies asks for a segment, but has no record from a pole yet.
  const bool is_opened_from_store = !subscription_.revision && !subscription_.has_played_live &&
                                    !subscription_.copies.layer_counts.empty();
  lookup_ = follower_.resolve_stream(
      subscription_.is_live,
      [this, should_advance](const Result<StreamPtr>& stream) {
        on_stream_resolved(stream);
        if (!is_finished_ && std::exchange(is_segment_withdrawn_, false)) resume_after_refusal();
        if (should_advance) timer_.start_after(0s);
        lookup_.reset();
      },
      /*is_stalled=*/!stream_ && (!cursor_.has_position() || is_opened_from_store));
}

void SegmentPusher::on_stream_resolved(const Result<StreamPtr>& result) {
  if (!result) {
    if (!stream_ || result.error().code == ErrorCode::withdrawn)
      report_error(
          context_.directory.qualify_lookup_error(subscription_.name, result.error()).code);
    return;
  }
  const StreamPtr& stream = *result;
  if (stream->kind == StreamKind::prefix) return report_error(ErrorCode::invalid_input);
  if (std::exchange(is_superseded_, follower_.is_superseded()) != is_superseded_ &&
      is_superseded_ && !subscription_.is_live && stream->is_running_feed()) {
    requested_at_.reset();
    live_origin_.reset();
    if (!transfer_.is_running()) request_.reset();
  }
  const std::optional<std::uint64_t> known_version =
      stream_ ? stream_->version : parse_version(subscription_.name);
  const bool is_new_version = known_version && known_version != stream->version;
  if (stream_ && !is_new_version && !is_revision_of(*stream, *stream_)) return;
  timer_.start_after(0s);
  if (is_new_version) {
    start_new_version();
  } else if (stream_ ? stream->segment_count != stream_->segment_count : !known_version) {
    end_segment_.reset();
    subscription_.revision.reset();
  }
  if (!transfer_.is_running() &&
      (!cursor_.has_position() || !stream->can_have_segment(cursor_.get_next_segment())))
    request_.reset();
  stream_ = stream;
  if (stream->is_running_feed()) return;
  end_segment_ = stream->segment_count;
  if (!cursor_.has_position())
    cursor_.move_to(std::max(context_.directory.get_playback_start(*stream),
                             cursor_.get_resume_segment(stream->id)));
}

void SegmentPusher::start_new_version() {
  cursor_.jump_to(std::nullopt);
  live_origin_.reset();
  subscription_.revision.reset();
  end_segment_.reset();
  live_edge_ = 0;
  is_segment_withdrawn_ = false;
}

void SegmentPusher::resume_after_refusal() {
  if (!cursor_.has_position() || !stream_->can_have_segment(cursor_.get_next_segment())) return;
  const Result<SegmentNumber> next =
      find_resume_segment(context_.directory, *stream_, cursor_.get_next_segment());
  if (!next) return report_error(next.error().code);
  if (*next == cursor_.get_next_segment()) {
    retry_at_ = now() + kTuning.retry_period;
    return;
  }
  cursor_.jump_to(*next);
}

Result<> SegmentPusher::announce_stream(bool is_sound_only) {
  // Only a feed's length changes within a revision. A page may know the end of a replaced feed
  // from an earlier request.
  const bool is_length_current = subscription_.segment_count == stream_->segment_count ||
                                 stream_->kind != StreamKind::live ||
                                 (is_superseded_ && stream_->is_running_feed());
  if (subscription_.revision == stream_->revision && is_length_current &&
      subscription_.is_sound_only == is_sound_only)
    return {};
  subscription_.revision = stream_->revision;
  subscription_.segment_count = stream_->segment_count;
  subscription_.is_sound_only = is_sound_only;
  link_.send_text(encode_pole_message(StreamMessage{
      request_id_, stream_, context_.directory.get_playback_start(*stream_),
      stream_->segment_count.value_or(live_edge_ + 1), get_live_position(), is_sound_only}));
  return link_.send_init_segment(stream_, is_sound_only);
}

bool SegmentPusher::try_offer_copy() {
  const SegmentKey key{stream_->id, cursor_.get_next_segment()};
  const unsigned layer_count = subscription_.copies.get_layer_count(key);
  const unsigned expected_count =
      std::min(subscription_.max_layer_count, context_.players.estimate_layer_count(stream_));
  if (layer_count == 0 || subscription_.is_sound_only || subscription_.prefers_sound_only ||
      cursor_.get_next_quarter() > 0 || context_.directory.is_segment_expired(key) ||
      (layer_count < expected_count && cursor_.has_started() && !is_refused()) ||
      !announce_stream(/*is_sound_only=*/false))
    return false;
  SegmentMessage header = create_header();
  header.layer_count = layer_count;
  link_.send_text(encode_pole_message(header));
  record_sent_segment(header);
  timer_.start_after(0s);
  return true;
}

void SegmentPusher::request_segment() {
  const bool is_sound_only =
      std::exchange(should_request_sound_, false) || subscription_.prefers_sound_only;
  // Sound alone comes in whole segments.
  if (is_sound_only && cursor_.get_next_quarter() > 0) cursor_.jump_to(cursor_.get_next_segment());
  is_request_overdue_ = is_next_segment_overdue();
  update_target();
  PlayerRequest request{
      .stream = stream_,
      .segment = cursor_.get_next_segment(),
      .max_layer_count = subscription_.max_layer_count,
      .buffered_time = cursor_.get_time_until_due(now()),
      .stalled_time = cursor_.get_stalled_time(now()),
      .is_playing = cursor_.has_started() || state_ != ViewerState::starting,
      .received_layer_count = std::max(subscription_.received_layer_count, excused_layer_count_),
      .link_kbps = transfer_.get_link_rate().estimate_usable_kbps(),
      .is_first_attempt = cursor_.get_stalled_time(now()) < kTuning.retry_period,
      .is_sound_only = is_sound_only,
      .accepts_thinned = subscription_.accepts_thinned,
      .is_overdue = is_request_overdue_,
      .target = get_target()};
  add_part_terms(request);
  if (!requested_at_) requested_at_ = now();
  request_ = context_.players.serve_request(
      request, {client_,
                [this, is_sound_only](const PlayerResponse& response) {
                  on_response(response, is_sound_only);
                },
                [this] { return transfer_.is_running() ? link_.get_outstanding_bytes() : 0; },
                [this] { return link_.is_receiver_stalled(); }, link_.get_address_hash()});
  check_fallback();
}

void SegmentPusher::on_response(const PlayerResponse& response, bool is_sound_only) {
  is_request_answered_ = true;
  fallback_.reset();
  timer_.start_after(0s);
  if (!response.segment) return on_request_failed(response.segment.error().code, is_sound_only);
  const SegmentNumber number = cursor_.get_next_segment();
  if (response.slice.is_last()) live_edge_ = std::max(live_edge_, number);
  if (response.published_at && stream_->is_running_feed())
    live_origin_ = LiveFeed::compute_origin(number, *response.published_at);
  if (cursor_.has_started() && !cursor_.is_jump() && is_sound_only != subscription_.is_sound_only) {
    // The page discards its buffer for the other media type, so it needs those segments again.
    cursor_.jump_to(number -
                    std::min<SegmentNumber>(get_buffered_time() / kSegmentDuration, number));
    should_request_sound_ = is_sound_only;
    return;
  }
  update_target();
  is_awaiting_successor_ = should_await_successor();
  if (is_awaiting_successor_) return;
  if (is_following_live()) {
    // A page that resumed at the live edge would freeze again whenever a segment took longer.
    const Duration min_delay =
        has_skipped_ && state_ == ViewerState::stalled
            ? get_target().min_delay
            : get_target().get_part_duration() + get_target().get_deadline_margin();
    if (const Duration hold_time = min_delay - compute_live_delay();
        hold_time > cell::kTuning.window_time && get_buffered_time() == 0s &&
        (cursor_.has_started() || (has_skipped_ && state_ == ViewerState::stalled))) {
      retry_at_ = now() + hold_time;
      return;
    }
    // The transfer adds to the delay as far as the page's buffer does not cover it.
    const Duration transfer_time = 2 * cell::kTuning.window_time;
    const Duration margin = std::max(transfer_time - cursor_.get_time_until_due(now()), 0us);
    if (const Duration delay = compute_live_delay(); delay + margin > compute_max_live_delay()) {
      if (cursor_.try_count_skip()) return schedule_skip();
      if (cursor_.is_jump() && !is_request_overdue_) cursor_.accept_delay(delay);
    }
  }
  if (const Duration wait_time = compute_start_wait(); wait_time > 0s) {
    retry_at_ = now() + std::min(wait_time, cell::kTuning.window_time);
    return;
  }
  const Result<SegmentMessage> header = announce_stream(is_sound_only).and_then([&] {
    return link_.send_segment(create_header(response.slice), response, is_sound_only);
  });
  if (!header) return report_error(header.error().code);
  record_sent_segment(*header, response.parts);
  const double base_share = header->layer_count > 1 && get_video_kbps() > 0
                                ? 1.0 * stream_->layer_kbps.front() / get_video_kbps()
                                : 1;
  transfer_.start_transfer(header->size, base_share, link_.get_outstanding_bytes());
}

void SegmentPusher::on_request_failed(ErrorCode code, bool is_sound_only) {
  if (code == ErrorCode::over_capacity) requested_at_.reset();
  // While a page has something to play, a full radio only postpones its next segment.
  if (code == ErrorCode::over_capacity && get_buffered_time() > 0s &&
      !subscription_.accepts_sound_only)
    code = ErrorCode::not_ready;
  if (code == ErrorCode::over_capacity && subscription_.accepts_sound_only && !is_sound_only) {
    should_request_sound_ = true;
    return;
  }
  if (code == ErrorCode::withdrawn) {
    is_segment_withdrawn_ = true;
    return;
  }
  report_error(code);
  // The feed moves on meanwhile.
  if (is_stalled_beyond_max_delay()) {
    cursor_.set_skipping(true);
    live_origin_.reset();
  }
}

Duration SegmentPusher::get_live_position() const {
  if (!live_origin_ || !stream_->is_running_feed()) return {};
  return now() - *live_origin_;
}

SegmentMessage SegmentPusher::create_header(SegmentSlice slice) const {
  // A page that has reconnected with an empty buffer keeps its old position until it gets a jump.
  // A later slice has no key picture, so it must follow what the page's decoder has.
  const bool is_jump =
      cursor_.is_jump() ||
      (!cursor_.has_started() && state_ != ViewerState::starting && slice.first_quarter == 0);
  SegmentMessage header{
      .request_id = request_id_, .number = cursor_.get_next_segment(), .is_jump = is_jump};
  header.live_position = get_live_position();
  if (is_following_live()) {
    header.hold_time = cursor_.compute_hold_time(get_live_feed(), now());
    header.playback = plan_playback();
    header.is_radio_idle = is_radio_idle();
    header.is_feed_late = FeedDelay{get_live_feed().path.source_delay}.is_late();
    // On a backlogged radio, a discarded segment's replacement would make other pages late.
    if (estimate_queue_time() < get_target().get_deadline_margin())
      header.max_delay = compute_max_live_delay() - kTuning.max_origin_error;
  } else if (!cursor_.has_started() && stream_->can_have_segment(cursor_.get_next_segment() + 1) &&
             !is_successor_cached()) {
    // The mesh may be slow to bring the second segment, whose header ends the wait.
    header.hold_time = from_milliseconds(player::kMaxStartTime);
  }
  header.playback.slice = slice;
  // A part is no longer than the least play time of a first segment.
  if (!slice.is_whole()) header.playback.start_offset = 0s;
  return header;
}

void SegmentPusher::record_sent_segment(const SegmentMessage& header,
                                        std::span<const ReceivedPart> parts) {
  if (!g_terms.empty() && is_following_live()) fmt::print(stderr, "T {:.2f} {} {} {} {} {} {} {:.2f} {:.2f} {:.2f} {} {} {} {} {} {}\n", to_seconds(now() - TimePoint{}), fmt::ptr(&context_), client_ ? static_cast<std::uint64_t>(client_->id) : 0, static_cast<std::uint64_t>(stream_->id) % 9973, header.number, static_cast<int>(state_), sent_slice_ ? 0 : 1, to_seconds(cursor_.get_buffer_end() - now()), to_seconds(compute_live_delay() - header.playback.start_offset), to_seconds(now() - get_live_feed().get_capture_time(header.number + 1)), header.layer_count, subscription_.received_layer_count, context_.transport.get_cached_layer_count({stream_->id, header.number}), context_.transport.get_layer_ceiling(*stream_), fallback_ ? 1 : 0, g_terms);  // EXP
  const SegmentSlice slice = header.playback.slice;
  check_late_layers(
      header.layer_count,
      slice.is_whole() || parts.empty()
          ? context_.players.find_base_layer({stream_->id, header.number}).has_value()
          : !parts[slice.first_quarter * parts.size() / SegmentSlice::kQuarterCount].is_final);
  if (!cursor_.has_started()) {
    if (is_following_live()) cursor_.retain_delay(get_live_feed().path, compute_live_delay());
    cursor_.hold_playback(header.hold_time, from_milliseconds(player::kMaxStartTime), now());
  }
  cursor_.record_delivery(stream_->id, now(), header.playback);
  sent_slice_ = header.playback.slice;
  subscription_.has_played_parts |= !sent_slice_->is_whole();
  has_skipped_ = false;
  requested_at_.reset();
  subscription_.received_layer_count = header.layer_count;
  sent_at_ = now();
  if (is_following_live())
    highest_delay_ =
        std::max(highest_delay_, compute_live_delay() + get_live_feed().path.source_delay);
  error_.reset();
}

bool SegmentPusher::poll_acknowledgement() {
  const TimePoint stale_at =
      is_following_live()
          ? get_live_feed().get_capture_time(cursor_.get_next_segment() -
                                             (cursor_.get_next_quarter() == 0 ? 1 : 0)) +
                sent_slice_.value_or(SegmentSlice{}).get_start_time() + compute_max_live_delay()
          : TimePoint::max();
  const cell::TransferOutcome outcome = transfer_.poll_transfer(
      {.outstanding_bytes = link_.get_outstanding_bytes(),
       .is_progress_visible = link_.is_progress_visible(),
       .heard_at = reported_at_,
       .buffered_time = get_buffered_time(),
       .is_paused = state_ == ViewerState::paused,
       .stale_at = stale_at,
       .target = get_target(),
       .transfer_duration = sent_slice_.value_or(SegmentSlice{}).get_duration()});
  if (outcome == cell::TransferOutcome::cancelled) link_.abort_connection();
  if (outcome == cell::TransferOutcome::running) timer_.start_after(transfer_.get_poll_delay());
  if (outcome != cell::TransferOutcome::complete) return false;
  delay_controller_.record_transfer(now() - sent_at_, now());
  return true;
}

void SegmentPusher::report_error(ErrorCode code) {
  retry_at_ = now() + kTuning.retry_period;
  is_finished_ = code == ErrorCode::withdrawn || code == ErrorCode::invalid_input;
  // A pole that is catching up will have an answer soon.
  const bool is_name_unknown = code == ErrorCode::not_found ||
                               (code == ErrorCode::not_ready && context_.directory.is_ready());
  // A refusal that a retry overcomes within the usual time of a start is of no concern to the page.
  const bool is_congested =
      code == ErrorCode::congestion && state_ != ViewerState::paused &&
      cursor_.get_stalled_time(now()) >= from_milliseconds(player::kMaxStartTime);
  const bool is_reported = is_finished_ || code == ErrorCode::over_capacity || is_congested ||
                           (is_name_unknown && !stream_);
  if (is_reported) send_error(code);
}

void SegmentPusher::send_error(ErrorCode code) {
  if (std::exchange(error_, code) == code) return;
  sent_at_ = now();
  link_.send_text(encode_pole_message(
      ErrorMessage{request_id_, code, stream_ ? stream_->versioned_name : subscription_.name}));
}

bool SegmentPusher::is_successor_cached() const {
  return context_.transport.get_cached_layer_count(
             get_cache_key(*stream_, cursor_.get_next_segment() + 1)) > 0;
}

}  // namespace ridgecast::gateway
