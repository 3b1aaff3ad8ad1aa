#include "media/transfer/delay_reporter.hpp"

#include <fmt/format.h>

namespace ridgecast::media {

FeedDelay compute_feed_delay(const SegmentTiming& timing, Duration now) {
  const std::array<FeedDelay, 4> stages{
      {{timing.source_delay, DelayCause::source},
       {timing.track_delay, DelayCause::track},
       {timing.encoded_time - timing.arrival_time, DelayCause::encoder},
       {now - timing.encoded_time, DelayCause::daemon}}};
  return {timing.source_delay + timing.track_delay + now - timing.arrival_time,
          std::ranges::max(stages, {}, &FeedDelay::duration).cause, timing.signal_loss};
}

std::optional<std::string> DelayReporter::record_delay(const FeedDelay& delay) {
  // The margin keeps a delay near the limit from alternating the two notices, and so does the count
  // for a source that arrives in bursts, whose last segment is on time.
  constexpr unsigned kMinOnTimeCount = 3;
  on_time_count_ = FeedDelay{delay.duration + 500ms}.is_late() ? 0 : on_time_count_ + 1;
  if (delay.is_late()) {
    if (reported_delay_ && reported_delay_->cause == delay.cause &&
        delay.duration < 2 * reported_delay_->duration) {
      return std::nullopt;
    }
    reported_delay_ = delay;
    return "warning: the feed is " + describe_late_feed(delay);
  }
  if (!reported_delay_ || on_time_count_ < kMinOnTimeCount) return std::nullopt;
  reported_delay_.reset();
  return fmt::format("The feed is on time again, {:.1f} s after capture",
                     to_seconds(delay.duration));
}

}  // namespace ridgecast::media
