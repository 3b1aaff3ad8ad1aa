#include "gateway/playout/response_queue.hpp"

namespace ridgecast::gateway {
namespace {

/// The next response starts when fewer bytes than this are outstanding.
constexpr std::size_t kWindowBytes = 128'000;
/// So one slow client never holds the whole window.
constexpr std::size_t kMaxCountedBytes = kWindowBytes * 3 / 4;
/// A response that delivers less than kProgressBytes in kStallTimeout no longer delays others: its
/// client is in a fade, has left, or does not read.
constexpr std::size_t kProgressBytes = 8'000;
constexpr Duration kStallTimeout = 40ms;
/// Linux reports no event when a socket's bytes are acknowledged.
constexpr Duration kSocketPollPeriod = 2ms;

}  // namespace

ResponseQueue::ResponseQueue(Scheduler& scheduler)
    : scheduler_(scheduler), timer_(scheduler, [this] { start_responses(); }) {}

ResponseQueue::~ResponseQueue() = default;

OperationHandle ResponseQueue::add_response(QueuedResponse response) {
  auto entry = std::make_unique<Entry>(std::move(response));
  waiting_.insert(*entry);
  if (!timer_.is_running()) timer_.start_after(0s);
  return entry;
}

void ResponseQueue::start_responses() {
  std::size_t used_bytes = 0;
  for (auto entry = in_flight_.begin(); entry != in_flight_.end();)
    used_bytes += update_entry(*entry++);
  while (!waiting_.empty() && used_bytes < kWindowBytes) {
    Entry& entry = *waiting_.begin();
    waiting_.erase(waiting_.begin());
    in_flight_.push_back(entry);
    entry.response.write_response();
    entry.outstanding_bytes = SIZE_MAX;
    used_bytes += update_entry(entry);
  }
  if (!waiting_.empty()) timer_.start_after(kSocketPollPeriod);
}

std::size_t ResponseQueue::update_entry(Entry& entry) {
  const std::size_t byte_count = entry.response.get_outstanding_bytes();
  if (byte_count + kProgressBytes <= entry.outstanding_bytes) {
    entry.outstanding_bytes = byte_count;
    entry.progressed_at = scheduler_.now();
  }
  if (byte_count > 0 && scheduler_.now() < entry.progressed_at + kStallTimeout)
    return std::min(byte_count, kMaxCountedBytes);
  entry.WaiterHook::unlink();
  return 0;
}

}  // namespace ridgecast::gateway
