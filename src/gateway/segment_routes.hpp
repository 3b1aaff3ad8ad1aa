#pragma once

#include "gateway/hls_sessions.hpp"
#include "gateway/media_files.hpp"
#include "gateway/playout/player_service.hpp"

namespace ridgecast::gateway {

/// Returns nothing for a client on this device, which uses no airtime.
std::optional<cell::Client> describe_client(const http::Request& request);

/// Returns nothing for a client on this device that no proxy names.
std::optional<std::size_t> hash_client_address(const http::Request& request);

/// What the URL of a segment asks for.
struct SegmentQuery : PlayerRequest {
  SegmentNumber timeline_index = 0;
  bool is_padded = false;
};

/// Serves NUMBER.m4s, NUMBER.m4a and NUMBER.vtt.
class SegmentRoutes {
 public:
  SegmentRoutes(MediaFiles& media_files, PlayerService& players, HlsSessions& sessions);

  void serve_segment(http::Exchange& exchange, const StreamPtr& stream, std::string_view number,
                     bool is_sound_only);
  void serve_captions(http::Exchange& exchange, const StreamPtr& stream, std::string_view number);

 private:
  Result<http::Response> build_response(const SegmentQuery& query, const Segment& segment);

  MediaFiles& media_files_;
  PlayerService& players_;
  HlsSessions& sessions_;
};

}  // namespace ridgecast::gateway
