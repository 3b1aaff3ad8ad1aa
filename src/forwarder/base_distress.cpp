#include "forwarder/base_distress.hpp"

// journal/base-distress.md has the measurements behind these constants.

namespace ridgecast {
namespace {

constexpr std::size_t kAccessScope = 0;
/// On the backbone, a viewer counts once for each hop nearby.
constexpr double kBackboneCrowdSize = 150;
constexpr double kAccessCrowdSize = 50;
/// In a larger mesh paths are long, and a flow that is paused has little time to catch up.
constexpr unsigned kLargeMeshNodeCount = 30;
constexpr unsigned kMinDenseMeshDegree = 8;
constexpr unsigned kDenseHopCount = 2;
constexpr Duration kAlertTimeUnit = 10ms;
/// The interval between the copies of an alert grows by half each time.
constexpr Duration kFirstAlertInterval = 30ms;
constexpr Duration kMaxAlertInterval = 200ms;
/// Each alert can destroy a hidden sender's frame, so on a slow link copies are further apart.
constexpr double kMinFrameCountPerAlert = 100;
/// A pole does not know which neighbours use its access channel, but those find it busy too.
constexpr double kSharedBusyRatio = 0.5;
/// One pole's own traffic leaves more idle time than this ratio does.
constexpr double kContendedBusyRatio = 0.9;

/// Returns true if another pole may be delaying the base layers of access `face`. Its batches of
/// held broadcasts do so at a lower load than its unicasts.
bool is_access_contended(Face& face) {
  return face.get_monitor().get_busy_ratio() >
         (face.are_broadcasts_held() ? kSharedBusyRatio : kContendedBusyRatio);
}

}  // namespace

BaseDistress::BaseDistress(ForwarderContext& context)
    : context_(context),
      face_expiries_(context.link.get_face_count()),
      viewer_counts_(context.link.get_face_count()),
      alert_timer_(context.environment.scheduler, [this] { broadcast_alert(); }),
      resume_timer_(context.environment.scheduler, [this] { resume_faces(); }) {
  if (context.options.use_admission)
    context.router.set_alert_handler(std::bind_front(&BaseDistress::on_alert, this));
}

void BaseDistress::pause_enhancements(Face& face, Duration duration, unsigned max_hop_count) {
  if (!context_.options.use_admission) return;
  const TimePoint expiry = context_.now() + std::min(duration, kMaxPause);
  extend_pause(face.get_id(), expiry);
  if (context_.is_phone()) return;
  if (face.get_properties().is_backbone_radio()) {
    const unsigned hop_count =
        std::min(max_hop_count, is_mesh_dense() ? kDenseHopCount : kMaxHopCount);
    for (std::size_t scope = 1; scope <= hop_count; ++scope) extend_alert(scope, expiry);
  } else if (is_access_contended(face)) {
    extend_alert(kAccessScope, expiry);
  }
}

bool BaseDistress::is_pause_costly(const Face& face) const {
  const double crowd_size =
      face.get_properties().is_backbone ? kBackboneCrowdSize : kAccessCrowdSize;
  return viewer_counts_[face.get_id()] > crowd_size ||
         context_.router.get_destination_count() > kLargeMeshNodeCount;
}

bool BaseDistress::is_mesh_dense() const {
  return context_.router.list_neighbors().size() >= kMinDenseMeshDegree;
}

void BaseDistress::on_alert(Neighbor sender, ByteSpan alert) {
  if (alert.size() != kScopeCount)
    return context_.environment.counters.increment("drop.malformed_alert");
  const auto get_expiry = [&](std::size_t scope) {
    return context_.now() + alert[scope] * kAlertTimeUnit;
  };
  for (std::size_t face = 0; face < face_expiries_.size(); ++face) {
    if (face == sender.face) {
      extend_pause(face, get_expiry(1));
    } else if (context_.link.get_face(face).get_monitor().get_busy_ratio() > kSharedBusyRatio) {
      extend_pause(face, get_expiry(kAccessScope));
    }
  }
  for (std::size_t scope = 2; scope < kScopeCount; ++scope)
    extend_alert(scope - 1, get_expiry(scope));
}

void BaseDistress::extend_pause(FaceId face, TimePoint expiry) {
  if (expiry <= std::max(face_expiries_[face], context_.now())) return;
  if (std::exchange(face_expiries_[face], expiry) <= context_.now())
    context_.environment.counters.increment("forwarder.enhancement_pauses");
  resume_timer_.start_no_later_than(expiry);
}

void BaseDistress::extend_alert(std::size_t scope, TimePoint expiry) {
  const TimePoint now = context_.now();
  if (expiry <= std::max(scope_expiries_[scope], now)) return;
  if (std::exchange(scope_expiries_[scope], expiry) > now) return;
  alert_interval_ = kFirstAlertInterval;
  alert_timer_.start_no_later_than(
      now + context_.environment.random.draw_duration(0s, kFirstAlertInterval / 2));
}

void BaseDistress::broadcast_alert() {
  const TimePoint now = context_.now();
  if (std::ranges::max(scope_expiries_) <= now) return;
  Bytes alert;
  for (const TimePoint expiry : scope_expiries_)
    alert.push_back((std::max(expiry, now) - now) / kAlertTimeUnit);
  Duration interval = alert_interval_;
  for (std::size_t face = 0; face < face_expiries_.size(); ++face) {
    if (!context_.link.get_properties(face).is_backbone_radio()) continue;
    context_.router.broadcast_alert(face, alert);
    const double frame_seconds = context_.link.get_face(face).get_frame_seconds(false);
    interval = std::max(interval, from_seconds(kMinFrameCountPerAlert * frame_seconds));
  }
  alert_timer_.start_after(
      context_.environment.random.draw_duration(interval / 2, interval * 3 / 2));
  alert_interval_ = std::min(alert_interval_ * 3 / 2, kMaxAlertInterval);
}

void BaseDistress::resume_faces() {
  for (std::size_t face = 0; face < face_expiries_.size(); ++face) {
    if (face_expiries_[face] > context_.now()) {
      resume_timer_.start_no_later_than(face_expiries_[face]);
    } else {
      context_.link.get_face(face).schedule_poll();
    }
  }
}

}  // namespace ridgecast
