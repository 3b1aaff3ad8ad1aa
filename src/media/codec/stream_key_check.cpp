#include "media/codec/stream_key_check.hpp"

#include <string_view>

extern "C" {
#include <libavutil/log.h>
}

namespace ridgecast::media {
namespace {

thread_local StreamKeyCheck* current_key_check = nullptr;

}  // namespace

StreamKeyCheck::StreamKeyCheck(std::string expected_key) : expected_key_(std::move(expected_key)) {
  av_log_set_callback(on_log_message);
  current_key_check = this;
}

StreamKeyCheck::~StreamKeyCheck() { current_key_check = nullptr; }

void StreamKeyCheck::on_log_message(void* /*context*/, int /*level*/, const char* format,
                                    std::va_list arguments) {
  StreamKeyCheck* check = current_key_check;
  if (check == nullptr || !std::string_view(format).starts_with("Unexpected stream %s")) return;
  const std::string_view key = va_arg(arguments, const char*);
  // One connection gets one guess.
  check->is_key_correct_ =
      !check->has_wrong_key() && key.substr(0, key.find('?')) == check->expected_key_;
}

}  // namespace ridgecast::media
