#pragma once

#include "base/time.hpp"
#include "content/stream.hpp"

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
  /// A response leaves the window once it has made no progress for three windows, or has been in it
  /// for this long. Its client has then left or reads slowly.
  Duration max_window_stay = 1s;
  /// The size of a second window, relative to the first. It goes as best effort, and uses the
  /// channel while the video queue waits for a phone in a fade.
  double best_effort_ratio = 0.25;
  /// This part of the first window goes as background, for when both of those queues wait.
  double background_ratio = 0.1;
  /// The short transmissions of a session's start: its messages, and the rounds of TCP's slow
  /// start. They do not recur, so the measured capacity excludes them.
  Duration start_airtime = 3ms;
  /// The same for a page's subscription and its refusal.
  Duration refusal_airtime = 1400us;
  /// Linux reports no event when a socket's bytes are acknowledged.
  Duration socket_poll_period = 20ms;
  /// A page whose phone acknowledges nothing for this long has opened another connection or left.
  Duration acknowledgement_timeout = 5s;

  /// A file yields to late segments until this long after its deadline. Without a limit, phones
  /// that arrive at a full pole would never get the page.
  Duration max_file_lateness = 4s;
  /// A page is sent at most this much ahead of its position.
  Duration max_buffered_time = 8s;
  /// A page underestimates its delay by the transit time of its fastest header, so the limit in a
  /// header is lower by this much.
  Duration max_origin_error = 50ms;
  /// How often a subscription that makes no progress is retried, and checked for a new version.
  Duration retry_period = 500ms;
  /// The timeout of a query of the directory or for a live edge, if no caller repeats it.
  Duration query_timeout = 4s;
  /// A page that is watching gets a changed catalogue at most this often.
  Duration catalog_period = 15s;
  /// On a busy radio, an announcement waits this long for a page's next segment or ping, whose
  /// wake-up it can share. It is a little more than the time between two segments.
  Duration max_announcement_wait = 2200ms;

  // Admission.

  /// Opus at 48 kbit/s, whose short responses take twice the airtime that their size suggests.
  double sound_byte_rate = 12'000;
  /// What a layer's nominal rate leaves out: MP4 boxes, the signed manifest and message headers.
  double overhead_byte_rate = 1000;
  /// Only a stock player repeats a refused request, after one to two times this long.
  Duration refusal_delay = 2s;

  // One client's requests and messages.

  /// A third faster than real time, so that a player can refill its buffer.
  Duration request_interval = 1500ms;
  /// Three starts or seeks in a row.
  unsigned start_request_count = 6;
  unsigned burst_request_count = 3 * start_request_count;
  /// Further requests are refused, so that one client cannot fill the pole's tables.
  std::size_t max_unanswered_count = 3;
  /// Far more than a viewer who drags the seek bar causes.
  Duration message_interval = 100ms;
  unsigned message_burst_count = 100;
  /// Any other message answers a page as well, and the kernel delays its acknowledgement for
  /// longer.
  Duration pong_delay = 30ms;

  // Fetches from the mesh.

  /// The segments that are fetched ahead of a request, so that their enhancement layers arrive in
  /// time.
  SegmentNumber prefetch_count = 2;
  /// How long a stock player, which reports no buffer, waits for the enhancement layers of a
  /// prefetched segment.
  Duration default_enhancement_timeout = 1s;
  /// How long a fetched segment stays available to the other players of its stream.
  Duration retention_period = 10s;
  /// A feed's live edge is forgotten after this long without a player.
  Duration idle_feed_timeout = 30s;
  /// The live position stops this long after the newest segment, so that the players of a camera
  /// that has stopped do not skip past its last segment.
  Duration max_edge_age = 4s;
  /// All gateways take a live thumbnail from a multiple of this number, so that caches share it.
  SegmentNumber thumbnail_interval = 15;
  /// All pages share one query of the directory in each such period.
  Duration catalog_check_period = 1s;
  /// Longer than a change of route takes, since each change is sent to every open page.
  Duration silent_feed_timeout = 8s;

  // A page's own link.

  /// The weight of earlier transfers in the estimate of a phone's own link.
  double transfer_memory = 0.7;
  /// The share of that link's rate that the layers may take.
  double max_link_utilization = 0.8;
};

inline constexpr Tuning kTuning;

}  // namespace ridgecast::gateway
