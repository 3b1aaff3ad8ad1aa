#pragma once

#include "download_options.hpp"

namespace ridgecast::cli {

/// Saves each set of the line-up that has ended as one file in the directory `options.video_path`.
/// With `options.name`, it saves only the sets of that feed.
void export_sets(const DownloadOptions& options);

}  // namespace ridgecast::cli
