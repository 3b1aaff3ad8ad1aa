#include "gateway/playout/viewer_table.hpp"

// journal/browser-admission.md has the measurements behind these constants.
namespace ridgecast::gateway {
namespace {

// Loads are the admitted base layers' share of the radio's goodput.
/// Above it, a new viewer is first sent to another pole, so that load flows to the emptier ones.
constexpr double kSteeringLoad = 0.6;
/// Above it, playing viewers are asked to move too. The rest is for the first segments of sessions.
constexpr double kStartLoad = 0.9;
/// Up to it, there is room for sound only and for viewers who arrive playing from another pole.
constexpr double kFullLoad = 1.03;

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
  const bool is_late = slack < -450ms;
  const bool is_tight = slack < 1s;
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
  const auto get_load = [&](double other_byte_rate) {
    return other_byte_rate > 0 ? (other_byte_rate + request.byte_rate) / byte_capacity : 0;
  };
  const double video_load = get_load(others.video_byte_rate);
  const bool is_new = viewer.state == State::refused;
  const bool is_starting = !request.is_sound_only && request.buffered_time.value_or(0s) == 0s;
  const double total_load = get_load(others.video_byte_rate + others.sound_byte_rate);
  bool is_excess = is_late && get_load(others.senior_byte_rate) > 1;
  if (is_new && is_starting)
    is_excess =
        get_load(others.video_byte_rate + 0.5 * others.moving_byte_rate) > (is_late ? kSteeringLoad
                                                                            : is_tight ? kStartLoad
                                                                                       : kFullLoad);
  if (is_new && !is_starting) is_excess = total_load > (is_late ? 1 : 1.25);
  if (is_excess) return reject_request(viewer, request, others);

  if (is_new) viewer.admitted_at = now;
  const bool can_move =
      request.buffered_time && !request.is_sound_only && now >= viewer.next_move_at;
  const bool should_move = can_move && (is_new ? is_starting && video_load > kSteeringLoad &&
                                                     request.stalled_time < kMaxMoveStalledTime
                                               : video_load > (is_tight ? 1.03 : 1.03) &&
                                                     request.buffered_time >= kMinMoveBufferedTime);
  if (should_move) viewer.next_move_at = now + kMoveInterval;
  viewer.state = should_move ? State::moving : State::admitted;
  viewer.expiry = should_move ? now + kMoveTimeout
                              : viewer.expiry + std::min(request.buffered_time.value_or(0s),
                                                         kMaxRequestLifetime);
  return {!should_move, should_move};
}

Admission ViewerTable::reject_request(Viewer& viewer, const ViewerRequest& request,
                                      const Totals& totals) {
  viewer.state = State::refused;
  const bool should_move = !request.is_sound_only && environment_.now() >= viewer.next_move_at;
  const bool is_first_move = should_move && viewer.next_move_at == TimePoint();
  if (should_move) viewer.next_move_at = environment_.now() + kMoveInterval;
  if (is_first_move && request.buffered_time) return {.should_move = true};
  const Duration max_delay = std::min<Duration>(
      2s + static_cast<int>(totals.refused_count) * kRetrySpacing, kMaxRetryDelay);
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
