#pragma once

#include <cstdint>

#include "link/access_category.hpp"

namespace ridgecast::http {

/// Marks the packets that the socket `descriptor` sends from now on.
void set_access_category(int descriptor, AccessCategory category);
/// While `is_corked`, the TCP socket `descriptor` sends only full packets.
void set_cork(int descriptor, bool is_corked);
/// Lets one write take a whole segment of two layers. Linux sizes the buffer by the congestion
/// window, which is small after each pause between segments.
void enlarge_send_buffer(int descriptor);
/// Makes a close of the TCP socket `descriptor` discard its unsent bytes and send a reset.
void enable_reset_on_close(int descriptor);
/// Makes the TCP socket `descriptor` retransmit a short message six times before it backs off.
void enable_linear_timeouts(int descriptor);
/// Returns the bytes written to the TCP socket `descriptor` that its peer has not acknowledged.
std::size_t read_unacknowledged_bytes(int descriptor);
/// Returns the bytes that its peer has acknowledged since the connection opened.
std::uint64_t read_acknowledged_bytes(int descriptor);
/// Returns true if nothing is in flight because the peer's receive window is too small.
bool has_closed_window(int descriptor);

}  // namespace ridgecast::http
