#pragma once

#include "directory/directory.hpp"
#include "gateway/live_playlists.hpp"
#include "gateway/segment_routes.hpp"
#include "media/format/media_parameters.hpp"

namespace ridgecast::gateway {

/// Serves the playlists and init.mp4 of a name, and the thumbnail, init.m4a and the segments of a
/// version.
class HlsRoutes {
 public:
  HlsRoutes(Scheduler& timers, MediaFiles& media_files, const Directory& directory,
            Consumer& consumer, PlayoutService& playout, ViewerScheduler& scheduler);

  /// `path` is the part after kHlsPathPrefix.
  void serve_path(http::Exchange& exchange, std::string_view path);

 private:
  void serve_file(http::Exchange& exchange, const ndn::Name& name, const StreamPtr& stream,
                  std::string_view file_name);
  void serve_media_playlist(http::Exchange& exchange, const ndn::Name& name,
                            const StreamPtr& stream);
  void serve_thumbnail(http::Exchange& exchange, const StreamPtr& stream);

  MediaFiles& media_files_;
  const Directory& directory_;
  Consumer& consumer_;
  PlayoutService& playout_;
  LivePlaylists live_playlists_;
  SegmentRoutes segments_;
};

}  // namespace ridgecast::gateway
