#include "media/codec/log_listener.hpp"

extern "C" {
#include <libavformat/avformat.h>
}

namespace ridgecast::media {
namespace {

thread_local const LogListener::Handler* current_log_handler = nullptr;

}  // namespace

LogListener::LogListener(Handler on_message) : on_message_(std::move(on_message)) {
  av_log_set_callback([](void* context, int level, const char* format, std::va_list list) {
    if (current_log_handler == nullptr) return;
    const bool is_demuxer_error = level <= AV_LOG_ERROR && context != nullptr &&
                                  *static_cast<const AVClass**>(context) == avformat_get_class();
    (*current_log_handler)(format, list, is_demuxer_error);
  });
  current_log_handler = &on_message_;
}

LogListener::~LogListener() { current_log_handler = nullptr; }

}  // namespace ridgecast::media
