#pragma once

#include "consumer/consumer.hpp"
#include "testbed/browser/page.hpp"
#include "testbed/workload/node_recorder.hpp"
#include "testbed/workload/payload_digest_cache.hpp"

namespace ridgecast::testbed {

class Player;

/// Starts a session through the phone's own node or, for a browser, through a pole's gateway.
using SessionStarter = std::function<OperationHandle(const ndn::Name&, Player&)>;

/// Plays one session's segments in order of arrival, in real time, starting with the first.
class Player final : public SessionObserver, public PageObserver {
 public:
  struct Context {
    SessionStarter start_session;
    NodeRecorder& recorder;
    PayloadDigestCache& digest_cache;
  };

  /// `on_clip_end` gets the time at which the last segment will finish, when that segment starts.
  Player(ndn::Name name, const Context& context, std::function<void(Duration)> on_clip_end);

  void on_stream_resolved(const StreamPtr& stream) override { stream_ = stream; }
  void on_segment_ready(SegmentNumber number, const Segment& segment) override;
  void on_session_ended(const Result<>& result) override;
  void on_segment_loaded(const StreamPtr& stream, SegmentNumber number, const MessageBody& body,
                         SegmentPlayback playback) override;
  void on_viewer_refused() override;

 private:
  struct BufferedSegment {
    SegmentPlayed playback;
    bool is_last = false;
  };
  void start_session();
  void buffer_segment(SegmentKey key, const LayerDigests& digests, SegmentPlayback playback = {},
                      bool is_part = false);
  void play_next_segment();

  ndn::Name name_;
  const Context& context_;
  std::function<void(Duration)> on_clip_end_;
  StreamPtr stream_;
  std::vector<BufferedSegment> buffer_;
  std::optional<Duration> buffer_end_;
  Timer play_timer_;
  Timer retry_timer_;
  OperationHandle session_;
};

}  // namespace ridgecast::testbed
