#include "media/codec/outage_timer.hpp"

#include "media/codec/input.hpp"

namespace ridgecast::media {
namespace {

constexpr Duration kDisconnectedTimeout = 1500ms;

}  // namespace

void OutageTimer::record_progress(std::int64_t frame_count, Duration now) {
  // The speed factor and the lower bound keep the drift of the source's clock from accumulating.
  const auto added_time =
      duration_cast<Duration>(get_frames_duration(frame_count - frame_count_) / kMaxSourceSpeed);
  end_time_ = frame_count_ == 0 ? now : std::max(end_time_ + added_time, now - kReadTimeout);
  frame_count_ = frame_count;
  progress_time_ = now;
}

std::int64_t OutageTimer::take_slate_frames(bool is_connected, Duration now) {
  const Duration stall_allowance = is_connected ? kReadTimeout : 0s;
  if (frame_count_ == 0 || now < progress_time_ + std::max(stall_allowance, kDisconnectedTimeout)) {
    return 0;
  }
  const auto count =
      std::max<std::int64_t>((now - stall_allowance - end_time_) / get_frames_duration(1), 0);
  frame_count_ += count;
  end_time_ += get_frames_duration(count);
  return count;
}

}  // namespace ridgecast::media
