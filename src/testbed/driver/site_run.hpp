#pragma once

#include <future>

#include "testbed/driver/run_options.hpp"
#include "testbed/history/history.hpp"
#include "testbed/radio/site_network.hpp"
#include "testbed/workload/run_director.hpp"
#include "testbed/workload/traffic_auditor.hpp"

namespace ridgecast::testbed {

/// What the simulator and the emulator share: the network, the fault timeline and the history.
/// They differ in where the nodes run and in what advances the time.
class SiteRun : public SiteControl {
 public:
  void start_radio_fault(std::size_t fault_index, const PlannedFault& fault) override {
    network_.start_fault(fault_index, fault);
  }
  void end_radio_fault(std::size_t fault_index) override { network_.end_fault(fault_index); }

 protected:
  /// `plan` and `options` outlive the run.
  SiteRun(const SitePlan& plan, const RunOptions& options);

  SiteNetwork& get_network() { return network_; }
  TrafficAuditor& get_auditor() { return auditor_; }
  RunDirector& get_director() { return director_; }

  /// The media must stop at this time for run_control_step().
  Duration get_next_control_time() const;
  /// Adds `events` to the history, then refreshes the radios and applies faults as they are due.
  void run_control_step(std::vector<Event> events, NotificationSink& notifications);
  /// Gets the events of each refresh of the radios, before they enter the history.
  virtual void amend_radio_events(Duration /*time*/, std::vector<Event>& /*events*/) {}
  /// Completes the history and writes airtime.csv, which includes `other_airtime`. Sets the
  /// strategy and wall time of `outcome`.
  void finish_run(RunOutcome outcome, AirtimeLedger other_airtime = {});

 private:
  /// Writes `events_` on another thread, after waiting for the previous write.
  void start_history_write();

  const RunOptions& options_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  EventFileWriter history_file_;
  std::future<void> history_write_;
  EventBuffer events_;
  SiteNetwork network_;
  TrafficAuditor auditor_;
  RunDirector director_;
};

/// Converts a frame that `sender` queues, and shows it to `auditor`: now, or at its first
/// transmission if that time matters. Calls for different nodes may run concurrently.
ModelFrame create_audited_frame(TrafficAuditor& auditor, const Port& sender, Duration time,
                                NodeIndex destination, Frame&& frame, AccessCategory category,
                                EventSink& sink);

/// Shows the first transmissions in `frames` to `auditor`.
void audit_traced_frames(TrafficAuditor& auditor, const std::vector<TracedFrame>& frames,
                         EventSink& sink);

/// Shows the frames of `notification` to `auditor`. Calls for different nodes may run concurrently.
void audit_reception(TrafficAuditor& auditor, const Notification& notification, EventSink& sink);

/// Moves all elements of `source` to the end of `destination`.
template <typename Element>
void move_elements(std::vector<Element>& source, std::vector<Element>& destination) {
  if (source.empty()) return;
  destination.insert(destination.end(), std::move_iterator(source.begin()),
                     std::move_iterator(source.end()));
  source.clear();
}

}  // namespace ridgecast::testbed
