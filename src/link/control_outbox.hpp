#pragma once

#include "base/environment.hpp"
#include "base/token_bucket.hpp"
#include "link/feedback_gate.hpp"
#include "link/frame_queue.hpp"
#include "link/traffic_source.hpp"

namespace ridgecast {

class Face;

/// The control frames of one face. They normally go out ahead of everything else. In a crowd that
/// would starve the video, so a phone passes them through a FeedbackGate, and a pole that exceeds
/// its budget packs its replies to many phones into broadcasts that take turns with base layers.
class ControlOutbox final : public TrafficSource {
 public:
  ControlOutbox(Face& face, Environment& environment, NodeRole role);

  void push_frame(LinkAddress destination, Frame frame);
  /// Transmits the frames that may go ahead of all traffic sources now.
  void flush_frames();
  void reset_gate();
  /// Returns null on any node but a phone.
  FeedbackGate* get_gate() { return gate_ ? &*gate_ : nullptr; }

  std::optional<Priority> select_batch() override;
  void send_batch(std::size_t max_frame_count) override;

 private:
  bool try_pass_gate();
  void drop_expired_frames();
  void drop_oldest_frames(std::size_t kept_count);
  void transmit_front();

  Face& face_;
  Environment& environment_;
  FrameQueue queue_;
  std::optional<FeedbackGate> gate_;
  std::optional<TokenBucket> budget_;
};

}  // namespace ridgecast
