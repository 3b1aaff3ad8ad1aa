#pragma once

#include <atomic>
#include <optional>
#include <set>

#include "media/codec/input.hpp"
#include "media/codec/picture_size_probe.hpp"
#include "media/codec/stream_key_check.hpp"
#include "media/codec/timestamp_corrector.hpp"
#include "media/codec/track_selector.hpp"
#include "media/codec/transport_history.hpp"
#include "media/codec/truncation_detector.hpp"

namespace ridgecast::media {

/// What one pass over a file has read.
struct FileSummary {
  Duration duration{};
  PictureSize largest_picture;
  /// One for each packet of any track.
  std::vector<std::uint32_t> packet_checksums;
};

/// Reads the main video, audio and subtitle tracks of a file or of one connection. Its functions
/// throw Failure (invalid_input) for bad data or a failed connection.
class Demuxer {
 public:
  /// Blocking calls poll `is_stop_requested` and fail once it returns true. With `verified_file`,
  /// which must outlive this object, reads fail unless the file still begins with those packets.
  Demuxer(const Input& input, bool is_live, std::function<bool()> is_stop_requested,
          NoticeHandler on_notice, const FileSummary* verified_file = nullptr);
  Demuxer(const Demuxer&) = delete;

  const AVStream& get_stream(const AVPacket& packet) const {
    return *context_->streams[packet.stream_index];
  }
  /// Returns true if there is an audio track, or if a format that declares no tracks has only just
  /// begun. A track can still appear after this returns false.
  bool is_audio_expected() const;
  bool has_subtitle_track() const { return subtitles_ != nullptr; }
  /// Returns true for MP4, whose tracks alternate in chunks as long as a key frame interval.
  bool is_fragmented() const;
  /// Returns a notice for each track whose packets have been dropped so far.
  const std::set<std::string>& get_track_notices() const { return track_notices_; }
  /// Returns the next packet of these tracks, with timestamps in kMicroseconds, or null at the end
  /// of the input. After kReadTimeout without data, it polls `should_disconnect`.
  PacketPtr read_packet(std::function<bool()> should_disconnect);
  /// Makes a blocked or later read fail. Any thread may call it.
  void cancel_reading() { is_interrupted_ = true; }
  /// Returns false once a read has failed or met the end, although packets may remain.
  bool is_open() const;
  /// After the last packet, throws if a read error ended the input, if it had no video, or if it
  /// is a truncated recording.
  void check_end() const;
  /// Reads a whole file, and decodes only some key frames. Throws if it is truncated.
  FileSummary verify_file();

 private:
  bool should_interrupt();
  using ContextPtr = FfmpegPtr<AVFormatContext, avformat_close_input>;
  ContextPtr open_input();
  void inspect_first_stream(AVFormatContext& context);
  void check_format(const AVFormatContext& context) const;
  void check_unchanged(const AVPacket* packet) const;
  std::string describe_missing_video() const;
  PacketPtr read_container_packet();
  /// Returns true if a subtitle for the first of `packets_` may be unread.
  bool may_precede_subtitle() const;
  void select_next_packets();
  void record_dropped_track(const AVStream& stream);
  /// Queues `packets`, which `track` has selected after those of `previous_stream`.
  void continue_track(const TrackSelector& track, const AVStream* previous_stream,
                      std::deque<PacketPtr> packets);
  void queue_packet(PacketPtr packet);

  const Input& input_;
  bool is_real_time_;
  std::function<bool()> is_stop_requested_;
  std::optional<std::chrono::steady_clock::time_point> read_deadline_;
  std::function<bool()> should_disconnect_;
  std::atomic<bool> is_interrupted_ = false;
  NoticeHandler on_notice_;
  const FileSummary* verified_file_;
  std::size_t read_packet_count_ = 0;
  TruncationDetector truncation_detector_{input_};
  /// Present while a listener with a stream key opens a connection.
  std::optional<StreamKeyCheck> key_check_;
  decltype(AVFormatContext::io_open) open_stream_ = nullptr;
  /// Present for MPEG-TS.
  std::optional<TransportHistory> history_;
  ContextPtr context_;
  TrackSelector video_;
  TrackSelector audio_;
  const AVStream* subtitles_;
  TimestampCorrector corrector_;
  std::deque<PacketPtr> packets_;
  std::map<int, std::uint64_t> packet_counts_;  ///< By stream index.
  std::set<std::string> track_notices_;
  /// Of the last read. An error is thrown once `packets_` is empty.
  int read_status_ = 0;
};

/// A listener's address cannot be bound, so waiting for another sender is useless.
class BindFailure : public Failure {
 public:
  using Failure::Failure;
};

}  // namespace ridgecast::media
