#pragma once

#include <filesystem>

#include "content/stream.hpp"
#include "media/codec/video_file_writer.hpp"
#include "media/transfer/partial_output.hpp"

namespace ridgecast::media {

/// A destination for downloaded segments. It does not appear until commit_output().
class DownloadOutput {
 public:
  virtual ~DownloadOutput() = default;
  virtual void add_segment(SegmentNumber number, std::span<const Bytes> payloads) = 0;
  /// See PartialOutput::commit_output().
  virtual void commit_output(const PartialOutput::RenameCheck& before_rename) = 0;
};

/// A video file of `layer_count` layers, in the container that the extension of `path` names.
std::unique_ptr<DownloadOutput> create_video_output(const std::filesystem::path& path,
                                                    const Stream& stream, unsigned layer_count,
                                                    VideoEncoding encoding);
/// A directory with each layer payload as a file, and their DigestList as SHA256SUMS.
std::unique_ptr<DownloadOutput> create_raw_output(const std::filesystem::path& directory);

}  // namespace ridgecast::media
