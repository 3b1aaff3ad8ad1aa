#pragma once

#include "gateway/playout/page_messages.hpp"
#include "gateway/playout/player_service.hpp"

namespace ridgecast::gateway {

/// The pole's end of one page's WebSocket, real or simulated. No function calls back into the
/// session.
class PageLink {
 public:
  virtual ~PageLink() = default;

  /// Queues a text message.
  virtual void send_text(const std::string& text) = 0;
  /// Queues an `announcements` message, which may replace an earlier one that is still queued.
  virtual void send_announcements(const std::string& text) { send_text(text); }
  /// Queues the init segment of `stream` as one binary message.
  virtual Result<> send_init_segment(const StreamPtr& stream, bool is_sound_only) = 0;
  /// Completes `header` with the layer count and the size of `response`, and queues it and the
  /// parts. Returns the completed header.
  virtual Result<SegmentMessage> send_segment(SegmentMessage header, const PlayerResponse& response,
                                              bool is_sound_only) = 0;
  /// See PlayerConnection.
  virtual std::size_t get_outstanding_bytes() = 0;
  virtual bool is_receiver_stalled() { return false; }
  virtual std::optional<std::size_t> get_address_hash() const { return std::nullopt; }
  /// Returns false if the outstanding bytes fall only once a whole segment has arrived, so that a
  /// slow transfer looks like an interrupted one.
  virtual bool is_progress_visible() const = 0;
  /// Returns true if the page plays slices of a live segment.
  virtual bool accepts_slices() const { return false; }
  /// Resets the connection, which drops what is queued. The session is destroyed later.
  virtual void abort_connection() = 0;
};

}  // namespace ridgecast::gateway
