#pragma once

#include "media/codec/video_file_writer.hpp"
#include "media/transfer/download.hpp"
#include "media/transfer/name_selection.hpp"
#include "media/transfer/output_guard.hpp"
#include "media_options.hpp"

namespace ridgecast::cli {

/// The options and the work that get and export share.
struct DownloadOptions : CommonOptions {
  std::filesystem::path socket_path;
  std::string name;
  std::filesystem::path video_path;
  media::Replacement replacement = media::Replacement::own_output;
  media::VideoEncoding encoding = media::VideoEncoding::compatible;
  std::filesystem::path raw_directory;
  unsigned layer_count = kMaxLayerCount;
  Duration timeout = 30s;
  unsigned spare_pole_count = 0;

  /// Adds every option but --raw.
  void add_download_options(CLI::App& command);
  media::DownloadSettings make_download_settings() const {
    return {socket_path, timeout, catch_stop_signals()};
  }
};

/// Writes the selected parts, one after another, to the outputs in `options`, and syncs them.
/// Throws Failure if it can fetch no segment or, with --raw, not all of them. `on_committed` runs
/// once the outputs have their names, while a repeat could still resume.
media::DownloadReport write_selections(
    const media::NameSelection& name_selection, const DownloadOptions& options,
    media::Downloader& downloader,
    const std::function<void(const media::DownloadReport&)>& on_committed = {});

/// Runs write_selections() and prints its report. Gaps end the command with kExitIncomplete.
void save_selections(const media::NameSelection& selection, const DownloadOptions& options);
void print_skipped_version(const media::SkippedVersion& version);

}  // namespace ridgecast::cli
