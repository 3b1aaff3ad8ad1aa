#include "media/transfer/download_output.hpp"

#include "media/codec/subtitle_muxer.hpp"
#include "media/transfer/digest_list.hpp"
#include "runtime/files.hpp"

namespace ridgecast::media {
namespace {

namespace fs = std::filesystem;

class VideoOutput final : public DownloadOutput {
 public:
  VideoOutput(const fs::path& path, std::span<const FrameSize> layer_sizes, VideoEncoding encoding)
      : file_(path),
        container_name_(get_container_name(path)),
        writer_(file_.get_path(), container_name_, layer_sizes, encoding) {}

  void add_segment(SegmentNumber /*number*/, std::span<const Bytes> payloads) override {
    writer_.write_segment(payloads);
    duration_ = get_or_throw(append_cues(cues_, payloads.front(), duration_));
  }

  void commit_output(const PartialOutput::RenameCheck& before_rename) override {
    writer_.finish_file();
    // A container lists its tracks first, but a feed's captions can begin at any time.
    if (!cues_.empty()) add_subtitle_track(file_.get_path(), container_name_, cues_);
    file_.commit_output(before_rename);
  }

 private:
  PartialOutput file_;
  const char* container_name_;
  VideoFileWriter writer_;
  std::vector<Cue> cues_;
  Duration duration_{};
};

class RawOutput final : public DownloadOutput {
 public:
  explicit RawOutput(const fs::path& path) : directory_(path) {
    fs::create_directory(directory_.get_path());
    digests_ = std::make_unique<DigestList>(directory_.get_path() / "SHA256SUMS");
  }

  void add_segment(SegmentNumber number, std::span<const Bytes> payloads) override {
    for (std::size_t layer = 0; layer < payloads.size(); ++layer) {
      create_file(directory_.get_path() / get_layer_file_name(number, layer),
                  to_string_view(payloads[layer]), FileAccess::world_readable);
    }
    digests_->add_segment(number, payloads);
  }

  void commit_output(const PartialOutput::RenameCheck& before_rename) override {
    directory_.commit_output(before_rename);
  }

 private:
  PartialOutput directory_;
  std::unique_ptr<DigestList> digests_;
};

}  // namespace

std::unique_ptr<DownloadOutput> create_video_output(const fs::path& path, const Stream& stream,
                                                    unsigned layer_count, VideoEncoding encoding) {
  if (fs::exists(path) && !fs::is_regular_file(path)) {
    throw_invalid_input("{} exists and is not a regular file", path.string());
  }
  const MediaParameters parameters = get_or_throw(decode_media_parameters(stream.media_parameters));
  const std::span sizes(parameters.layer_sizes);
  return std::make_unique<VideoOutput>(
      path, sizes.first(std::min<std::size_t>(layer_count, sizes.size())), encoding);
}

std::unique_ptr<DownloadOutput> create_raw_output(const fs::path& directory) {
  if (fs::exists(directory)) throw_invalid_input("{} already exists", directory.string());
  return std::make_unique<RawOutput>(directory);
}

}  // namespace ridgecast::media
