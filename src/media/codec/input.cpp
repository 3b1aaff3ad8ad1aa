#include "media/codec/input.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <regex>

#include "media/codec/ffmpeg.hpp"
#include "media/codec/srt_listener.hpp"

extern "C" {
#include <libavutil/opt.h>
}

namespace ridgecast::media {
namespace {

namespace fs = std::filesystem;

/// libavformat reports an invalid length as an I/O error, which a listener would retry for ever.
void check_srt_passphrase(const Input& input) {
  constexpr std::size_t kMinLength = 10;
  constexpr std::size_t kMaxLength = 79;
  const auto found = input.options.find("passphrase");
  if (found == input.options.end()) return;
  if (found->second.size() < kMinLength || found->second.size() > kMaxLength) {
    throw_invalid_input("the SRT passphrase must have {} to {} characters", kMinLength, kMaxLength);
  }
}

/// In a URL, libavformat would turn a '+' into a space and end the passphrase at any '&'.
void move_passphrase_to_options(Input& input) {
  std::smatch match;
  if (!std::regex_search(input.url, match, std::regex("([?&])passphrase=(.*?)(&(?=[a-z_]+=)|$)")))
    return;
  input.options["passphrase"] = match[2];
  input.url = match.format("$`$1$'");
}

bool has_option(const AVClass* owner, const std::string& key) {
  return av_opt_find(static_cast<void*>(&owner), key.c_str(), nullptr, 0, AV_OPT_SEARCH_FAKE_OBJ) !=
         nullptr;
}

/// Sets the option on a scratch object, since libavformat creates the real one only for a sender.
bool is_valid_option_value(const AVClass* owner, const std::string& key, const std::string& value) {
  constexpr int kMaxFieldSize = 64;
  int max_offset = 0;
  for (const AVOption* option = owner->option; option->name != nullptr; ++option)
    max_offset = std::max(max_offset, option->offset);
  std::vector<const AVClass*> object((max_offset + kMaxFieldSize) / sizeof(void*));
  object.front() = owner;
  av_log_set_level(AV_LOG_QUIET);
  const int status = av_opt_set(object.data(), key.c_str(), value.c_str(), 0);
  av_opt_free(object.data());
  return status >= 0;
}

const AVClass* get_first_child_class(const AVClass* parent) {
  void* iterator = nullptr;
  return av_opt_child_class_iterate(parent, &iterator);
}

/// Returns the classes that consume a listener's options, in the order in which they do so.
std::vector<const AVClass*> list_option_owners(const Input& input) {
  const AVClass* url_class = get_first_child_class(get_first_child_class(avformat_get_class()));
  if (input.url.starts_with("srt:")) {
    return {avformat_get_class(), url_class, avio_protocol_get_class("srt"),
            av_find_input_format("mpegts")->priv_class};
  }
  return {avformat_get_class(), url_class, avio_protocol_get_class("rtmp"),
          avio_protocol_get_class("tcp"), av_find_input_format("flv")->priv_class};
}

/// libavformat ignores an unknown parameter, so a misspelt passphrase would admit any sender.
void check_srt_parameters(const Input& input) {
  const std::regex pattern("[?&]([^=&]+)[^&]*");
  for (std::sregex_iterator match(input.url.begin(), input.url.end(), pattern), end; match != end;
       ++match) {
    if (!has_option(avio_protocol_get_class("srt"), (*match)[1]))
      throw_invalid_input("{} has no parameter '{}'", input.display_name, match->str(1));
  }
}

/// A listener would otherwise take these errors for those of a sender, and wait for the next one.
void check_listener(const Input& input) {
  int port = -1;
  av_url_split(nullptr, 0, nullptr, 0, nullptr, 0, &port, nullptr, 0, input.url.c_str());
  if (port == 0 || port > UINT16_MAX || (port < 0 && input.url.starts_with("srt:")))
    throw_invalid_input("{} needs a port from 1 to {}", input.display_name, UINT16_MAX);
  const std::vector<const AVClass*> owners = list_option_owners(input);
  for (const auto& option : input.options) {
    const auto& [key, value] = option;
    const auto owner = std::ranges::find_if(
        owners, [&](const AVClass* candidate) { return has_option(candidate, option.first); });
    if (owner == owners.end())
      throw_invalid_input("{} has no input option '{}'", input.display_name, key);
    if (!is_valid_option_value(*owner, key, value))
      throw_invalid_input("the input option '{}' of {} has a bad value", key, input.display_name);
  }
}

Input resolve_url(const std::string& url) {
  std::array<char, 16> scheme_text{};
  std::array<char, 256> host{};
  int port = -1;
  av_url_split(scheme_text.data(), scheme_text.size(), nullptr, 0, host.data(), host.size(), &port,
               nullptr, 0, url.c_str());
  const std::string_view scheme = scheme_text.data();
  Input input{InputKind::camera, fmt::format("{}://{}", scheme, host.data()), url};
  if (port >= 0) input.display_name += fmt::format(":{}", port);
  const std::string timeout = std::to_string(kReadTimeout.count());
  if (scheme.starts_with("rtsp")) {
    input.options = {{"rtsp_flags", "prefer_tcp"}, {"timeout", timeout}};
    return input;
  }
  if (scheme == "srt") {
    move_passphrase_to_options(input);
    check_srt_parameters(input);
  }
  if (scheme == "rtmp") {
    input.kind = InputKind::listener;
    input.options["listen"] = "1";
    std::smatch match;
    if (std::regex_search(url, match, std::regex("^rtmp://[^/]*/[^/?]*/([^?].*)")))
      input.stream_key = match[1];
  } else if (scheme == "srt" && input.url.find("mode=caller") == std::string::npos) {
    input.kind = InputKind::listener;
    input.options["mode"] = "listener";
  }
  input.options["rw_timeout"] =
      input.kind == InputKind::listener ? std::to_string(kListenerIdleTimeout.count()) : timeout;
  return input;
}

Input resolve_pipe(int descriptor, const std::string& name) {
  // libavformat polls its interrupt callback only while a read would block.
  if (descriptor < 0 || fcntl(descriptor, F_SETFL, O_NONBLOCK) != 0) {
    throw_invalid_input("cannot read {}: {}", name, std::strerror(errno));
  }
  return {InputKind::pipe, name, fmt::format("pipe:{}", descriptor)};
}

Input resolve_file(const std::string& path, const std::string& name) {
  if (fs::is_empty(path)) throw_invalid_input("{} is empty", name);
  // The prefix keeps a colon in the path from selecting a protocol.
  return {InputKind::file, name, "file:" + path};
}

Input resolve_standard_input() {
  if (isatty(STDIN_FILENO) != 0) throw_invalid_input("standard input is a terminal, not video");
  if (fs::is_regular_file("/dev/stdin")) return resolve_file("/dev/stdin", "standard input");
  return resolve_pipe(STDIN_FILENO, "standard input");
}

Input resolve_location(const std::string& location) {
  if (location == "-") return resolve_standard_input();
  if (location.find("://") != std::string::npos) return resolve_url(location);
  std::error_code error;
  const fs::file_status status = fs::status(location, error);
  if (error) throw_invalid_input("cannot read {}: {}", location, error.message());
  if (fs::is_directory(status)) throw_invalid_input("{} is a directory", location);
  if (fs::is_fifo(status)) return resolve_pipe(open(location.c_str(), O_RDONLY), location);
  if (!fs::is_character_file(status)) return resolve_file(location, location);
  // The driver substitutes its nearest mode.
  return {.kind = InputKind::camera,
          .display_name = "V4L2 device " + location,
          .url = location,
          .is_device = true,
          .options = {{"video_size", "1280x720"}, {"framerate", "30"}}};
}

}  // namespace

Input resolve_input(const std::string& location,
                    const std::map<std::string, std::string>& options) {
  Input input = resolve_location(location);
  for (const auto& [key, value] : options) input.options[key] = value;
  check_srt_passphrase(input);
  if (input.kind == InputKind::listener) check_listener(input);
  return input;
}

}  // namespace ridgecast::media
