#pragma once

#include "download_options.hpp"

namespace ridgecast::cli {

/// Saves each clip and each version of a feed under the prefix `options.name` in the directory
/// `options.video_path`, except what is complete there, and prints the result.
void archive_site(const DownloadOptions& options);
/// Repeats archive_site(), at most once in `interval`, until SIGINT or SIGTERM arrives. The exit
/// status is that of the last pass.
void follow_site(const DownloadOptions& options, Duration interval);

}  // namespace ridgecast::cli
