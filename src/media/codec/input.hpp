#pragma once

#include <map>
#include <string>

#include "base/time.hpp"

namespace ridgecast::media {

/// After this much silence a camera is opened again, and a listener accepts another sender.
inline constexpr Duration kReadTimeout = 3s;

enum class InputKind {
  file,      ///< A regular file.
  pipe,      ///< Standard input or a FIFO. Its end is final.
  listener,  ///< An SRT or RTMP address at which senders connect, one after another.
  camera,    ///< A V4L2 device, or a URL that is pulled, such as an RTSP camera's.
};

/// Where video comes from, and how libavformat opens it.
struct Input {
  InputKind kind = InputKind::file;
  /// The name for messages. It has no password, passphrase or stream key.
  std::string display_name;
  std::string url;
  bool is_device = false;
  std::map<std::string, std::string> options;
  /// If not empty, an RTMP listener refuses senders with another stream key.
  std::string stream_key;

  bool can_reconnect() const { return kind == InputKind::listener || kind == InputKind::camera; }
};

/// `location` is a path, a URL, or "-" for standard input. `options` override the defaults. Throws
/// Failure if a path or a passphrase is unusable.
Input resolve_input(const std::string& location,
                    const std::map<std::string, std::string>& options = {});

}  // namespace ridgecast::media
