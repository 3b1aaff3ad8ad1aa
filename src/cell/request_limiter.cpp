#include "cell/request_limiter.hpp"

#include <utility>

#include "base/token_bucket.hpp"
#include "base/waiter_list.hpp"
#include "cell/tuning.hpp"
#include "content/stream.hpp"

namespace ridgecast::cell {

struct RequestLimiter::Ticket final : Operation, WaiterHook {
  /// Empty once the request has had its turn.
  std::function<void(Duration)> on_turn;
};

struct RequestLimiter::Client {
  Client(Scheduler& scheduler, std::function<void()> on_timer)
      : timer(scheduler, std::move(on_timer)) {}

  TokenBucket bucket{kTuning.request_interval, kTuning.burst_request_count};
  /// When a player would run out if each request had brought a segment at once.
  TimePoint buffer_end;
  WaiterList<Ticket> tickets;
  Timer timer;
};

RequestLimiter::RequestLimiter(Scheduler& scheduler) : scheduler_(scheduler) {}

RequestLimiter::~RequestLimiter() = default;

OperationHandle RequestLimiter::wait_for_turn(ViewerId viewer,
                                              std::function<void(Duration)> on_turn) {
  std::unique_ptr<Client>& client = clients_[viewer];
  if (!client) client = std::make_unique<Client>(scheduler_, [=, this] { serve_client(viewer); });
  if (client->tickets.size() >= kTuning.max_unanswered_count) return nullptr;
  auto ticket = std::make_unique<Ticket>();
  ticket->on_turn = std::move(on_turn);
  client->tickets.push_back(*ticket);
  client->timer.start_after(0s);
  return ticket;
}

void RequestLimiter::refund_request(ViewerId viewer) {
  Client& client = *clients_.at(viewer);
  client.bucket.consume_tokens(-1, scheduler_.now());
  client.buffer_end -= kSegmentDuration;
}

Duration RequestLimiter::estimate_buffered_time(ViewerId viewer) const {
  return std::max(clients_.at(viewer)->buffer_end - kSegmentDuration - scheduler_.now(), 0us);
}

void RequestLimiter::serve_client(ViewerId viewer) {
  Client& client = *clients_.at(viewer);
  const double token_count = client.bucket.get_token_count(scheduler_.now());
  const auto ticket = std::ranges::find_if(
      client.tickets, [](const Ticket& candidate) { return candidate.on_turn != nullptr; });
  if (client.tickets.empty() && token_count >= kTuning.burst_request_count) {
    clients_.erase(viewer);
  } else if (ticket == client.tickets.end()) {
    client.timer.start_after(kTuning.burst_request_count * kTuning.request_interval);
  } else if (!client.bucket.try_consume(scheduler_.now())) {
    client.timer.start_after(
        std::chrono::ceil<Duration>((1 - token_count) * kTuning.request_interval));
  } else {
    client.timer.start_after(0s);
    client.buffer_end = std::max(client.buffer_end, scheduler_.now()) + kSegmentDuration;
    const double excess_count =
        kTuning.burst_request_count - kTuning.start_request_count - token_count;
    std::exchange(ticket->on_turn, {})(
        std::chrono::ceil<Duration>(std::max(excess_count, 0.0) * kTuning.request_interval));
  }
}

}  // namespace ridgecast::cell
