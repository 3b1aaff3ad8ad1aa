#include "forwarder/poll_timing.hpp"

namespace ridgecast {
namespace {

class BackboneTiming final : public PollTiming {
 public:
  using PollTiming::PollTiming;

  TimePoint get_retry_time(const UpstreamRequest& upstream) const override {
    return environment_.now() + back_off(get_radio_timeout(upstream.is_urgent ? 50ms : 150ms), 1.15,
                                         upstream.unanswered_count - 1);
  }

  TimePoint get_poll_time(const PendingEntry& entry) const override {
    const bool is_slow_backoff = face_.has_radio_statistics() && !entry.upstream.is_urgent;
    const Duration timeout = back_off(get_radio_timeout(get_data_timeout(entry)),
                                      is_slow_backoff ? 1.5 : 1.25, entry.upstream.idle_poll_count);
    return defer_until_overdue(entry, environment_.now() + timeout);
  }

 private:
  /// Returns the timeout on a saturated channel. A layer that has begun to arrive and then stops
  /// has lost frames; one that has not begun is probably still queued upstream.
  Duration get_data_timeout(const PendingEntry& entry) const {
    const unsigned layer = entry.get_complete_layer_count();
    // On a slow link, eager polls only collide with the data that they ask for.
    if (layer == 0 && entry.upstream.is_urgent)
      return 100ms + from_seconds(500 * face_.get_frame_seconds(false));
    if (layer == 0) return entry.segment != nullptr ? 200ms : 350ms;
    if (entry.upstream.playback_layer_count == 0) return 1500ms;
    return entry.segment->get_top_layer() >= layer ? 300ms : 1200ms;
  }
};

}  // namespace

std::unique_ptr<PollTiming> create_backbone_timing(Face& face, Environment& environment) {
  if (face.get_properties().is_point_to_point) return create_wire_timing(face, environment);
  return std::make_unique<BackboneTiming>(face, environment);
}

}  // namespace ridgecast
