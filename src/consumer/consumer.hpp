#pragma once

#include "content/segment_transport.hpp"

namespace ridgecast {

/// The timeout of a player's lookup of a name or a live edge, which it repeats on failure.
inline constexpr Duration kLookupTimeout = 2s;
/// The first delay before a player repeats a failed request.
inline constexpr Duration kMinRetryDelay = 100ms;

/// Receives one viewing session. Only on_session_ended() may destroy the session's handle.
class SessionObserver {
 public:
  virtual ~SessionObserver() = default;
  virtual void on_stream_resolved(const StreamPtr& stream) = 0;
  /// Segments arrive in ascending order of `number`. The session assumes that playback starts with
  /// the first one and runs in real time, and delivers each later one by the time it is due if its
  /// base layer has arrived. A live session that falls too far behind skips segments.
  virtual void on_segment_ready(SegmentNumber number, const Segment& segment) = 0;
  /// The last segment was delivered, or the session failed for good.
  virtual void on_session_ended(const Result<>& result) = 0;
};

/// A node's client interface for reading. It accepts cuts wherever it accepts a stream, and
/// reports each request to the NodeObserver.
class Consumer {
 public:
  virtual ~Consumer() = default;

  /// Plays `name` from its first segment or, if it is live, from near its newest.
  [[nodiscard]] virtual OperationHandle start_session(const ndn::Name& name,
                                                      SessionObserver& observer) = 0;
  /// See Directory::resolve_name().
  [[nodiscard]] virtual OperationHandle resolve_name(const ndn::Name& name, Duration timeout,
                                                     Callback<StreamPtr> on_done) = 0;
  /// A camera that lost power signs no end. If a higher version has replaced the running feed
  /// `stream`, its camera no longer writes it and the poles have confirmed its length, this gives
  /// a copy with that length, also during a later outage. It likewise shortens a length that is
  /// only an estimate. Otherwise it gives `stream`.
  [[nodiscard]] virtual OperationHandle measure_replaced_feed(
      StreamPtr stream, std::function<void(const StreamPtr&)> on_done) = 0;
  /// See SegmentTransport::fetch_segment().
  [[nodiscard]] virtual OperationHandle fetch_segment(FetchRequest request,
                                                      Callback<Segment> on_done) = 0;
  /// See SegmentTransport::find_live_edge().
  [[nodiscard]] virtual OperationHandle find_live_edge(StreamPtr stream, Duration timeout,
                                                       Callback<SegmentNumber> on_done) = 0;
  /// Returns how many layers a player should request now, from the network's ceiling and the
  /// results of this node's recent playback fetches.
  virtual unsigned choose_layer_count(const StreamPtr& stream) = 0;
};

}  // namespace ridgecast
