#pragma once

#include <filesystem>
#include <map>

#include "media/codec/track_reencoder.hpp"
#include "media/format/layer_payload.hpp"

namespace ridgecast::media {

/// Returns the libavformat muxer for the extension of `path`: .mp4, .mkv or .webm. Throws Failure
/// (invalid_input) for any other.
const char* get_container_name(const std::filesystem::path& path);

/// Returns the picture size of the segment that consists of the layers in `payloads`.
FrameSize measure_frame_size(std::span<const Bytes> payloads);

/// Returns the duration in the header of the video file at `path`, or 0 if it has none.
Duration read_file_duration(const std::filesystem::path& path);

enum class VideoEncoding {
  /// Re-encoded to one layer: H.264 and AAC in MP4, H.264 and Opus in Matroska, VP9 and Opus in
  /// WebM.
  compatible,
  /// The stored layered VP9 and Opus, which VLC and some hardware decoders cannot play.
  stored,
};

struct OutputSettings {
  /// With a protocol of libavformat, such as `file:`.
  std::string url;
  const char* container_name = nullptr;
  /// Completes "cannot ..." in an error.
  std::string action;
  /// For the video and the audio. A track whose settings have no `name` is copied.
  std::array<EncoderSettings, 2> encoders;
  AVIOInterruptCB interrupt{};
};

/// Writes segments to an ordinary, seekable video file, or to a connection.
class VideoFileWriter {
 public:
  VideoFileWriter(const std::filesystem::path& path, const char* container_name,
                  std::span<const FrameSize> layer_sizes, VideoEncoding encoding);
  VideoFileWriter(const OutputSettings& settings, std::span<const FrameSize> layer_sizes);
  VideoFileWriter(const VideoFileWriter&) = delete;

  /// Appends the segment that consists of the layers in `payloads`. `before_frame` can pace it.
  void write_segment(
      std::span<const Bytes> payloads, const std::function<void()>& before_frame = [] {});
  /// Writes the index and closes the file, which is incomplete until then.
  void finish_file();

 private:
  static void free_context(AVFormatContext** context);
  void add_track(const AVStream& stored, const EncoderSettings& settings);
  void write_packet(int stream_index, AVPacket& packet);
  void write_sample(int stream_index, const Bytes& sample, std::int64_t sample_index,
                    bool is_key_frame);

  std::string action_;
  FfmpegPtr<AVFormatContext, free_context> context_;
  /// Owns the streams that describe the stored tracks.
  FfmpegPtr<AVFormatContext, free_context> stored_context_{avformat_alloc_context()};
  std::map<int, TrackReencoder> reencoders_;  ///< By stream index.
  std::int64_t frame_count_ = 0;
  std::int64_t packet_count_ = 0;
};

}  // namespace ridgecast::media
