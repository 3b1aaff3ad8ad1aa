#pragma once

#include <map>

#include "base/environment.hpp"
#include "base/token_bucket.hpp"

namespace ridgecast::gateway {

struct ViewerRequest {
  ViewerId viewer{};
  /// Bytes a second of the base layer, or of the sound alone.
  double byte_rate = 0;
  bool is_sound_only = false;
  /// Absent for a stock player, which reports no buffer and may not repeat a failed request.
  std::optional<Duration> buffered_time;
  Duration stalled_time{};
};

struct Admission {
  bool is_admitted = false;
  /// Ask the phone to move to another pole.
  bool should_move = false;
  /// Zero if the request is admitted, or is to be repeated at once at the next pole.
  std::chrono::seconds retry_after{};
};

/// Decides which of a pole's browsers play, so that their base layers fit its access radio. Near
/// the limit it moves viewers to other poles. Beyond it, the newest viewers are refused.
class ViewerTable {
 public:
  explicit ViewerTable(Environment& environment) : environment_(environment) {}

  /// `byte_capacity` is the radio's goodput. See ResponseQueue::compute_slack() for `slack`.
  Admission admit_request(const ViewerRequest& request, double byte_capacity, Duration slack);
  /// Keeps an admitted viewer's entry from expiring.
  void record_response(ViewerId id);
  std::size_t count_viewers();
  /// Returns the admitted viewers' bytes a second at the base layer, as of the latest request.
  double get_video_byte_rate() const { return video_byte_rate_; }

 private:
  enum class State : std::uint8_t { refused, admitted, moving };
  struct Viewer {
    State state = State::refused;
    double byte_rate = 0;
    /// Lower for a viewer who began to play earlier.
    TimePoint admitted_at = TimePoint::max();
    TimePoint expiry;
    TimePoint moved_at = TimePoint::min();
    bool is_move_pending = false;
  };
  /// A viewer has a second entry for sound only, which it keeps while it is refused video.
  using Key = std::pair<ViewerId, bool>;
  struct Totals {
    double video_byte_rate = 0;
    double sound_byte_rate = 0;
    double moving_byte_rate = 0;
    /// Of the viewers that were admitted before the excluded one.
    double senior_byte_rate = 0;
    std::size_t admitted_count = 0;
    std::size_t refused_count = 0;
  };

  /// Also expires entries. It leaves `excluded` out.
  Totals sum_viewers(const Viewer* excluded);
  /// Counts a request of `viewer`, and returns the share of recent moves that did not happen.
  double update_staying_ratio(Viewer& viewer);
  /// Unless `is_excess`, the viewer is admitted if it stays.
  Admission move_viewer(Viewer& viewer, bool is_excess);
  Admission refuse_request(Viewer& viewer, const ViewerRequest& request, std::size_t refused_count);

  Environment& environment_;
  std::map<Key, Viewer> viewers_;
  double video_byte_rate_ = 0;
  TimePoint last_move_at_;
  /// When a viewer last arrived playing from another pole.
  TimePoint last_arrival_at_ = TimePoint::min();
  // Exponentially decaying counts of the phones that were asked to move, and of those that stayed.
  double move_count_ = 0;
  double stay_count_ = 0;
  TimePoint counted_at_;
};

}  // namespace ridgecast::gateway
