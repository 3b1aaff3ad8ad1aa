#pragma once

#include <optional>
#include <string>

#include "media/codec/log_listener.hpp"

namespace ridgecast::media {

/// Checks the stream key of the RTMP sender that this thread accepts while the object exists.
/// libavformat accepts any key, and reveals it only in a warning if it differs from the URL's. The
/// listener therefore uses a URL with another key, and a sender that causes no warning is refused.
class StreamKeyCheck {
 public:
  explicit StreamKeyCheck(std::string expected_key);

  /// Returns the URL that libavformat must listen at instead of `url`.
  static std::string get_listener_url(const std::string& url) { return url + "/(unmatched)"; }
  bool has_wrong_key() const { return is_key_correct_ == false; }
  bool has_correct_key() const { return is_key_correct_ == true; }

 private:
  void on_log_message(std::string_view format, std::va_list arguments);

  std::string expected_key_;
  std::optional<bool> is_key_correct_;
  LogListener listener_;
};

}  // namespace ridgecast::media
