#pragma once

#include "routing/router.hpp"

namespace ridgecast::telemetry {

/// Gets further samples of loss for a node whose few neighbours send too few hellos.
class LossProber {
 public:
  LossProber(Environment& environment, Router& router)
      : router_(router), timer_(environment.scheduler, [this] { send_probe(); }) {}

  /// Asks the neighbours for one second of probes, unless there are many of them.
  void request_probes();
  /// Answers such a request. Overlapping requests share their probes.
  void start_probes();

 private:
  void send_probe();

  Router& router_;
  unsigned remaining_count_ = 0;
  Timer timer_;
};

}  // namespace ridgecast::telemetry
