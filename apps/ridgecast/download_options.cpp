#include "download_options.hpp"

#include "control/json.hpp"
#include "media/transfer/download.hpp"
#include "media/transfer/download_output.hpp"
#include "progress.hpp"

namespace ridgecast::cli {
namespace {

using Outputs = std::vector<std::unique_ptr<media::DownloadOutput>>;

Outputs create_outputs(const DownloadOptions& options, const Stream& stream, unsigned layer_count) {
  Outputs outputs;
  if (!options.video_path.empty()) {
    if (!options.should_replace && std::filesystem::exists(options.video_path)) {
      throw_invalid_input("{} exists; pass --force to replace it", options.video_path.string());
    }
    outputs.push_back(
        media::create_video_output(options.video_path, stream, layer_count, options.encoding));
  }
  if (!options.raw_directory.empty()) {
    outputs.push_back(media::create_raw_output(options.raw_directory));
  }
  return outputs;
}

}  // namespace

void DownloadOptions::add_download_options(CLI::App& command) {
  command.add_option("NAME", name, "Name, with or without a version")->required();
  command.add_option("-o,--output", video_path, "File to create: .mp4, .mkv or .webm")
      ->type_name("FILE");
  command.add_flag("--force", should_replace, "Replace an existing FILE");
  command.add_flag_callback(
      "--copy", [this] { encoding = media::VideoEncoding::stored; },
      "Write the stored VP9 and Opus without re-encoding; VLC cannot play them");
  command.add_option("--layers", layer_count, "Number of layers, from the base up")
      ->check(CLI::Range(1U, kMaxLayerCount))
      ->capture_default_str();
  add_duration_option(command, "--timeout", timeout,
                      "Fail when nothing has arrived for this long (default: 30s)");
  add_socket_option(command, socket_path);
}

void save_selections(const std::vector<media::Selection>& selections,
                     const DownloadOptions& options) {
  media::DownloadSettings settings{options.socket_path, options.layer_count, options.timeout,
                                   catch_stop_signals()};
  media::SegmentRange total;
  std::vector<StreamPtr> streams;
  for (const auto& [stream, segments] : selections) {
    settings.layer_count = std::min<unsigned>(settings.layer_count, stream->layer_kbps.size());
    total.count += segments.count;
    total.duration += segments.duration;
    streams.push_back(stream);
  }

  const Outputs outputs = create_outputs(options, *streams.front(), settings.layer_count);
  SegmentNumber saved_count = 0;
  for (Progress progress; const media::Selection& selection : selections) {
    download_segments(selection, settings, [&](SegmentNumber number, const auto& payloads) {
      for (const auto& output : outputs) output->add_segment(number, payloads);
      progress.show_fraction("Fetching", ++saved_count, total.count);
    });
  }
  for (const auto& output : outputs) output->commit_output();

  const auto& path = options.video_path.empty() ? options.raw_directory : options.video_path;
  options.print_result({{"streams", streams},
                        {"segment_count", total.count},
                        {"duration", total.duration},
                        {"layer_count", settings.layer_count}},
                       fmt::format("Wrote {} ({:.1f} s; layers: {})", path.string(),
                                   to_seconds(total.duration), settings.layer_count));
}

}  // namespace ridgecast::cli
