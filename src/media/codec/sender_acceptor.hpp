#pragma once

#include <atomic>
#include <future>
#include <list>

#include "media/codec/demuxer.hpp"

namespace ridgecast::media {

/// Waits for a listener's next sender. libavformat stops listening once a peer connects, so further
/// attempts start at intervals, and a peer that sends nothing or is refused keeps no other out.
/// Destruction cancels all attempts.
class SenderAcceptor {
 public:
  /// `open_demuxer` runs on other threads. Its argument tells when to give up.
  using DemuxerFactory = std::function<std::unique_ptr<Demuxer>(std::function<bool()>)>;
  SenderAcceptor(DemuxerFactory open_demuxer, std::function<void(const Failure&)> on_refusal)
      : open_demuxer_(std::move(open_demuxer)), on_refusal_(std::move(on_refusal)) {}

  /// Returns true once a sender is ready, without blocking. Throws BindFailure if it cannot listen.
  bool poll_sender();
  /// Valid once poll_sender() has returned true.
  std::unique_ptr<Demuxer> take_sender() { return std::move(sender_); }

 private:
  using Clock = std::chrono::steady_clock;
  struct Attempt {
    ~Attempt() { *is_cancelled = demuxer.valid(); }

    std::shared_ptr<std::atomic<bool>> is_cancelled = std::make_shared<std::atomic<bool>>();
    std::future<std::unique_ptr<Demuxer>> demuxer;
    /// Until then a failure may only mean that an earlier attempt still listens.
    Clock::time_point quiet_until;
  };

  void start_attempt();
  void finish_attempt(Attempt& attempt);

  DemuxerFactory open_demuxer_;
  std::function<void(const Failure&)> on_refusal_;
  std::list<Attempt> attempts_;
  Clock::time_point last_start_time_;
  std::unique_ptr<Demuxer> sender_;
};

}  // namespace ridgecast::media
