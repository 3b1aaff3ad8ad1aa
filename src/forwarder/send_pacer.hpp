#pragma once

#include <algorithm>

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

/// Limits the mean rate of the video that a node sends, over all its faces and queues.
class SendPacer {
 public:
  /// Returns the time before which no frame may be sent.
  TimePoint get_next_time() const { return next_at_; }

  void record_bytes(std::size_t byte_count, double max_kbps, TimePoint now) {
    next_at_ = std::max(next_at_, now - kTransportTuning.pacing_burst) +
               from_seconds(static_cast<double>(byte_count) * 8e-3 / max_kbps);
  }

 private:
  TimePoint next_at_;
};

}  // namespace ridgecast
