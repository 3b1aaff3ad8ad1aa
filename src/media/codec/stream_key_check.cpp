#include "media/codec/stream_key_check.hpp"

namespace ridgecast::media {
namespace {

/// Removes the query, and the affixes that FFmpeg's sender adds to or removes from a file name.
std::string_view normalize_stream_key(std::string_view key) {
  constexpr std::string_view kMp4Prefix = "mp4:";
  constexpr std::string_view kFlvSuffix = ".flv";
  key = key.substr(0, key.find('?'));
  if (key.starts_with(kMp4Prefix)) key.remove_prefix(kMp4Prefix.size());
  while (key.ends_with(kFlvSuffix)) key.remove_suffix(kFlvSuffix.size());
  return key;
}

bool is_matching_stream_key(std::string_view sent_key, std::string_view expected_key) {
  // FFmpeg's sender takes what precedes the key's first slash as part of the application name.
  const std::string_view remainder = expected_key.substr(expected_key.find('/') + 1);
  sent_key = normalize_stream_key(sent_key);
  return sent_key == normalize_stream_key(expected_key) ||
         sent_key == normalize_stream_key(remainder);
}

}  // namespace

StreamKeyCheck::StreamKeyCheck(std::string expected_key)
    : expected_key_(std::move(expected_key)),
      listener_([this](std::string_view format, std::va_list arguments, bool /*is_demuxer_error*/) {
        on_log_message(format, arguments);
      }) {}

void StreamKeyCheck::on_log_message(std::string_view format, std::va_list arguments) {
  if (!format.starts_with("Unexpected stream %s")) return;
  const std::string_view key = va_arg(arguments, const char*);
  // One connection gets one guess.
  is_key_correct_ = !has_wrong_key() && is_matching_stream_key(key, expected_key_);
}

}  // namespace ridgecast::media
