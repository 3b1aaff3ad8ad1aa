#pragma once

#include "base/time.hpp"

namespace ridgecast::testbed {

/// The loss recovery of one end of a connection. The defaults are Linux's.
struct TcpSettings {
  /// It doubles with each retry, up to `max_retransmission_timeout`.
  Duration syn_timeout = 1s;
  /// Added to the round trip.
  Duration min_retransmission_timeout = 200ms;
  Duration max_retransmission_timeout = 120s;
  /// TCP_THIN_LINEAR_TIMEOUTS: with under four unacknowledged frames, the first six timeouts do not
  /// double the next.
  bool has_linear_timeouts = false;
  /// If false, neither a loss nor a timeout shrinks the congestion window.
  bool is_loss_congestion = true;
};

}  // namespace ridgecast::testbed
