#pragma once

#include <atomic>
#include <mutex>

#include "media/transfer/download_spool.hpp"
#include "media/transfer/selection.hpp"

namespace ridgecast::media {

struct DownloadSettings {
  std::filesystem::path socket_path;
  /// A segment is given up when no layer of any segment has arrived for this long.
  Duration timeout{};
  std::function<bool()> is_stop_requested;
};

/// Fetches several segments at a time, each with its own thread and control connection. After its
/// first timeout, it no longer waits for layers that the stream's inventory lacks.
class Downloader {
 public:
  struct Request {
    const Selection& selection;
    unsigned layer_count = kMaxLayerCount;
    /// If null, nothing is kept for a later attempt, and a segment that lacks a layer is an error.
    const DownloadSpool* spool = nullptr;
    /// Gets each segment in order, with the layers that could be fetched, which may be none.
    /// Expired segments come from the spool alone.
    std::function<void(SegmentNumber, const control::LayerPayloads&)> on_segment;
  };

  explicit Downloader(DownloadSettings settings) : settings_(std::move(settings)) {}

  void download_segments(const Request& request);

 private:
  using Clock = std::chrono::steady_clock;

  control::LayerPayloads fetch_layers(const Request& request, SegmentNumber number);
  /// Returns how many layers of segment `number` are worth requesting.
  unsigned count_available_layers(const Request& request, SegmentNumber number);
  void record_failure(bool has_timed_out);

  DownloadSettings settings_;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<Clock::time_point> last_progress_time_;
  /// Timeouts since a layer last arrived.
  std::atomic<unsigned> timeout_count_ = 0;
  std::atomic<bool> has_timed_out_ = false;
  std::atomic<bool> needs_inventory_ = false;
  std::mutex inventory_mutex_;
  std::optional<Inventory> inventory_;
  Clock::time_point inventory_expiry_;
};

}  // namespace ridgecast::media
