// The part of SegmentPusher that decides when a page gets signed parts. See
// journal/signed-parts.md.
#include "gateway/playout/segment_pusher.hpp"

namespace ridgecast::gateway {
namespace {

/// A page gets whole segments only if they would reach its pole this long before they play.
constexpr Duration kMinWholeSegmentLead = 1300ms;

}  // namespace

bool SegmentPusher::can_use_parts() const {
  return link_.accepts_slices() && !subscription_.is_sound_only && subscription_.is_live &&
         stream_->is_running_feed();
}

unsigned SegmentPusher::get_max_part_count() const {
  return can_use_parts() ? context_.transport.get_live_path(stream_->id).part_count : 1;
}

void SegmentPusher::add_part_terms(PlayerRequest& request) const {
  request.first_quarter = cursor_.get_next_quarter();
  if (request.first_quarter > 0) {
    // A layer can be decoded only from its key picture on.
    request.max_layer_count =
        std::clamp(subscription_.received_layer_count, 1U, request.max_layer_count);
    request.is_continuation = sent_slice_.has_value();
  }
  if (!can_use_parts() || request.is_sound_only || !is_following_live()) return;
  // After parts are no longer offered, or at another pole, a page needs time to gain delay.
  const Duration min_whole_delay =
      kSegmentDuration + get_live_feed().path.transit_time + kMinWholeSegmentLead;
  request.needs_parts =
      request.target.part_count > 1 || (subscription_.has_played_parts && cursor_.has_started() &&
                                        compute_live_delay() < min_whole_delay);
}

}  // namespace ridgecast::gateway
