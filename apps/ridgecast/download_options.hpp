#pragma once

#include "media/codec/video_file_writer.hpp"
#include "media/transfer/selection.hpp"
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
};

/// Writes `selections`, one after another, to the outputs in `options` and prints the result.
void save_selections(const std::vector<media::Selection>& selections,
                     const DownloadOptions& options);

}  // namespace ridgecast::cli
