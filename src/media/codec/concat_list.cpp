#include "media/codec/concat_list.hpp"

#include <filesystem>
#include <fstream>
#include <utility>

#include "media/codec/ffmpeg.hpp"

extern "C" {
#include <libavutil/avstring.h>
}

namespace ridgecast::media {
namespace {

/// Reads one word with libavformat's quoting rules, and advances `text`.
std::string read_concat_token(const char*& text) {
  const std::unique_ptr<char, decltype(&av_free)> token(av_get_token(&text, " \t\r\n"), av_free);
  if (!token) throw std::bad_alloc();
  return token.get();
}

}  // namespace

std::vector<Input> list_whole_parts(const Input& list) {
  const std::filesystem::path path = list.url.substr(list.url.find(':') + 1);
  std::ifstream file(path);
  std::vector<Input> parts;
  bool is_part_listed = false;
  for (std::string line; std::getline(file, line);) {
    const char* text = line.c_str();
    const std::string directive = read_concat_token(text);
    if (directive == "outpoint" && std::exchange(is_part_listed, false)) parts.pop_back();
    if (directive != "file") continue;
    const std::string name = (path.parent_path() / read_concat_token(text)).string();
    parts.push_back({InputKind::file, name, "file:" + name});
    is_part_listed = true;
  }
  return parts;
}

}  // namespace ridgecast::media
