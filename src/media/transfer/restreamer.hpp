#pragma once

#include <filesystem>

#include "media/codec/ffmpeg.hpp"
#include "media/format/media_parameters.hpp"
#include "ndn/name.hpp"

namespace ridgecast::media {

struct RestreamSettings {
  std::filesystem::path socket_path;
  ndn::Name name;
  /// rtmp://, rtmps:// or srt://.
  std::string url;
  FrameSize size{1280, 720};
  unsigned video_kbps = 3500;
  std::function<bool()> should_stop;
  /// It is called from two threads.
  NoticeHandler on_notice;
};

struct RestreamReport {
  std::uint64_t sent_segment_count = 0;
  std::uint64_t connection_count = 0;
};

/// Returns the muxer for the scheme of `url`. Throws Failure (invalid_input) for an unknown one.
const char* get_service_container(const std::string& url);

/// Sends the live feed `settings.name` to a service in real time, across outages of either side,
/// until `settings.should_stop` returns true. Throws Failure if the feed is withdrawn.
RestreamReport restream_feed(const RestreamSettings& settings);

}  // namespace ridgecast::media
