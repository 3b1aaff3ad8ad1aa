#pragma once

#include <atomic>
#include <set>

#include "media/codec/packet_buffer.hpp"
#include "media/codec/pipe_pacer.hpp"
#include "media/codec/sender_acceptor.hpp"
#include "media/codec/transcode_options.hpp"

namespace ridgecast::media {

/// A decoded picture or block of audio.
struct SourceFrame {
  FramePtr frame;
  /// Counts connections, or passes over a file. Timestamps are comparable only within one run.
  unsigned run_index = 0;
  bool is_audio_expected = false;
  /// Of the packet that made the decoder output the frame.
  Duration arrival_time{};
  /// See Demuxer::is_fragmented().
  bool is_fragmented = false;
};

/// Demuxes and decodes an input on its own thread, reconnecting or looping as `options` asks.
class Source {
 public:
  /// See Demuxer for `verified_file`.
  Source(const TranscodeOptions& options, const FileSummary* verified_file);
  ~Source() { cancel_reading(); }

  BlockingQueue<SourceFrame>& get_frames() { return frames_; }
  bool is_connected() const { return is_connected_; }
  /// Closes the connection of `run_index`. Some of its frames can still follow.
  void reject_run(unsigned run_index) { rejected_run_index_ = run_index; }
  void cancel_reading();

 private:
  bool should_stop() const;
  bool should_disconnect();
  std::unique_ptr<Demuxer> open_demuxer(std::function<bool()> is_cancelled) const;
  bool poll_next_sender();
  bool is_always_listening() const;
  void refuse_concurrent_sender();
  std::unique_ptr<Demuxer> accept_sender();
  void read_runs();
  void read_run();
  void decode_run(Demuxer& demuxer);
  std::optional<SourcePacket> read_packet(Demuxer& demuxer);
  void pace_pipe(const AVPacket& packet, bool is_audio);
  void report_once(const std::string& notice);
  void report_failure(const std::exception& failure);

  const TranscodeOptions& options_;
  const FileSummary* verified_file_;
  std::atomic<unsigned> rejected_run_index_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_connected_ = false;
  unsigned run_count_ = 0;
  std::string last_failure_;
  Duration start_time_ = get_monotonic_time();
  PipePacer pipe_pacer_;
  /// Pictures without timestamps, such as those of raw H.264, are paced by their total duration.
  PipePacer untimed_pacer_;
  Duration untimed_duration_{};
  /// When reading ends, once a stop has been requested.
  mutable std::atomic<Duration> stop_time_ = Duration::max();
  std::mutex notices_mutex_;
  std::set<std::string> reported_notices_;
  /// Present while a listener is open for another sender. Its threads use the members above.
  std::optional<SenderAcceptor> acceptor_;
  /// When another sender became ready beside the one that is being read.
  std::optional<Duration> next_sender_time_;
  BlockingQueue<SourceFrame> frames_{16};
  std::jthread thread_;
};

}  // namespace ridgecast::media
