#pragma once

#include "runtime/event_loop.hpp"
#include "testbed/emulated_node/lag_histogram.hpp"
#include "testbed/emulator/site_hosts.hpp"

namespace ridgecast::testbed {

/// Runs the media of a network behind real time by its lookahead. A frame that reaches this process
/// within that time enters its queue exactly when its daemon sent it, and the resulting
/// notifications are ready when they are due.
class RealTimeMedia final : public NotificationSink {
 public:
  RealTimeMedia(const EmulatorContext& context, SiteNetwork& network, SiteHosts& hosts)
      : context_(context), network_(network), hosts_(hosts) {}

  /// Sleeps until the next tick, and returns the time up to which the media can then run.
  Duration wait_for_tick(TimePoint run_start);
  /// Adds `submissions`, runs the media until `end` and sends the notifications that are due.
  void run_until(Duration end, std::vector<Submission> submissions);
  void add_notification(Notification&& notification) override;
  void send_due_notifications();

  Duration get_model_time() const { return model_time_; }
  /// From when a daemon sent a frame until the model queued it.
  const LagHistogram& get_lag() const { return lag_; }
  /// From when a notification was due until the model passed it on.
  const LagHistogram& get_output_lag() const { return output_lag_; }
  /// Returns the longest time by which the media were behind at the start of a tick.
  Duration get_longest_stall() const { return longest_stall_; }

 private:
  Duration read_run_time() const { return EventLoop::read_clock() - run_start_; }

  const EmulatorContext& context_;
  SiteNetwork& network_;
  SiteHosts& hosts_;
  TimePoint run_start_;
  Duration model_time_{};
  std::vector<Submission> submissions_;
  std::vector<Notification> notifications_;
  LagHistogram lag_;
  LagHistogram output_lag_;
  Duration longest_stall_{};
};

}  // namespace ridgecast::testbed
