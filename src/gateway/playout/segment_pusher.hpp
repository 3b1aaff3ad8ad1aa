#pragma once

#include "cell/transfer_monitor.hpp"
#include "consumer/delay_controller.hpp"
#include "consumer/playout_cursor.hpp"
#include "consumer/stream_follower.hpp"
#include "custody/inventory.hpp"
#include "directory/directory.hpp"
#include "gateway/playout/page_link.hpp"

namespace ridgecast::gateway {

inline Duration from_milliseconds(player::Milliseconds time) { return from_seconds(time / 1000); }

/// The collaborators of a SegmentPusher, which are the same for all the pages of a pole.
struct PageContext {
  Environment& environment;
  Consumer& consumer;
  Directory& directory;
  const SegmentTransport& transport;
  InventoryService& inventory_service;
  PlayerService& players;
  /// Null if there is no access radio.
  cell::Cell* cell;
  std::function<bool(NodeId)> is_reachable;
  /// Returns about how many links the route to a node has.
  std::function<double(NodeId)> count_links;
  /// If it is set, every live page starts and stays at this delay, whatever it must fetch for that.
  std::optional<Duration> fixed_live_delay;
};

/// Serves one subscription. It resolves the name, chooses where to start, and sends one segment at
/// a time as the page's buffer has room. It follows a live feed through outages and to a new
/// version.
class SegmentPusher {
 public:
  /// `client` is absent unless the page is on the access radio of `context.cell`.
  SegmentPusher(const PageContext& context, PageLink& link, std::optional<cell::Client> client,
                Subscription subscription, const player::PlayerStatus& status);

  /// Takes a later status of the same request.
  void update_status(const player::PlayerStatus& status);
  void update_subscription(const Subscription& subscription);
  int get_request_id() const { return request_id_; }
  /// Returns when a segment or an error was last sent.
  TimePoint get_send_time() const { return sent_at_; }
  /// Returns true if the page was last told that this radio, or the mesh, has no room for it.
  bool is_refused() const {
    return error_ == ErrorCode::over_capacity || error_ == ErrorCode::congestion;
  }
  /// Returns true if the page will be sent nothing for now, and so can move at no cost.
  bool is_inactive() const;
  /// Returns null until the name has been resolved.
  const StreamPtr& get_stream() const { return stream_; }
  /// Returns the nominal rate of the page's latest segment, or 0 if that had no picture.
  std::uint32_t get_video_kbps() const;
  /// Returns the highest delay from capture to playback of a segment that has been sent, which
  /// includes the feed's own.
  Duration get_highest_delay() const { return highest_delay_; }

 private:
  void advance();
  /// Returns true if it has begun to replace `stream_`.
  bool check_version();
  /// Takes an inventory of a superseded feed of unknown length when no node supplies a segment.
  void check_superseded_end();
  void on_inventory(const Result<Inventory>& inventory);
  /// Returns true if this node has a route to the origin of the version that the name resolves to.
  bool is_newest_version_reachable() const;
  /// Unless `should_advance` is true, an unchanged record leaves the next step to `timer_`.
  void resolve_stream(bool should_advance = false);
  void on_stream_resolved(const Result<StreamPtr>& stream);
  void start_new_version();
  /// Skips or reports a segment that was refused as withdrawn, if the directory confirms that.
  void resume_after_refusal();
  void find_live_edge();
  /// Fetches the segment with which the page will probably start or go on, which saves a round
  /// trip.
  void fetch_predicted_segment();
  /// Returns the first segment from `segment` up to `edge` that the mesh need not supply anew.
  SegmentNumber skip_uncached_segments(const LiveFeed& feed, SegmentNumber segment,
                                       SegmentNumber edge) const;
  void update_target();
  SegmentPlayback plan_playback() const;
  /// Raises the delay if the mesh's layers were too late for a response of `layer_count` layers.
  /// `is_mesh_late` is true if it is still delivering further ones.
  void check_late_layers(unsigned layer_count, bool is_mesh_late);
  /// Returns the load of the page's access radio, or 0 if it has none.
  double get_load() const;
  bool is_radio_idle() const;
  Duration get_roam_time() const;
  /// Returns true if the page accepts fallbacks, and its radio has the airtime for them.
  bool can_send_fallback() const;
  /// Sends the base layer of the requested segment ahead, once the page's buffer no longer covers a
  /// change of pole.
  void check_fallback();
  bool can_use_parts() const;
  /// Returns in how many parts the page could get each segment now.
  unsigned get_max_part_count() const;
  /// Sets where in its segment `request` starts, and whether it needs parts.
  void add_part_terms(PlayerRequest& request) const;
  void on_live_edge(const Result<SegmentNumber>& edge);
  Result<> announce_stream(bool is_sound_only);
  bool try_offer_copy();
  /// Returns true if the live edge must be queried before the next segment is requested.
  bool try_skip_overdue_segment();
  void schedule_skip();
  void request_segment();
  void on_response(const PlayerResponse& response, bool is_sound_only);
  void on_request_failed(ErrorCode code, bool is_sound_only);
  SegmentMessage create_header(SegmentSlice slice = {}) const;
  Duration get_live_position() const;
  /// See `parts` in PlayerResponse.
  void record_sent_segment(const SegmentMessage& header, std::span<const ReceivedPart> parts = {});
  /// Returns true once the phone has acknowledged the segment that was sent last.
  bool poll_acknowledgement();
  void report_error(ErrorCode code);
  /// Sends nothing if `code` is the last error that was sent since the latest segment.
  void send_error(ErrorCode code);

