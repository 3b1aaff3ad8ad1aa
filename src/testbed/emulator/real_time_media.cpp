#include "testbed/emulator/real_time_media.hpp"

#include <thread>

namespace ridgecast::testbed {
namespace {

/// The pause between runs of the media. A daemon is woken at most once for each.
constexpr Duration kTickPeriod = 400us;
/// With real gateways, the wake-ups of that period would take the CPU time that the bursts need.
constexpr Duration kRealGatewayTickPeriod = 700us;

/// Removes the elements whose `time` is before `end`, and returns them in order.
template <typename Element>
std::vector<Element> take_elements_before(std::vector<Element>& elements, Duration end) {
  std::vector<Element> earlier;
  earlier.reserve(elements.size());
  std::erase_if(elements, [&](Element& element) {
    if (element.time >= end) return false;
    earlier.push_back(std::move(element));
    return true;
  });
  return earlier;
}

}  // namespace

Duration RealTimeMedia::wait_for_tick(TimePoint run_start) {
  run_start_ = run_start;
  const Duration lookahead = network_.get_lookahead();
  const Duration period = context_.has_backbone_thread ? kRealGatewayTickPeriod : kTickPeriod;
  std::this_thread::sleep_for(model_time_ + lookahead + period - read_run_time());
  const Duration end = read_run_time() - lookahead;
  longest_stall_ = std::max(longest_stall_, end - model_time_);
  return end;
}

void RealTimeMedia::run_until(Duration end, std::vector<Submission> submissions) {
  move_elements(submissions, submissions_);
  std::vector<std::vector<Submission>> by_medium(network_.get_medium_count());
  for (Submission& submission : take_elements_before(submissions_, end)) {
    lag_.add_sample(model_time_ - submission.time);
    const Port& port = *network_.get_ports(submission.node)[submission.face];
    by_medium[port.medium_index].push_back(std::move(submission));
  }
  for (std::size_t index = 0; index < by_medium.size(); ++index)
    network_.get_medium(index).run_until(end, by_medium[index], *this);
  model_time_ = end;
  send_due_notifications();
}

void RealTimeMedia::send_due_notifications() {
  std::vector<Notification> due = take_elements_before(notifications_, read_run_time() + 1us);
  if (due.empty()) return;
  DaemonOutput output;
  {
    // A pole receives from the media of two threads.
    const std::lock_guard lock(context_.reception_mutex);
    for (const Notification& notification : due) {
      if (notification.frames) audit_reception(context_.auditor, notification, output.history);
    }
  }
  if (!output.history.events.empty()) context_.output.add_output(output);
  const Duration now = read_run_time();
  for (const Notification& notification : due) output_lag_.add_sample(now - notification.time);
  hosts_.send_notifications(std::move(due));
}

void RealTimeMedia::add_notification(Notification&& notification) {
  if (context_.processes[notification.node].has_program())
    notifications_.push_back(std::move(notification));
}

}  // namespace ridgecast::testbed
