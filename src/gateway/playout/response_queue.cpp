#include "gateway/playout/response_queue.hpp"

#include <utility>

#include "gateway/playout/tuning.hpp"
#include "link/airtime.hpp"

namespace ridgecast::gateway {
namespace {

/// So that a few clients never hold the whole window, however large their responses.
constexpr double kMaxResponseShare = 0.25;

}  // namespace

ResponseQueue::ResponseQueue(Scheduler& scheduler, ChannelEstimator& estimator,
                             const LinkProperties& link)
    : scheduler_(scheduler),
      estimator_(estimator),
      link_(link),
      timer_(scheduler, [this] { start_responses(); }) {}

ResponseQueue::~ResponseQueue() = default;

ResponseQueue::Entry::~Entry() {
  if (WaiterHook::is_linked()) queue.poll_socket(*this);
}

OperationHandle ResponseQueue::add_response(QueuedResponse response) {
  auto entry = std::make_unique<Entry>(*this, std::move(response));
  if (!backlog_start_) timer_.start_after(0s);
  waiting_.insert(*entry);
  return entry;
}

double ResponseQueue::get_byte_capacity() {
  return kVideoBytesPerFrame / estimator_.get_state(link_, scheduler_.now()).tcp_frame_seconds;
}

Duration ResponseQueue::compute_slack() {
  const double byte_rate = get_byte_capacity();
  Duration slack = Duration::max();
  TimePoint end = scheduler_.now();
  for (const Entry& entry : waiting_) {
    end += from_seconds(static_cast<double>(entry.response.min_bytes) / byte_rate);
    const TimePoint deadline =
        std::max(entry.response.deadline, entry.queued_at + kTuning.deadline_margin);
    slack = std::min(slack, deadline - end);
  }
  return slack;
}

void ResponseQueue::start_responses() {
  const TimePoint now = scheduler_.now();
  const double window_bytes = get_byte_capacity() * to_seconds(kTuning.window_time);
  double used_share = 0;
  double best_effort_share = 0;
  const auto count_response = [&](const Entry& entry) {
    if (now >= entry.progressed_at + kTuning.progress_timeout ||
        now >= entry.started_at + kTuning.max_window_stay)
      return;
    const double share =
        std::min(static_cast<double>(entry.outstanding_bytes) / window_bytes, kMaxResponseShare);
    used_share += share;
    if (entry.category == AccessCategory::best_effort) best_effort_share += share;
  };
  for (auto next = in_flight_.begin(); next != in_flight_.end();) {
    Entry& entry = *next++;
    poll_socket(entry);
    count_response(entry);
  }
  report_delivery();
  while (!waiting_.empty() && used_share < 1) {
    Entry& entry = *waiting_.begin();
    entry.SetHook::unlink();
    in_flight_.push_back(entry);
    // Best effort is slower, so it gets only responses that have time.
    const bool has_time = entry.response.deadline > now + kTuning.deadline_margin;
    entry.category = has_time && best_effort_share < kTuning.best_effort_share * used_share
                         ? AccessCategory::best_effort
                         : AccessCategory::video;
    entry.response.write_response(entry.category);
    entry.outstanding_bytes = entry.response.get_outstanding_bytes();
    entry.started_at = entry.progressed_at = now;
    count_response(entry);
  }
  backlog_start_ = waiting_.empty() ? std::nullopt : std::optional(backlog_start_.value_or(now));
  if (backlog_start_) {
    timer_.start_after(kTuning.socket_poll_period);
  } else if (!in_flight_.empty()) {
    timer_.start_after(kTuning.window_time);
  }
}

void ResponseQueue::poll_socket(Entry& entry) {
  const std::size_t byte_count =
      std::min(entry.outstanding_bytes, entry.response.get_outstanding_bytes());
  if (byte_count < entry.outstanding_bytes) entry.progressed_at = scheduler_.now();
  newly_acknowledged_bytes_ += std::exchange(entry.outstanding_bytes, byte_count) - byte_count;
  if (byte_count == 0 || scheduler_.now() >= entry.started_at + kTuning.acknowledgement_timeout)
    entry.WaiterHook::unlink();
}

void ResponseQueue::report_delivery() {
  const TimePoint now = scheduler_.now();
  const TimePoint start = std::exchange(reported_at_, now);
  // The first window of a burst waits for a beacon, which says nothing about the radio's capacity.
  const bool is_saturated = backlog_start_ && start >= *backlog_start_ + kTuning.window_time;
  estimator_.record_tcp_delivery(
      static_cast<double>(std::exchange(newly_acknowledged_bytes_, 0)) / kVideoBytesPerFrame,
      is_saturated ? std::optional(now - start) : std::nullopt);
}

}  // namespace ridgecast::gateway
