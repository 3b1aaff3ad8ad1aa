#pragma once

#include "directory/directory.hpp"
#include "gateway/live_playlists.hpp"
#include "gateway/playout/playout_service.hpp"
#include "gateway/segment_routes.hpp"
#include "media/format/media_parameters.hpp"

namespace ridgecast::gateway {

/// Serves the playlists and init.mp4 of a name, and the thumbnail, init.m4a and the segments of a
/// version.
class HlsRoutes {
 public:
  HlsRoutes(Scheduler& timers, MediaFiles& media_files, const Directory& directory,
            InventoryService& inventory_service, Consumer& consumer, PlayoutService& playout,
            PlayerService& players, HlsSessions& sessions);

  /// `path` is the part after kHlsPathPrefix.
  void serve_path(http::Exchange& exchange, std::string_view path);

 private:
  void serve_file(http::Exchange& exchange, const ndn::Name& name, const StreamPtr& stream,
                  std::string_view file_name);
  void serve_media_playlist(http::Exchange& exchange, const ndn::Name& name,
                            const StreamPtr& stream);
  /// Serves a stream that has a `segment_count`. `opened_s` is from the URL of an EVENT playlist.
  void serve_recording(http::Exchange& exchange, const StreamPtr& stream,
                       const PlaylistOptions& options, std::optional<std::uint32_t> opened_s);
  /// Calls `on_done` once the poles have confirmed the length of `stream`, or have failed to.
  void check_end(http::Exchange& exchange, const StreamPtr& stream,
                 const std::function<void(bool is_confirmed)>& on_done);
  /// Returns the time since this pole's first request for an EVENT playlist. `opened_s` only
  /// identifies the playlist, since it may be from another pole's clock.
  Duration measure_playlist_age(StreamId stream, std::uint32_t opened_s);
  /// Returns this pole's running time, as the `opened` parameter has it.
  std::uint32_t get_clock_seconds() const;
  void serve_thumbnail(http::Exchange& exchange, const StreamPtr& stream);

  Scheduler& timers_;
  MediaFiles& media_files_;
  const Directory& directory_;
  InventoryService& inventory_service_;
  Consumer& consumer_;
  PlayoutService& playout_;
  LivePlaylists live_playlists_;
  SegmentRoutes segments_;
  std::map<std::pair<StreamId, std::uint32_t>, TimePoint> first_request_times_;
};

}  // namespace ridgecast::gateway
