#include "media/transfer/restreamer.hpp"

#include <fmt/format.h>

#include <atomic>

#include "control/client.hpp"
#include "media/codec/blocking_queue.hpp"
#include "media/codec/video_file_writer.hpp"

namespace ridgecast::media {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr Duration kStopPollInterval = 100ms;
constexpr Duration kFeedRetryDelay = 1s;
/// A connection attempt or a write that takes longer has failed.
constexpr Duration kServiceTimeout = 10s;
/// After this long without video the connection is closed, so that the service shows no live video.
constexpr Duration kSourceTimeout = 15s;
/// Older segments are dropped, so that an outage adds no lasting delay.
constexpr std::size_t kMaxQueuedSegmentCount = 5;

/// Returns the scheme and the host of `url`. The rest holds the stream key.
std::string describe_service(const std::string& url) {
  const std::size_t start = url.find("://") + 3;
  const std::string authority = url.substr(start, url.find_first_of("/?#", start) - start);
  return url.substr(0, start) + authority.substr(authority.rfind('@') + 1);
}

class Restreamer {
 public:
  explicit Restreamer(const RestreamSettings& settings)
      : settings_(settings),
        service_(describe_service(settings.url)),
        video_options_(
            fmt::format("preset=veryfast:tune=zerolatency:g={0}:sc_threshold=0:threads=4:"
                        "b={1}k:maxrate={1}k:bufsize={2}k",
                        kFramesPerSegment, settings.video_kbps, 2 * settings.video_kbps)),
        receiver_(start_producer(segments_, [this] { receive_segments(); })) {}
  ~Restreamer() { is_finished_ = true; }

  RestreamReport send_segments() {
    while (!should_stop()) {
      if (!segments_.wait_until(SteadyClock::now() + kStopPollInterval)) {
        if (writer_ && SteadyClock::now() > next_frame_at_ + kSourceTimeout) {
          close_connection();
          settings_.on_notice(
              fmt::format("no video; disconnected from {} until it returns", service_));
        }
        continue;
      }
      while (segments_.get_size() > kMaxQueuedSegmentCount) segments_.pop();
      if (const auto payloads = segments_.pop()) send_segment(*payloads);
    }
    close_connection();
    return report_;
  }

 private:
  bool should_stop() const { return is_finished_ || settings_.should_stop(); }

  void receive_segments() {
    for (std::string last_error; !should_stop(); std::this_thread::sleep_for(kFeedRetryDelay)) {
      try {
        control::Client client(settings_.socket_path);
        if (!client.resolve_name(settings_.name)->is_running_feed())
          throw Failure(ErrorCode::not_found, settings_.name.to_uri() + " is not live");
        client.play_session(settings_.name,
                            {.on_stream_resolved = [](const StreamPtr&) {},
                             .on_segment_ready =
                                 [&](SegmentNumber, control::LayerPayloads payloads) {
                                   last_error.clear();
                                   segments_.push(std::move(payloads));
                                   return true;
                                 },
                             .should_stop = [this] { return should_stop(); },
                             .has_priority = true});
      } catch (const std::runtime_error& error) {
        const auto* failure = dynamic_cast<const Failure*>(&error);
        if (failure != nullptr && failure->get_code() == ErrorCode::withdrawn) throw;
        if (std::exchange(last_error, error.what()) != error.what())
          settings_.on_notice("waiting for the feed: " + last_error);
      }
    }
  }

  void send_segment(const control::LayerPayloads& payloads) {
    try {
      if (!writer_) open_connection();
      // A segment that is late moves the schedule; one that is slow to encode does not.
      next_frame_at_ = std::max(next_frame_at_, SteadyClock::now() - kSegmentDuration / 4);
      writer_->write_segment(payloads, [this] {
        std::this_thread::sleep_until(next_frame_at_);
        next_frame_at_ += get_frames_duration(1);
        deadline_ = SteadyClock::now() + kServiceTimeout;
      });
      ++report_.sent_segment_count;
    } catch (const std::runtime_error& error) {
      deadline_ = {};
      writer_.reset();
      if (!should_stop() && std::exchange(last_send_error_, error.what()) != error.what())
        settings_.on_notice(last_send_error_ + "; reconnecting");
    }
  }

  void open_connection() {
    deadline_ = SteadyClock::now() + kServiceTimeout;
    const auto is_interrupted = [](void* opaque) -> int {
      const auto& self = *static_cast<Restreamer*>(opaque);
      return SteadyClock::now() > self.deadline_ || (!self.writer_ && self.should_stop());
    };
    writer_ = std::make_unique<VideoFileWriter>(
        OutputSettings{.url = settings_.url,
                       .container_name = get_service_container(settings_.url),
                       .action = "send to " + service_,
                       .encoders = {{{"libx264", video_options_.c_str()}, {"aac", "b=128k"}}},
                       .interrupt = {is_interrupted, this}},
        std::array{settings_.size});
    ++report_.connection_count;
    last_send_error_.clear();
    settings_.on_notice("connected to " + service_);
  }

  void close_connection() {
    if (!writer_) return;
    deadline_ = SteadyClock::now() + kSegmentDuration;
    try {
      writer_->finish_file();
    } catch (const std::runtime_error& error) {
      settings_.on_notice(error.what());
    }
    writer_.reset();
  }

  const RestreamSettings& settings_;
  std::string service_;
  std::string video_options_;
  SteadyClock::time_point next_frame_at_;
  SteadyClock::time_point deadline_;
  std::string last_send_error_;
  RestreamReport report_;
  std::atomic<bool> is_finished_ = false;
  std::unique_ptr<VideoFileWriter> writer_;
  BlockingQueue<control::LayerPayloads> segments_;
  std::jthread receiver_;
};

}  // namespace

const char* get_service_container(const std::string& url) {
  const bool is_rtmp = url.starts_with("rtmp://") || url.starts_with("rtmps://");
  if (!is_rtmp && !url.starts_with("srt://"))
    throw_invalid_input("URL must begin with rtmp://, rtmps:// or srt://");
  std::array<char, 256> host{};
  int port = -1;
  av_url_split(nullptr, 0, nullptr, 0, host.data(), host.size(), &port, nullptr, 0, url.c_str());
  if (host[0] == '\0') throw_invalid_input("URL has no host");
  if (port == 0 || port > UINT16_MAX || (port < 0 && !is_rtmp))
    throw_invalid_input("URL needs a port from 1 to {}", UINT16_MAX);
  return is_rtmp ? "flv" : "mpegts";
}

RestreamReport restream_feed(const RestreamSettings& settings) {
  return Restreamer(settings).send_segments();
}

}  // namespace ridgecast::media
