#include <regex>

#include "content/naming.hpp"
#include "media/transfer/restreamer.hpp"
#include "media_options.hpp"
#include "name_lookup.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

struct RestreamOptions : CommonOptions {
  std::filesystem::path socket_path;
  std::string name;
  std::string url;
  std::string size = "1280x720";
  unsigned video_kbps = media::RestreamSettings().video_kbps;
};

media::FrameSize parse_frame_size(const std::string& text) {
  constexpr int kMinSide = 64, kMaxSide = 1920;
  const auto is_valid_side = [](int side) {
    return side >= kMinSide && side <= kMaxSide && side % 2 == 0;
  };
  std::smatch match;
  if (!std::regex_match(text, match, std::regex(R"((\d{1,4})x(\d{1,4}))")) ||
      !is_valid_side(std::stoi(match[1])) || !is_valid_side(std::stoi(match[2]))) {
    throw_invalid_input("--size '{}' is not WIDTHxHEIGHT with even sides from {} to {}", text,
                        kMinSide, kMaxSide);
  }
  return {static_cast<std::uint16_t>(std::stoi(match[1])),
          static_cast<std::uint16_t>(std::stoi(match[2]))};
}

void run_restream(const RestreamOptions& options) {
  media::RestreamSettings settings{
      .socket_path = options.socket_path,
      .name = get_or_throw(ndn::Name::parse_uri(options.name)),
      .url = options.url,
      .size = parse_frame_size(options.size),
      .video_kbps = options.video_kbps,
      .on_notice = [](const std::string& text) { std::fputs((text + '\n').c_str(), stderr); }};
  media::get_service_container(options.url);
  control::Client client(options.socket_path);
  if (parse_version(settings.name) ||
      wait_for_name(client, settings.name)->kind != StreamKind::live)
    throw_invalid_input("NAME {} must be a live feed, without a version", options.name);
  settings.should_stop = catch_stop_signals();
  const media::RestreamReport report = media::restream_feed(settings);
  options.print_result(
      {{"segment_count", report.sent_segment_count}, {"connection_count", report.connection_count}},
      fmt::format("Sent {} s of video on {} connections.",
                  kSegmentDuration * report.sent_segment_count / 1s, report.connection_count));
}

}  // namespace

void add_restream_command(CLI::App& app) {
  auto [command, options] = add_command(
      app,
      {"restream",
       "Send a live feed to an RTMP or SRT service as H.264 and AAC, until interrupted",
       {"ridgecast restream /hartwell/live/main rtmp://live.example.org/app/STREAM-KEY",
        "ridgecast restream /hartwell/live/main srt://studio.example.org:9000 --size 1920x1080"}},
      run_restream);
  command.add_option("NAME", options.name, "Name of the feed")->required();
  command.add_option("URL", options.url, "rtmp://, rtmps:// or srt://")->required();
  command.add_option("--size", options.size, "Every picture is scaled to fit it")
      ->type_name("WIDTHxHEIGHT")
      ->capture_default_str();
  command.add_option("--kbps", options.video_kbps, "Rate of the video; the sound adds 128")
      ->check(CLI::Range(100, 20'000))
      ->capture_default_str();
  add_socket_option(command, options.socket_path);
}

}  // namespace ridgecast::cli
