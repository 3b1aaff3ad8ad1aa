#pragma once

#include "download_options.hpp"

namespace ridgecast::cli {

/// Saves each clip and each version of a feed under the prefix `options.name` in the directory
/// `options.video_path`, except what is complete there, and prints the result.
void archive_site(const DownloadOptions& options);

}  // namespace ridgecast::cli
