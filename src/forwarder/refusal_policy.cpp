#include "forwarder/refusal_policy.hpp"

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {
namespace {

/// Returns the most layers that `store` has of the segments just before that of `entry`.
unsigned count_recent_layers(const ContentStore& store, const PendingEntry& entry) {
  unsigned layer_count = 0;
  for (SegmentNumber distance = 1; distance <= kTransportTuning.max_segments_in_flight;
       ++distance) {
    if (const CachedSegment* segment =
            store.find_segment({entry.get_key().stream, entry.segment_number - distance}))
      layer_count = std::max(layer_count, segment->get_complete_layer_count());
  }
  return layer_count;
}

class PoleRefusalPolicy final : public RefusalPolicy {
 public:
  PoleRefusalPolicy(const Scheduler& scheduler, const ContentStore& store,
                    NeighborFeedback& feedback)
      : scheduler_(scheduler), store_(store), feedback_(feedback) {}

  std::uint8_t count_established_layers(const PendingEntry& entry) const override {
    if (scheduler_.now() >= entry.state.ceiling_expiry) return 0;
    return std::min<unsigned>(std::max(count_recent_layers(store_, entry), 1U),
                              entry.state.ceiling);
  }

  bool on_refusal(const PendingEntry& entry, ErrorCode reason) override {
    if (!is_absence(reason))
      feedback_.avoid_neighbor(*entry.upstream.neighbor, kTransportTuning.failure_penalty);
    return false;
  }

 private:
  const Scheduler& scheduler_;
  const ContentStore& store_;
  NeighborFeedback& feedback_;
};

class PhoneRefusalPolicy final : public RefusalPolicy {
 public:
  PhoneRefusalPolicy(const Scheduler& scheduler, Random& random, const ContentStore& store,
                     NeighborFeedback& feedback)
      : scheduler_(scheduler), random_(random), store_(store), feedback_(feedback) {}

  std::uint8_t count_established_layers(const PendingEntry& entry) const override {
    // A phone also learns ceilings from notices about other segments, which admit no session.
    const unsigned layer_count =
        std::max(entry.recovery.has_status() ? 1U : 0U, count_recent_layers(store_, entry));
    const bool has_ceiling = scheduler_.now() < entry.state.ceiling_expiry;
    return std::min<unsigned>(layer_count, has_ceiling ? entry.state.ceiling : 1);
  }

  bool should_defer_request(const PendingEntry& entry) const override {
    return scheduler_.now() < next_admission_at_ && is_new_viewer(entry);
  }

  bool is_ceiling_lasting(const PendingEntry& entry) const override {
    // A phone that joins after a broadcast gets fewer layers than the stream's ceiling.
    const auto published_at = entry.state.estimate_publication_time(entry.segment_number);
    return !published_at || *published_at >= scheduler_.now();
  }

  void record_progress(const PendingEntry& entry) override {
    if (entry.upstream.playback_layer_count > 0)
      last_playback_ = {*entry.upstream.neighbor, entry.get_key().stream, scheduler_.now()};
  }

  bool on_refusal(const PendingEntry& entry, ErrorCode reason) override {
    // A pole that has accepted a viewer's first request passes on the refusal of a full backbone.
    const bool is_first_request = entry.upstream.playback_layer_count > 0 &&
                                  entry.segment == nullptr &&
                                  count_recent_layers(store_, entry) == 0;
    // Each refusal costs a full pole airtime.
    const bool is_final =
        reason == ErrorCode::congestion &&
        (is_first_request || is_new_viewer(entry) || entry.segment_number == kAnySegment);
    if (is_final)
      next_admission_at_ =
          scheduler_.now() + random_.draw_duration(kTransportTuning.admission_retry_delay,
                                                   2 * kTransportTuning.admission_retry_delay);
    if (reason == ErrorCode::no_route && !is_serving_other_playback(entry))
      feedback_.report_delivery_failure(*entry.upstream.neighbor, entry.get_key().stream);
    feedback_.avoid_neighbor(*entry.upstream.neighbor, kTransportTuning.failure_penalty);
    return is_final;
  }

 private:
  struct PlaybackReception {
    Neighbor sender;
    StreamId stream;
    TimePoint received_at;
  };

  /// Returns true if `entry` is for playback, and no pole has admitted this phone to the stream.
  bool is_new_viewer(const PendingEntry& entry) const {
    return entry.upstream.playback_layer_count > 0 && count_established_layers(entry) == 0;
  }

  /// Returns true if the neighbour of `entry` has just delivered other video for playback.
  bool is_serving_other_playback(const PendingEntry& entry) const {
    return last_playback_ && last_playback_->sender == entry.upstream.neighbor &&
           scheduler_.now() < last_playback_->received_at + 2 * kSegmentDuration &&
           (last_playback_->stream != entry.get_key().stream ||
            entry.upstream.playback_layer_count == 0);
  }

  const Scheduler& scheduler_;
  Random& random_;
  const ContentStore& store_;
  NeighborFeedback& feedback_;
  /// After a refusal, no request for a new viewer is sent until this time.
  TimePoint next_admission_at_;
  std::optional<PlaybackReception> last_playback_;
};

}  // namespace

std::unique_ptr<RefusalPolicy> create_pole_refusal_policy(const Scheduler& scheduler,
                                                          const ContentStore& store,
                                                          NeighborFeedback& feedback) {
  return std::make_unique<PoleRefusalPolicy>(scheduler, store, feedback);
}

std::unique_ptr<RefusalPolicy> create_phone_refusal_policy(const Scheduler& scheduler,
                                                           Random& random,
                                                           const ContentStore& store,
                                                           NeighborFeedback& feedback) {
  return std::make_unique<PhoneRefusalPolicy>(scheduler, random, store, feedback);
}

}  // namespace ridgecast
