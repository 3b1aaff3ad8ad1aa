#pragma once

#include <algorithm>

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

/// Limits one class of transfers to a share of the channel's time.
class AirtimePacer {
 public:
  void set_share(double share) { share_ = share; }
  /// Returns the earliest start of the next batch.
  TimePoint get_next_time() const { return started_at_ + from_seconds(batch_seconds_ / share_); }
  void record_batch(double airtime_seconds, TimePoint now) {
    started_at_ = std::clamp(get_next_time(), now - kTransportTuning.transfer_burst, now);
    batch_seconds_ = airtime_seconds;
  }

 private:
  double share_ = 1;
  /// The paced start and the airtime of the latest batch.
  TimePoint started_at_;
  double batch_seconds_ = 0;
};

}  // namespace ridgecast
