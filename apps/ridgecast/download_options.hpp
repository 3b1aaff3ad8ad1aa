#pragma once

#include "media/codec/video_file_writer.hpp"
#include "media/transfer/download.hpp"
#include "media/transfer/download_report.hpp"
#include "media/transfer/skipped_versions.hpp"
#include "media_options.hpp"

namespace ridgecast::cli {

/// The options and the work that get and export share.
struct DownloadOptions : CommonOptions {
  std::filesystem::path socket_path;
  std::string name;
  std::filesystem::path video_path;
  bool should_replace = false;
  media::VideoEncoding encoding = media::VideoEncoding::compatible;
  std::filesystem::path raw_directory;
  unsigned layer_count = kMaxLayerCount;
  Duration timeout = 30s;

  /// Adds every option but --raw.
  void add_download_options(CLI::App& command);
  media::DownloadSettings make_download_settings() const {
    return {socket_path, timeout, catch_stop_signals()};
  }
};

/// Writes `selections`, one after another, to the outputs in `options`. Throws Failure if it can
/// fetch no segment or, with --raw, not all of them.
media::DownloadReport write_selections(const std::vector<media::Selection>& selections,
                                       const DownloadOptions& options,
                                       media::Downloader& downloader);

/// Runs write_selections() and prints its report. Gaps end the command with kExitIncomplete.
void save_selections(const std::vector<media::Selection>& selections,
                     const DownloadOptions& options,
                     const std::vector<media::SkippedVersion>& skipped_versions = {});
/// As save_selections(), for a clip or for all versions of a feed.
void save_whole_name(control::Client& client, const ndn::Name& name,
                     const DownloadOptions& options);
void print_skipped_version(const media::SkippedVersion& version);

}  // namespace ridgecast::cli
