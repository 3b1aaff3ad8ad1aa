#pragma once

#include <atomic>
#include <future>
#include <set>

#include "media/codec/blocking_queue.hpp"
#include "media/codec/demuxer.hpp"
#include "media/codec/transcode_options.hpp"

namespace ridgecast::media {

/// A decoded picture or block of audio.
struct SourceFrame {
  FramePtr frame;
  /// Counts connections, or passes over a file. Timestamps are comparable only within one run.
  unsigned run_index = 0;
  bool is_audio_expected = false;
};

/// Demuxes and decodes an input on its own thread, reconnecting or looping as `options` asks.
class Source {
 public:
  explicit Source(const TranscodeOptions& options);
  ~Source() { cancel_reading(); }

  BlockingQueue<SourceFrame>& get_frames() { return frames_; }
  bool is_connected() const { return is_connected_; }
  void cancel_reading();

 private:
  /// Waits for another sender while a listener's connection is silent. Destruction cancels it.
  struct Standby {
    ~Standby() { *is_cancelled = demuxer.valid(); }

    std::shared_ptr<std::atomic<bool>> is_cancelled = std::make_shared<std::atomic<bool>>();
    std::future<std::unique_ptr<Demuxer>> demuxer;
  };

  bool should_stop() const;
  bool should_disconnect();
  std::unique_ptr<Demuxer> open_demuxer(std::function<bool()> is_stop_requested) const;
  void read_runs();
  void read_run();
  void decode_run(Demuxer& demuxer);
  PacketPtr read_packet(Demuxer& demuxer);
  void report_once(const std::string& notice);
  void recover_from(const Failure& failure);

  const TranscodeOptions& options_;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_connected_ = false;
  std::unique_ptr<Standby> standby_;
  unsigned run_count_ = 0;
  std::string last_failure_;
  std::set<std::string> reported_notices_;
  BlockingQueue<SourceFrame> frames_{16};
  std::jthread thread_;
};

}  // namespace ridgecast::media
