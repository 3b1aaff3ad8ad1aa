#include "download_options.hpp"

#include "control/json.hpp"
#include "media/format/media_parameters.hpp"
#include "media/transfer/download_output.hpp"
#include "progress.hpp"

namespace ridgecast::cli {
namespace {

using Outputs = std::vector<std::unique_ptr<media::DownloadOutput>>;

int get_pixel_count(const media::Selection& selection) {
  const media::FrameSize size =
      get_or_throw(media::decode_media_parameters(selection.stream->media_parameters))
          .layer_sizes.back();
  return size.width * size.height;
}

Outputs create_outputs(const DownloadOptions& options, const Stream& stream, unsigned layer_count) {
  Outputs outputs;
  if (!options.video_path.empty()) {
    outputs.push_back(
        media::create_video_output(options.video_path, stream, layer_count, options.encoding));
  }
  if (!options.raw_directory.empty()) {
    outputs.push_back(media::create_raw_output(options.raw_directory));
  }
  return outputs;
}

/// Returns null with --raw. Throws Failure if the download must not replace an existing file.
std::unique_ptr<media::DownloadSpool> open_spool(const std::vector<media::Selection>& selections,
                                                 const DownloadOptions& options) {
  std::unique_ptr<media::DownloadSpool> spool;
  if (options.raw_directory.empty())
    spool = std::make_unique<media::DownloadSpool>(options.video_path);
  if (!options.should_replace && exists(options.video_path) &&
      !(spool && spool->can_replace_output(selections))) {
    throw_invalid_input("{} exists; pass --force to replace it", options.video_path.string());
  }
  return spool;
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
                      "Stop waiting when nothing has arrived for this long (default: 30s)");
  add_socket_option(command, socket_path);
  command.footer(
      command.get_footer() +
      "\nStatus 3: the output has gaps, which are listed. Repeat the command to resume.");
}

media::DownloadReport write_selections(const std::vector<media::Selection>& selections,
                                       const DownloadOptions& options,
                                       media::Downloader& downloader) {
  unsigned layer_count = options.layer_count;
  SegmentNumber total_count = 0;
  for (const media::Selection& selection : selections) {
    layer_count = std::min<unsigned>(layer_count, selection.stream->layer_kbps.size());
    total_count += selection.segments.count;
  }
  const Stream& stream = *std::ranges::max(selections, {}, get_pixel_count).stream;
  const Outputs outputs = create_outputs(options, stream, layer_count);
  const auto spool = open_spool(selections, options);

  media::DownloadReport report(layer_count);
  SegmentNumber visited_count = 0;
  for (Progress progress; const media::Selection& selection : selections) {
    const auto on_segment = [&](SegmentNumber number, const control::LayerPayloads& payloads) {
      report.add_segment(selection, number, payloads.size());
      progress.show_fraction("Fetching", ++visited_count, total_count);
      if (payloads.empty()) return;
      for (const auto& output : outputs) output->add_segment(number, payloads);
    };
    downloader.download_segments({selection, layer_count, spool.get(), on_segment});
    report.finish_selection(selection);
  }
  if (report.get_segment_count() == 0) {
    throw Failure(ErrorCode::not_found,
                  fmt::format("cannot fetch segment {} or any later one of {}",
                              selections.front().segments.first, stream.name.to_uri()));
  }
  for (const auto& output : outputs) output->commit_output();
  if (spool) report.is_complete() ? spool->remove_contents() : spool->record_output();
  return report;
}

void print_skipped_version(const media::SkippedVersion& version) {
  fmt::print(stderr, "Skipped {}: {}\n", version.versioned_name.to_uri(), version.message);
}

void save_whole_name(control::Client& client, const ndn::Name& name,
                     const DownloadOptions& options) {
  const auto selections = media::select_across_versions(client, name, {});
  const bool is_feed = selections.front().stream->kind == StreamKind::live;
  save_selections(selections, options,
                  is_feed ? media::list_untrusted_feed_versions(client, name)
                          : std::vector<media::SkippedVersion>());
}

void save_selections(const std::vector<media::Selection>& selections,
                     const DownloadOptions& options,
                     const std::vector<media::SkippedVersion>& skipped_versions) {
  media::Downloader downloader(options.make_download_settings());
  const media::DownloadReport report = write_selections(selections, options, downloader);
  const auto& path = options.video_path.empty() ? options.raw_directory : options.video_path;
  const bool is_complete = report.is_complete() && skipped_versions.empty();
  Json result = report.to_json();
  result["is_complete"] = is_complete;
  result["failures"] = skipped_versions;
  std::ranges::for_each(skipped_versions, print_skipped_version);
  options.print_result(result, report.format_text(path));
  if (!is_complete) throw CLI::RuntimeError(kExitIncomplete);
}

}  // namespace ridgecast::cli
