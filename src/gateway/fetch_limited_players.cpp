#include "gateway/fetch_limited_players.hpp"

#include <fmt/format.h>

#include <utility>

namespace ridgecast::gateway {
namespace {

struct DelayedSegmentRequest final : Operation {
  OperationHandle ticket;
  OperationHandle scheduler_request;
  std::optional<Timer> timeout_timer;
};

}  // namespace

FetchLimitedPlayers::FetchLimitedPlayers(Scheduler& scheduler, const SegmentTransport& transport,
                                         PlayerService& players)
    : scheduler_(scheduler), players_(players), limiter_(scheduler, [&transport](SegmentKey key) {
        return transport.get_cached_layer_count(key) > 0;
      }) {}

OperationHandle FetchLimitedPlayers::serve_request(const PlayerRequest& request,
                                                   PlayerConnection connection) {
  // RequestLimiter covers the clients on the access radio.
  if (!connection.address_hash || (connection.client && get_response_queue() != nullptr))
    return players_.serve_request(request, std::move(connection));
  const std::size_t client = *connection.address_hash;
  const SegmentKey key = get_cache_key(*request.stream, request.segment);
  auto operation = std::make_unique<DelayedSegmentRequest>();
  connection.send_response =
      [this, client, key, &delayed = *operation,
       send_response = std::move(connection.send_response)](const PlayerResponse& response) {
        if (delayed.timeout_timer) delayed.timeout_timer->cancel();
        limiter_.release_slot(client, key);
        send_response(response);
      };
  if (limiter_.try_acquire_slot(client, key)) {
    operation->scheduler_request = players_.serve_request(request, std::move(connection));
    return operation;
  }
  // The wait for a slot counts towards the request's timeout, and leaves half of it for the fetch.
  const TimePoint deadline = scheduler_.now() + kMaxRequestLifetime;
  operation->timeout_timer.emplace(scheduler_, [&delayed = *operation, segment = request.segment,
                                                send_response = connection.send_response] {
    delayed.ticket.reset();
    if (std::exchange(delayed.scheduler_request, nullptr)) {
      return send_response(
          {.segment =
               make_error(ErrorCode::timeout, fmt::format("segment {} did not arrive", segment))});
    }
    send_response(
        {.segment = make_error(ErrorCode::quota_exceeded,
                               "this client has too many unanswered segment requests"),
         .retry_after = std::chrono::ceil<std::chrono::seconds>(ClientFetchLimiter::kSlotTimeout)});
  });
  operation->timeout_timer->start_after(kMaxRequestLifetime / 2);
  operation->ticket = limiter_.wait_for_slot(
      client, key,
      [this, deadline, &delayed = *operation, request = request, connection]() mutable {
        delayed.timeout_timer->start_at(deadline);
        request.enhancement_timeout =
            std::min(request.enhancement_timeout.value_or(request.buffered_time.value_or(0s)),
                     (deadline - scheduler_.now()) / 2);
        delayed.scheduler_request = players_.serve_request(request, std::move(connection));
      });
  return operation;
}

}  // namespace ridgecast::gateway
