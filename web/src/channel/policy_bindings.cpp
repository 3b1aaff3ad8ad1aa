// Exports one PlayerPolicy to JavaScript. web/plugins/compile_cpp.js compiles this file.
#include "player/player_policy.cpp"

namespace {

using ridgecast::player::Milliseconds;

constinit ridgecast::player::PlayerPolicy policy;

}  // namespace

// player_policy.ts declares the types of these functions.
#define EXPORT_FUNCTION(name) [[clang::export_name(#name)]] auto name

EXPORT_FUNCTION(startWatching)(Milliseconds now, int first_segment) {
  policy.start_watching(now, first_segment);
}
EXPORT_FUNCTION(stopWatching)(Milliseconds now) { policy.stop_watching(now); }
EXPORT_FUNCTION(onSubscriptionChanged)() { policy.on_subscription_changed(); }
EXPORT_FUNCTION(updatePlayback)
(Milliseconds now, Milliseconds buffered_time, bool is_paused, bool is_frozen) {
  policy.update_playback(now, buffered_time, is_paused, is_frozen);
}
EXPORT_FUNCTION(onConnectionOpened)(Milliseconds now) { policy.on_connection_opened(now); }
EXPORT_FUNCTION(onConnectionClosed)() { policy.on_connection_closed(); }
EXPORT_FUNCTION(onAttemptFailed)() { policy.on_attempt_failed(); }
EXPORT_FUNCTION(onProbeAnswered)() { policy.on_probe_answered(); }
EXPORT_FUNCTION(onMessage)(Milliseconds now) { policy.on_message(now); }
EXPORT_FUNCTION(onPart)(Milliseconds now) { policy.on_part(now); }
EXPORT_FUNCTION(tryAcceptSegment)
(Milliseconds now, int number, Milliseconds header_received_at, Milliseconds live_position,
 Milliseconds max_delay, int first_quarter) {
  return policy.try_accept_segment(
      now, {number, header_received_at, live_position, max_delay, first_quarter});
}
EXPORT_FUNCTION(computeSlowStartTime)(Milliseconds transfer_time) {
  return ridgecast::player::compute_slow_start_time(transfer_time);
}
EXPORT_FUNCTION(onVersionChanged)() { policy.on_version_changed(); }
EXPORT_FUNCTION(onSegment)
(Milliseconds now, int number, bool is_jump, Milliseconds start_time, Milliseconds play_time,
 int end_quarter) {
  policy.on_segment(now, number, is_jump, start_time, play_time, end_quarter);
}
EXPORT_FUNCTION(onFallback)(int number) { policy.on_fallback(number); }
EXPORT_FUNCTION(setRadioIdle)(bool is_idle) { policy.set_radio_idle(is_idle); }
EXPORT_FUNCTION(onCopyMissing)() { policy.on_copy_missing(); }
EXPORT_FUNCTION(onRefusal)() { policy.on_refusal(); }
EXPORT_FUNCTION(onNameMissing)() { policy.on_name_missing(); }
EXPORT_FUNCTION(onEnd)() { policy.on_end(); }
EXPORT_FUNCTION(pollAction)(Milliseconds now, bool has_next_copy) {
  return policy.poll_action(now, has_next_copy);
}
EXPORT_FUNCTION(getTimeout)() { return policy.get_timeout(); }
EXPORT_FUNCTION(isRefused)() { return policy.is_refused(); }
EXPORT_FUNCTION(getState)() { return policy.get_status(0).state; }
EXPORT_FUNCTION(getRequestId)() { return policy.get_status(0).request_id; }
EXPORT_FUNCTION(getNextSegment)() { return policy.get_status(0).next_segment; }
EXPORT_FUNCTION(getNextQuarter)() { return policy.get_status(0).next_quarter; }
EXPORT_FUNCTION(getBufferedTime)(Milliseconds now) { return policy.get_status(now).buffered_time; }
EXPORT_FUNCTION(getWaitedTime)(Milliseconds now) { return policy.get_status(now).waited_time; }
EXPORT_FUNCTION(getSilenceTime)() { return policy.get_status(0).silence_time; }
EXPORT_FUNCTION(getSessionNumber)() { return policy.get_meter().get_current_number(); }
EXPORT_FUNCTION(takeEndedNumber)() { return policy.get_meter().take_ended_number(); }
EXPORT_FUNCTION(getOutcomeElement)(int number, Milliseconds now, int index) {
  return policy.get_meter().get_outcome(number, now).get_element(index);
}
