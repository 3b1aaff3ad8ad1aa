#pragma once

#include "base/time.hpp"

namespace ridgecast::gateway {

/// The constants of the last hop to browsers, the same on every site. journal/page-channel.md has
/// the measurements.
struct Tuning {
  /// The kernel gets responses for this much of the radio's time. A dozing phone's response waits
  /// up to 102 ms for a beacon, so less would leave the radio idle, and more would delay urgent
  /// ones.
  Duration window_time = 130ms;
  /// A phone's backoff hardly advances while the pole saturates the channel. So responses use only
  /// this part of the window, unless the traffic needs more or their deadlines are near.
  double min_window_share = 0.5;
  Duration window_ramp_time = 3s;
  /// A response leaves the window once it has made no progress for three windows, or has been in it
  /// for this long. Its client has then left or reads slowly.
  Duration max_window_stay = 1s;
  /// The size of a second window, relative to the first. It goes as best effort, and uses the
  /// channel while the video queue waits for a phone in a fade.
  double best_effort_ratio = 0.25;
  /// Linux reports no event when a socket's bytes are acknowledged.
  Duration socket_poll_period = 20ms;
  /// A page whose phone acknowledges nothing for this long has opened another connection or left.
  Duration acknowledgement_timeout = 5s;

  /// A response is due this long before its segment plays, or after a player with nothing to play
  /// began to wait. No response counts as due sooner than this after its segment's arrival, so that
  /// neither a slow mesh nor a client's claim looks like overload.
  Duration deadline_margin = 900ms;
  /// A segment waits for its enhancement layers until the viewer has this much left.
  Duration enhancement_reserve = 2s;
  /// A viewer with less gets the base layer alone, since a long transfer could not be repeated.
  Duration min_enhancement_buffered_time = 2500ms;
  /// Enhancement layers leave the waiting responses this much slack, for viewers who arrive
  /// meanwhile.
  Duration reserved_slack = 1s;
  /// A page is sent at most this much ahead of its position.
  Duration max_buffered_time = 8s;
  /// A move costs the phone's retune and the page's silence timeout, which must fit in its buffer.
  Duration min_move_buffered_time = 3400ms;

  /// Delays from the camera. A page starts with the segment that is at most `start_delay` old, and
  /// waits a moment if it can for `target_delay`, since that is all the time that later segments
  /// have. Beyond `max_delay` it skips ahead.
  Duration start_delay = 7s;
  Duration target_delay = 6900ms;
  Duration max_delay = 8s;
  /// How often a subscription that makes no progress is retried, and checked for a new version.
  Duration retry_period = 500ms;
  /// The timeout of a query of the directory or for a live edge, if no caller repeats it.
  Duration query_timeout = 4s;
  /// A page that is watching gets a changed catalogue at most this often.
  Duration catalog_period = 15s;
};

inline constexpr Tuning kTuning;

}  // namespace ridgecast::gateway
