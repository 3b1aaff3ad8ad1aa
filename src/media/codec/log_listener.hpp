#pragma once

#include <cstdarg>
#include <functional>
#include <string_view>

namespace ridgecast::media {

/// Gets the messages that FFmpeg logs on this thread while the object exists. libavformat reveals
/// some facts in no other way. A thread has at most one listener at a time.
class LogListener {
 public:
  using Handler =
      std::function<void(std::string_view format, std::va_list arguments, bool is_demuxer_error)>;
  explicit LogListener(Handler on_message);
  LogListener(const LogListener&) = delete;
  ~LogListener();

 private:
  Handler on_message_;
};

}  // namespace ridgecast::media
