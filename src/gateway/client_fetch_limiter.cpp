#include "gateway/client_fetch_limiter.hpp"

#include <algorithm>
#include <utility>

#include "base/waiter_list.hpp"

namespace ridgecast::gateway {

struct ClientFetchLimiter::Ticket final : Operation, WaiterHook {
  SegmentKey key;
  std::function<void()> on_acquired;
};

struct ClientFetchLimiter::Client {
  Client(Scheduler& scheduler, std::function<void()> on_timer)
      : timer(scheduler, std::move(on_timer)) {}

  std::map<SegmentKey, TimePoint> slot_expiries;
  WaiterList<Ticket> tickets;
  Timer timer;
};

ClientFetchLimiter::ClientFetchLimiter(Scheduler& scheduler,
                                       std::function<bool(SegmentKey)> is_cached)
    : scheduler_(scheduler), is_cached_(std::move(is_cached)) {}

ClientFetchLimiter::~ClientFetchLimiter() = default;

bool ClientFetchLimiter::try_acquire_slot(std::size_t client, SegmentKey key) {
  if (is_cached_(key)) return true;
  Client& state = get_client(client);
  return try_acquire_slot(state, key, state.tickets.empty());
}

OperationHandle ClientFetchLimiter::wait_for_slot(std::size_t client, SegmentKey key,
                                                  std::function<void()> on_acquired) {
  auto ticket = std::make_unique<Ticket>();
  ticket->key = key;
  ticket->on_acquired = std::move(on_acquired);
  get_client(client).tickets.push_back(*ticket);
  return ticket;
}

void ClientFetchLimiter::release_slot(std::size_t client, SegmentKey key) {
  if (clients_.contains(client)) get_client(client).slot_expiries.erase(key);
}

ClientFetchLimiter::Client& ClientFetchLimiter::get_client(std::size_t id) {
  std::unique_ptr<Client>& client = clients_[id];
  if (!client) client = std::make_unique<Client>(scheduler_, [=, this] { serve_client(id); });
  // Every caller changes the client's slots or tickets.
  client->timer.start_after(0s);
  return *client;
}

bool ClientFetchLimiter::try_acquire_slot(Client& client, SegmentKey key, bool is_next) {
  if (client.slot_expiries.contains(key)) return true;
  if (!is_next || client.slot_expiries.size() >= kSlotCount) return false;
  client.slot_expiries.emplace(key, scheduler_.now() + kSlotTimeout);
  return true;
}

void ClientFetchLimiter::serve_client(std::size_t id) {
  Client& client = *clients_.at(id);
  std::erase_if(client.slot_expiries,
                [&](const auto& slot) { return slot.second <= scheduler_.now(); });
  for (Ticket& ticket : client.tickets) {
    if (!is_cached_(ticket.key) && !try_acquire_slot(client, ticket.key, /*is_next=*/true))
      continue;
    ticket.unlink();
    client.timer.start_after(0s);
    return std::exchange(ticket.on_acquired, {})();
  }
  if (client.slot_expiries.empty()) {
    clients_.erase(id);
    return;
  }
  for (const auto& [key, expiry] : client.slot_expiries) client.timer.start_no_later_than(expiry);
}

}  // namespace ridgecast::gateway
