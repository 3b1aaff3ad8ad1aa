#pragma once

#include <map>
#include <optional>

#include "media/codec/ffmpeg.hpp"
#include "media/codec/input.hpp"
#include "media/codec/log_listener.hpp"
#include "media/codec/piped_movie_scanner.hpp"
#include "media/codec/recording_stream.hpp"

namespace ridgecast::media {

/// Compares what a file or a pipe declares with what is read from it. Its checks throw Failure
/// (invalid_input).
class TruncationDetector {
 public:
  explicit TruncationDetector(const Input& input) : input_(input) {}

  /// Reads the size that a Matroska, ASF or SWF header declares. The input stream of `context` has
  /// just been opened, and stays at its start. Close `context` before this object.
  void inspect_header(AVFormatContext& context);
  /// Returns true if that header is a DASH manifest whose segments are parts of one file.
  bool has_byte_ranges() const { return has_byte_ranges_; }
  /// Call it once `context` is open. It keeps the end of a pipe whose demuxer passes over it with
  /// no error.
  void record_format(AVFormatContext& context);
  /// The result must exist while libavformat reads packets.
  LogListener watch_log();
  /// Notes a playlist's segment that cannot be opened, from the `format` of a log message.
  void record_missing_segment(std::string_view format);
  /// `packet` has timestamps in kMicroseconds.
  void record_packet(const AVPacket& packet, bool is_video);
  /// Makes check_end() report damage.
  void record_skipped_data() { has_skipped_data_ = true; }
  /// Throws if the header or the index needs more than `byte_count` bytes.
  void check_size(AVFormatContext& context, std::int64_t byte_count) const;
  /// Call it after the last packet. A program that writes to a pipe cannot correct its estimate of
  /// the duration, so a pipe that is shorter only gets a notice, unless its header is finalized.
  void check_end(AVFormatContext& context, const AVStream* video,
                 const NoticeHandler& on_notice) const;
  /// Returns the duration of the recorded packets.
  Duration get_duration(const AVFormatContext& context) const;

 private:
  /// Checks what follows the last packet. `stream` starts at byte `first_offset` of the input.
  void check_tail(const AVInputFormat& format, AVIOContext& stream,
                  std::int64_t first_offset) const;
  void check_pipe_tail(const AVFormatContext& context) const;
  /// Checks an MP4 input. Returns true if a pipe had more bytes after its last fragment than an
  /// index takes.
  bool check_movie(const AVFormatContext& context) const;
  void check_duration(const AVFormatContext& context, const AVStream* video,
                      const NoticeHandler& on_notice) const;
  void check_piped_movie(AVIOContext& stream) const;
  /// Returns true if the format skips or accepts zeroed data with no error, and there was some.
  bool has_zeroed_data(const AVFormatContext& context) const;
  void record_picture_time(Duration time);
  void record_picture_flags(const AVPacket& packet);
  std::int64_t count_bytes(AVIOContext& stream) const;
  /// Returns the end of the last picture of `video`, whose packets may state too short a duration.
  Duration estimate_video_end(const AVStream* video) const;

  const Input& input_;
  std::optional<RecordingStream> pipe_recording_;
  /// Present for an MP4 file in a pipe.
  std::optional<PipedMovieScanner> movie_scanner_;
  /// Present for a resynchronizing format in a pipe.
  std::optional<PipedContainerScanner> container_scanner_;
  /// Whether the format is a raw Annex B stream, and whether a packet has a long run of zeros.
  bool is_raw_bitstream_ = false;
  bool has_zero_run_ = false;
  std::int64_t declared_size_ = 0;
  bool has_byte_ranges_ = false;
  bool is_duration_final_ = false;
  Duration end_ = Duration::min();
  std::int64_t picture_count_ = 0;
  /// The decoding time of the last picture, and its distance from that of the one before.
  std::optional<Duration> picture_time_;
  Duration picture_interval_{};
  Duration max_picture_interval_{};
  bool has_gap_before_picture_ = false;
  /// The sum of the steps by which the pictures' timestamps restarted.
  Duration restart_total_{};
  std::int64_t packet_count_ = 0;
  std::map<int, Duration> track_durations_;  ///< By stream index.
  /// The position that follows the packets in the input.
  std::int64_t end_offset_ = 0;
  bool has_skipped_data_ = false;
  bool has_missing_segment_ = false;
  /// The MP4 demuxer skips a second header, and says so only in its log.
  bool has_second_movie_ = false;
  /// Whether any packet had AV_PKT_FLAG_CORRUPT, and whether a picture had it that is far from a
  /// key frame or near a gap.
  bool has_flagged_packet_ = false;
  bool has_flag_between_key_frames_ = false;
  /// The first such picture since the last key frame.
  std::optional<std::int64_t> flagged_picture_index_;
  bool is_last_packet_partial_ = false;
  /// The Matroska demuxer drops a partial block, and says so only in its log.
  bool has_partial_block_ = false;
  /// Where the last picture that has a DV header should end.
  std::int64_t dv_end_offset_ = 0;
};

}  // namespace ridgecast::media
