#pragma once

#include "base/time.hpp"

namespace ridgecast::media {

/// A listener keeps a silent connection this long, unless another sender connects.
inline constexpr Duration kListenerIdleTimeout = 15s;

/// Returns true if an SRT socket has started to listen on this thread. libavformat reports the same
/// error for a bad option as for a failed sender.
bool has_started_srt_listener();

/// Returns the latency of the SRT connection that was read last, or 0 if there was none.
Duration get_srt_latency();

/// Returns true if this thread's last SRT read was from the buffer of a closed connection.
bool is_draining_srt_buffer();

}  // namespace ridgecast::media
