#pragma once

#include "gateway/media_files.hpp"
#include "gateway/playout/viewer_scheduler.hpp"

namespace ridgecast::gateway {

/// Returns nothing for a client on this device, which uses no airtime.
std::optional<cell::Client> describe_client(const http::Request& request);

/// Serves NUMBER.m4s and NUMBER.m4a through the ViewerScheduler.
class SegmentRoutes {
 public:
  SegmentRoutes(MediaFiles& media_files, ViewerScheduler& scheduler);

  void serve_segment(http::Exchange& exchange, const StreamPtr& stream, std::string_view number,
                     bool is_sound_only);

 private:
  Result<http::Response> build_response(const PlayerRequest& request, SegmentNumber timeline_index,
                                        const Segment& segment);

  MediaFiles& media_files_;
  ViewerScheduler& scheduler_;
};

}  // namespace ridgecast::gateway
