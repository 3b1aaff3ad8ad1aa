#include "gateway/playout/response_queue.hpp"

#include <utility>

// journal/browser-admission.md has the measurements behind these constants.
namespace ridgecast::gateway {
namespace {

/// The video category's next response starts when fewer bytes than this are outstanding. A lower
/// category gets one at a time, because a phone that has left blocks its queue for seconds.
constexpr std::size_t kWindowBytes = 100'000;
/// So one slow client never holds the whole window.
constexpr std::size_t kMaxCountedBytes = kWindowBytes * 3 / 4;
/// A response that delivers less than kProgressBytes in kStallTimeout takes only kStalledBytes of
/// the window: its client is in a fade, has left, or does not read.
constexpr std::size_t kProgressBytes = 8'000;
constexpr Duration kStallTimeout = 40ms;
constexpr std::size_t kStalledBytes = 16'000;
constexpr Duration kAbandonTimeout = 1s;
constexpr Duration kMinQueueTime = 700ms;
/// Linux reports no event when a socket's bytes are acknowledged.
constexpr Duration kSocketPollPeriod = 2ms;

}  // namespace

ResponseQueue::ResponseQueue(Scheduler& scheduler, std::size_t category_count,
                             DeliveryHandler on_delivery)
    : scheduler_(scheduler),
      on_delivery_(std::move(on_delivery)),
      in_flight_(category_count),
      timer_(scheduler, [this] { start_responses(); }) {}

ResponseQueue::~ResponseQueue() = default;

ResponseQueue::Entry::~Entry() {
  if (WaiterHook::is_linked()) queue.poll_socket(*this);
}

OperationHandle ResponseQueue::add_response(QueuedResponse response) {
  auto entry = std::make_unique<Entry>(*this, std::move(response));
  waiting_.insert(*entry);
  if (!timer_.is_running()) timer_.start_after(0s);
  return entry;
}

Duration ResponseQueue::compute_slack(double byte_rate) const {
  Duration slack = Duration::max();
  TimePoint end = scheduler_.now();
  for (const Entry& entry : waiting_) {
    end += from_seconds(static_cast<double>(entry.response.min_bytes) / byte_rate);
    const TimePoint deadline = std::max(entry.response.deadline, entry.queued_at + kMinQueueTime);
    slack = std::min(slack, deadline - end);
  }
  return slack;
}

void ResponseQueue::start_responses() {
  for (std::size_t category = 0; category < in_flight_.size(); ++category) {
    std::size_t used_bytes = 0;
    for (auto entry = in_flight_[category].begin(); entry != in_flight_[category].end();)
      used_bytes += poll_socket(*entry++);
    while (!waiting_.empty() && used_bytes < (category == 0 ? kWindowBytes : kStalledBytes))
      used_bytes += start_response(category);
  }
  report_delivery();
  if (!waiting_.empty()) timer_.start_after(kSocketPollPeriod);
}

std::size_t ResponseQueue::start_response(std::size_t category) {
  Entry& entry = *waiting_.begin();
  entry.SetHook::unlink();
  in_flight_[category].push_back(entry);
  entry.response.write_response(static_cast<AccessCategory>(category));
  entry.progress_mark = entry.outstanding_bytes = entry.response.get_outstanding_bytes();
  entry.progressed_at = scheduler_.now();
  return std::min(entry.outstanding_bytes, kMaxCountedBytes);
}

std::size_t ResponseQueue::poll_socket(Entry& entry) {
  const std::size_t byte_count =
      std::min(entry.outstanding_bytes, entry.response.get_outstanding_bytes());
  newly_acknowledged_bytes_ += std::exchange(entry.outstanding_bytes, byte_count) - byte_count;
  if (byte_count + kProgressBytes <= entry.progress_mark) {
    entry.progress_mark = byte_count;
    entry.progressed_at = scheduler_.now();
  }
  const Duration stall_time = scheduler_.now() - entry.progressed_at;
  if (byte_count == 0 || stall_time >= kAbandonTimeout) entry.WaiterHook::unlink();
  return std::min(byte_count, stall_time < kStallTimeout ? kMaxCountedBytes : kStalledBytes);
}

void ResponseQueue::report_delivery() {
  const TimePoint now = scheduler_.now();
  if (on_delivery_) {
    on_delivery_(newly_acknowledged_bytes_,
                 backlog_polled_at_ ? std::optional(now - *backlog_polled_at_) : std::nullopt);
  }
  newly_acknowledged_bytes_ = 0;
  backlog_polled_at_ = waiting_.empty() ? std::nullopt : std::optional(now);
}

}  // namespace ridgecast::gateway
