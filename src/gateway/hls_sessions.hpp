#pragma once

#include "audience/ledger.hpp"

namespace ridgecast::gateway {

/// Puts the sessions of HLS players into the pole's AudienceLedger. Such a player reports nothing,
/// so it is taken to start with its first segment, and to freeze while it waits for a segment with
/// all earlier ones played.
class HlsSessions {
 public:
  class Session;

  /// One segment request. Destruction ends its wait.
  class SegmentRequest {
   public:
    SegmentRequest(std::shared_ptr<Session> session, Scheduler& scheduler, SegmentKey key);
    ~SegmentRequest();

    /// Returns true if the player's previous request was for the preceding segment.
    bool is_continuation() const { return is_continuation_; }

    /// The wait goes on until `is_delivered`, which is polled, returns true. `kbps` is the nominal
    /// rate of the response's video.
    void record_response(std::uint32_t kbps, std::function<bool()> is_delivered);
    void record_error(ErrorCode code);

   private:
    void poll_delivery();
    void end_wait();

    /// Null once the wait has ended, and for a session that is not counted.
    std::shared_ptr<Session> session_;
    bool is_continuation_ = false;
    std::function<bool()> is_delivered_;
    Timer timer_;
  };

  HlsSessions(Scheduler& scheduler, audience::AudienceLedger& ledger);
  ~HlsSessions();

  /// The result must not outlive this object.
  std::unique_ptr<SegmentRequest> begin_request(std::uint64_t client_key, const Stream& stream,
                                                SegmentNumber segment);

 private:
  void end_idle_sessions();

  Scheduler& scheduler_;
  audience::AudienceLedger& ledger_;
  /// By client key and by the hash of the stream's name, which is equal for all versions.
  std::map<std::pair<std::uint64_t, StreamId>, std::shared_ptr<Session>> sessions_;
  Timer timer_;
};

}  // namespace ridgecast::gateway
