#include "gateway/playout/viewer_table.hpp"

#include <cmath>
#include <utility>

#include "content/stream.hpp"

// journal/browser-admission.md has the measurements behind these constants.
namespace ridgecast::gateway {
namespace {

// Loads are the admitted base layers' share of the radio's goodput.
/// Above it, a new viewer is first sent to another pole, so that load flows to the emptier ones.
constexpr double kSteeringLoad = 0.7;
/// Playing viewers are moved too, before a crowd that walks in fills the pole: this many a second
/// for each unit of load above kSteeringLoad.
constexpr double kMoveRateGain = 50;
/// Above it, and while viewers arrive playing from other poles, one who has waited for
/// kRetryStalledTime stays refused. Admitting that viewer would only get another one refused.
constexpr double kRetryLoad = 0.8;
constexpr Duration kRetryStalledTime = 2s;
/// Above it, no session starts. The rest is for the first segments of sessions.
constexpr double kStartLoad = 0.95;
/// Above it, sound only is refused too, and playing viewers are asked to move.
constexpr double kFullLoad = 1.03;
/// Up to it, a viewer who arrives playing stays, because buffers absorb the excess for a while.
constexpr double kRoamingLoad = 1.25;
/// Once responses are this late, new viewers need a load below kLateStartLoad, and the newest
/// viewers beyond a load of 1 are refused.
constexpr double kLateStartLoad = 0.6;
constexpr Duration kMaxLateness = 300ms;
/// If more of the phones that were asked to move have stayed, requests no longer wait for a move.
constexpr double kMaxStayingRatio = 0.6;
constexpr double kMoveMemorySeconds = 20;

/// A move takes about 600 ms, which must fit in a viewer's buffer or in a good startup time.
constexpr Duration kMinMoveBufferedTime = 3s;
constexpr Duration kMaxMoveStalledTime = 350ms;
/// A phone that ignores a request to move, or has no other pole, is not asked again for this long.
constexpr Duration kMoveInterval = 30s;
/// A phone that has not left has repeated its request by then.
constexpr Duration kMoveTimeout = 800ms;
/// A player requests a segment every two seconds.
constexpr Duration kViewerTimeout = 3500ms;
constexpr Duration kEntryTimeout = 40s;
constexpr std::size_t kMaxEntryCount = 4096;
/// All refused viewers together retry about this often, which takes a few percent of the airtime.
constexpr Duration kRetrySpacing = 50ms;
constexpr Duration kMaxRetryDelay = 30s;

}  // namespace

Admission ViewerTable::admit_request(const ViewerRequest& request, double byte_capacity,
                                     Duration slack) {
  const TimePoint now = environment_.now();
  const Key key{request.viewer, request.is_sound_only};
  Viewer& viewer = viewers_[key];
  const Totals others = sum_viewers(&viewer);
  if (viewers_.size() > kMaxEntryCount) {
    viewers_.erase(key);
    return {.retry_after = std::chrono::ceil<std::chrono::seconds>(kMaxRetryDelay)};
  }
  viewer.expiry = now + kViewerTimeout;
  viewer.byte_rate = request.byte_rate;
  video_byte_rate_ = others.video_byte_rate;
  const auto get_load = [&](double other_byte_rate) {
    return other_byte_rate > 0 ? (other_byte_rate + request.byte_rate) / byte_capacity : 0;
  };
  const double video_load = get_load(others.video_byte_rate);
  const double staying_ratio = update_staying_ratio(viewer);
  const bool can_move = request.buffered_time && !request.is_sound_only &&
                        now >= viewer.moved_at + kMoveInterval && staying_ratio <= kMaxStayingRatio;
  const bool is_new = viewer.state == State::refused;
  const bool is_starting = !request.is_sound_only && request.buffered_time.value_or(0s) == 0s;
  const bool is_late = slack < -kMaxLateness;
  bool is_excess = is_late && get_load(others.senior_byte_rate) > 1;
  if (is_new && is_starting) {
    const bool must_yield =
        request.stalled_time > kRetryStalledTime && now < last_arrival_at_ + kViewerTimeout;
    const double max_load = must_yield ? kRetryLoad : kStartLoad;
    is_excess = get_load(others.video_byte_rate + staying_ratio * others.moving_byte_rate) >
                (is_late ? kLateStartLoad : max_load);
  } else if (is_new) {
    if (request.buffered_time >= kSegmentDuration && now >= viewer.moved_at + kMoveInterval)
      last_arrival_at_ = now;
    is_excess = get_load(others.video_byte_rate + others.sound_byte_rate) >
                (is_late || request.is_sound_only ? kFullLoad : kRoamingLoad);
  }
  if (is_excess) viewer.state = State::refused;
  const double move_load = std::min(
      kSteeringLoad + 1 / (kMoveRateGain * to_seconds(now - last_move_at_ + 1us)), kFullLoad);
  const bool is_move_useful =
      is_new
          ? is_starting && video_load > kSteeringLoad && request.stalled_time < kMaxMoveStalledTime
          : video_load > move_load && request.buffered_time >= kMinMoveBufferedTime;
  if (can_move && (is_excess || is_move_useful)) return move_viewer(viewer, is_excess);
  if (is_excess) return refuse_request(viewer, request, others.refused_count);

  if (is_new || viewer.admitted_at == TimePoint::max()) viewer.admitted_at = now;
  viewer.state = State::admitted;
  viewer.expiry += std::min(request.buffered_time.value_or(0s), kMaxRequestLifetime);
  return {.is_admitted = true};
}

double ViewerTable::update_staying_ratio(Viewer& viewer) {
  const TimePoint now = environment_.now();
  const double decay =
      std::exp(-to_seconds(now - std::exchange(counted_at_, now)) / kMoveMemorySeconds);
  move_count_ *= decay;
  stay_count_ *= decay;
  if (std::exchange(viewer.is_move_pending, false) && now < viewer.moved_at + kViewerTimeout)
    ++stay_count_;
  return stay_count_ / (move_count_ + 2);
}

Admission ViewerTable::move_viewer(Viewer& viewer, bool is_excess) {
  if (!is_excess) viewer.state = State::moving;
  viewer.is_move_pending = true;
  last_move_at_ = viewer.moved_at = environment_.now();
  viewer.expiry = viewer.moved_at + kMoveTimeout;
  ++move_count_;
  return {.should_move = true};
}

Admission ViewerTable::refuse_request(Viewer& viewer, const ViewerRequest& request,
                                      std::size_t refused_count) {
  const bool should_move =
      !request.is_sound_only && environment_.now() >= viewer.moved_at + kMoveInterval;
  if (should_move) viewer.moved_at = environment_.now();
  const Duration max_delay =
      std::min<Duration>(2s + static_cast<int>(refused_count) * kRetrySpacing, kMaxRetryDelay);
  return {.should_move = should_move,
          .retry_after = std::chrono::ceil<std::chrono::seconds>(
              environment_.random.draw_duration(max_delay / 2, max_delay))};
}

void ViewerTable::record_response(ViewerId id) {
  if (const auto found = viewers_.find({id, false}); found != viewers_.end())
    found->second.expiry = environment_.now() + kViewerTimeout;
}

std::size_t ViewerTable::count_viewers() { return sum_viewers(nullptr).admitted_count; }

ViewerTable::Totals ViewerTable::sum_viewers(const Viewer* excluded) {
  const TimePoint now = environment_.now();
  Totals totals;
  for (auto entry = viewers_.begin(); entry != viewers_.end();) {
    auto& [key, viewer] = *entry;
    if (now >= viewer.expiry) viewer.state = State::refused;
    if (&viewer != excluded && viewer.state == State::admitted) {
      ++totals.admitted_count;
      (key.second ? totals.sound_byte_rate : totals.video_byte_rate) += viewer.byte_rate;
      if (excluded != nullptr && viewer.admitted_at < excluded->admitted_at)
        totals.senior_byte_rate += viewer.byte_rate;
    }
    if (&viewer != excluded && viewer.state == State::moving)
      totals.moving_byte_rate += viewer.byte_rate;
    totals.refused_count += viewer.state == State::refused ? 1 : 0;
    const bool is_expired = &viewer != excluded && now >= viewer.expiry + kEntryTimeout;
    entry = is_expired ? viewers_.erase(entry) : std::next(entry);
  }
  return totals;
}

}  // namespace ridgecast::gateway
