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

media::NameSelection resume_selection(media::NameSelection selection,
                                      const DownloadOptions& options) {
  if (selection.whole_feed_name &&
      std::filesystem::is_directory(options.video_path.string() + ".partial")) {
    control::Client client(options.socket_path);
    media::add_expired_versions(client, media::DownloadSpool(options.video_path), selection);
  }
  return selection;
}

void release_spool(const media::DownloadSpool& spool, const media::NameSelection& selection,
                   const media::DownloadReport& report, const std::filesystem::path& video_path) {
  for (const auto& [id, name] : selection.withdrawn_versions) spool.remove_stream(id);
  const std::size_t unsaved_count = spool.remove_if_saved(report.get_contents());
  if (unsaved_count == 0) return;
  spool.sync_segments();
  fmt::print(stderr,
             "warning: {}.partial is kept, because {} of its segments are absent from the file or "
             "have more layers; {}\n",
             video_path.string(), unsaved_count,
             selection.unknown_streams.empty()
                 ? "delete that directory if they are not needed"
                 : fmt::format("it has {} versions that this node does not know, which the same "
                               "command on a pole may save",
                               selection.unknown_streams.size()));
}

}  // namespace

void DownloadOptions::add_download_options(CLI::App& command) {
  command.add_option("NAME", name, "Name, with or without a version")->required();
  command.add_option("-o,--output", video_path, "File to create: .mp4, .mkv or .webm")
      ->type_name("FILE");
  command.add_flag_callback(
      "--force", [this] { replacement = media::Replacement::any_file; },
      "Replace an existing FILE");
  command.add_flag_callback(
      "--copy", [this] { encoding = media::VideoEncoding::stored; },
      "Write the stored VP9 and Opus without re-encoding; VLC cannot play them");
  command.add_option("--layers", layer_count, "Number of layers, from the base up")
      ->check(CLI::Range(1U, kMaxLayerCount))
      ->capture_default_str();
  add_duration_option(command, "--timeout", timeout,
                      "Stop waiting when nothing has arrived for this long (default: 30s)");
  command
      .add_option("--spare-poles", spare_pole_count,
                  "Number of poles that have a key, are off and have never stored video")
      ->type_name("N")
      ->check(CLI::Range(0U, kCustodyCopyCount - 1));
  add_socket_option(command, socket_path);
  command.footer(
      command.get_footer() +
      "\nStatus 3: the output has gaps, which are listed. Repeat the command to resume.");
}

media::DownloadReport write_selections(
    const media::NameSelection& name_selection, const DownloadOptions& options,
    media::Downloader& downloader,
    const std::function<void(const media::DownloadReport&)>& on_committed) {
  const media::NameSelection resumed = resume_selection(name_selection, options);
  std::vector<media::Selection> selections = resumed.parts;
  unsigned layer_count = options.layer_count;
  for (const media::Selection& selection : selections) {
    layer_count = std::min<unsigned>(layer_count, selection.stream->layer_kbps.size());
  }
  const Stream& stream = *std::ranges::max(selections, {}, get_pixel_count).stream;
  const Outputs outputs = create_outputs(options, stream, layer_count);
  const auto spool = options.raw_directory.empty()
                         ? std::make_unique<media::DownloadSpool>(options.video_path)
                         : nullptr;
  SegmentNumber total_count = 0;
  for (media::Selection& selection : selections) {
    if (spool) spool->extend_selection(selection);
    total_count += selection.segments.count;
  }
  const media::OutputGuard guard(options.video_path, options.replacement, spool.get(), selections,
                                 layer_count, resumed.withdrawn_versions);
  for (const auto& [id, name] : resumed.withdrawn_versions)
    fmt::print(stderr, "{} has been withdrawn since the last attempt, and is left out\n",
               name.to_uri());

  media::DownloadReport report(layer_count);
  SegmentNumber visited_count = 0;
  for (Progress progress; const media::Selection& selection : selections) {
    const auto on_segment = [&](SegmentNumber number, const control::LayerPayloads& payloads) {
      report.add_segment(selection, number, payloads.size());
      if (number >= selection.segments.first) ++visited_count;
      progress.show_fraction("Fetching", visited_count, total_count);
      if (payloads.empty()) return;
      for (const auto& output : outputs) output->add_segment(number, payloads);
    };
    if (spool && (selection.stream->kind == StreamKind::live || selection.stream->retain_until))
      spool->save_stream(selection.stream);
    downloader.download_segments({selection, layer_count, spool.get(), on_segment});
    report.finish_selection(selection);
  }
  if (report.get_contents().empty()) {
    throw Failure(ErrorCode::not_found,
                  fmt::format("cannot fetch segment {} or any later one of {}",
                              selections.front().segments.first, stream.name.to_uri()));
  }
  const bool is_final = report.is_complete() && name_selection.has_all_versions();
  // The next attempt writes the file again, from these segments.
  if (spool && !is_final) spool->sync_segments();
  const auto before_rename = [&](const std::filesystem::path& new_path) {
    if (is_directory(new_path)) return;
    if (spool) spool->record_output(new_path, report.get_contents());
    guard.check_new_output(new_path, report);
  };
  for (const auto& output : outputs) output->commit_output(before_rename);
  if (on_committed) on_committed(report);
  if (spool && is_final) release_spool(*spool, resumed, report, options.video_path);
  return report;
}

void print_skipped_version(const media::SkippedVersion& version) {
  fmt::print(stderr, "Skipped {}: {}\n", version.versioned_name.to_uri(), version.message);
}

void save_selections(const media::NameSelection& selection, const DownloadOptions& options) {
  media::Downloader downloader(options.make_download_settings());
  const media::DownloadReport report = write_selections(selection, options, downloader);
  const auto& path = options.video_path.empty() ? options.raw_directory : options.video_path;
  const bool is_complete = report.is_complete() && selection.has_all_versions();
  Json result = report.to_json();
  result["is_complete"] = is_complete;
  result["is_list_complete"] = !selection.coverage_error;
  result["failures"] = selection.skipped_versions;
  std::ranges::for_each(selection.skipped_versions, print_skipped_version);
  if (selection.coverage_error) fmt::print(stderr, "warning: {}\n", *selection.coverage_error);
  options.print_result(result, report.format_text(path));
  if (!is_complete) throw CLI::RuntimeError(kExitIncomplete);
}

}  // namespace ridgecast::cli