  TimePoint now() const { return context_.environment.now(); }
  Duration get_buffered_time() const { return cursor_.get_buffered_time(now()); }
  /// Returns the cursor's target while the page follows a live feed, and otherwise the default.
  PlayoutTarget get_target() const;
  /// Requires `live_origin_`.
  LiveFeed get_live_feed() const;
  /// Returns the delay from the camera at which the next segment would play.
  Duration compute_live_delay() const { return cursor_.compute_delay(get_live_feed(), now()); }
  /// Returns the delay from the camera beyond which the page skips ahead.
  Duration compute_max_live_delay() const;
  /// Returns how long a first segment may wait for other pages' segments.
  Duration estimate_queue_time() const;
  /// Returns how long to withhold the first segment, since a page waits only for kMaxStartTime.
  Duration compute_start_wait() const;
  /// Returns true if this node has the segment after the next.
  bool is_successor_cached() const;
  /// Returns true if a page would start too far behind, and has time to wait for a newer segment.
  bool should_await_successor() const;
  bool is_stalled_beyond_max_delay() const;
  /// Returns true if the next segment exceeds the delay limit even if it plays now. This uses its
  /// publication time, because `live_origin_` follows the live edge, which an outage leaves stale.
  bool is_next_segment_overdue() const;
  bool is_following_live() const;

  const PageContext& context_;
  PageLink& link_;
  std::optional<cell::Client> client_;
  Subscription subscription_;
  int request_id_;

  // The model of the page.
  player::ViewerState state_{};
  PlayoutCursor cursor_{PlayoutTarget{}};
  DelayController delay_controller_;
  /// The page has stalled or come from another connection, which `delay_controller_` has yet to
  /// learn.
  bool is_interrupted_ = false;
  bool has_stalled_ = false;
  TimePoint reported_at_;
  TimePoint sent_at_ = TimePoint::min();
  std::optional<ErrorCode> error_;

  StreamFollower follower_;
  StreamPtr stream_;
  /// Known once a feed has ended, or has been replaced without a final record.
  std::optional<SegmentNumber> end_segment_;
  /// The feed has a newer version, to which the page has not subscribed.
  bool is_superseded_ = false;
  OperationHandle inventory_;
  TimePoint next_inventory_at_ = TimePoint::min();
  /// When the next segment was first requested from the mesh.
  std::optional<TimePoint> requested_at_;
  /// When the live position was zero.
  std::optional<TimePoint> live_origin_;
  SegmentNumber live_edge_ = 0;
  /// When the first segment is to play. Absent on a fast path.
  std::optional<StartWindow> start_window_;
  Duration highest_delay_{};
  bool is_awaiting_successor_ = false;
  /// The page has been moved ahead in a live feed, and has got no segment since.
  bool has_skipped_ = false;
  /// The layer count that the page would have got last if its delay had been long enough.
  unsigned excused_layer_count_ = 0;
  /// What this connection was sent last, if anything.
  std::optional<SegmentSlice> sent_slice_;
  bool is_finished_ = false;
  bool should_request_sound_ = false;
  /// The next segment was refused as withdrawn, and the directory has yet to be asked.
  bool is_segment_withdrawn_ = false;

  cell::TransferMonitor transfer_;

  OperationHandle lookup_;
  OperationHandle predicted_fetch_;
  std::optional<SegmentNumber> predicted_segment_;
  OperationHandle request_;
  /// The response with the fallback for `request_`.
  OperationHandle fallback_;
  bool is_request_answered_ = false;
  /// The segment was overdue when it was requested, so its delay does not indicate a slow path.
  bool is_request_overdue_ = false;
  TimePoint retry_at_;
  Timer timer_;
};

}  // namespace ridgecast::gateway
