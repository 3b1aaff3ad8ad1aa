#include "routing/seqno_requester.hpp"

#include "routing/jitter.hpp"

namespace ridgecast::routing {

SeqnoRequester::SeqnoRequester(Environment& environment, SecureLink& link, RouteTable& table,
                               RouteExchange& exchange)
    : environment_(environment),
      link_(link),
      table_(table),
      exchange_(exchange),
      flush_timer_(environment.scheduler, [this] { flush_requests(); }),
      scan_timer_(environment.scheduler, [this] { scan_routes(); }) {
  link.set_handler(RecordType::seqno_request, std::bind_front(&SeqnoRequester::on_requests, this));
  table.add_change_listener(std::bind_front(&SeqnoRequester::on_route_changed, this));
  scan_timer_.start_after(kTuning.maintenance_interval);
}

void SeqnoRequester::on_route_used(const Route& route) {
  const bool is_starved = std::ranges::none_of(route.candidates, [&](const Candidate& candidate) {
    return candidate.adjacency->liveness == Liveness::up && table_.is_selectable(route, candidate);
  });
  if (is_starved || has_better_candidate(route)) request_seqno(route);
}

bool SeqnoRequester::has_better_candidate(const Route& route) const {
  // The selected route is the cheapest selectable one, so a cheaper candidate needs a new seqno.
  return route.cost > route.distance.cost &&
         std::ranges::any_of(route.candidates, [&](const Candidate& candidate) {
           const Cost cost = table_.get_path_cost(candidate);
           // Routes to poles carry little traffic, so they tolerate longer detours.
           return add_costs(cost, route.is_pole ? cost : cost / 8) < route.cost;
         });
}

void SeqnoRequester::request_seqno(const Route& route) {
  std::vector<Candidate> candidates = route.candidates;
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return candidate.cost == kInfiniteCost || candidate.adjacency->liveness != Liveness::up ||
           table_.is_selectable(route, candidate);
  });
  if (candidates.empty() || !table_.is_pole()) return;
  // A retry chooses at random, because the cheapest neighbour's own route may be broken.
  const Adjacency& next_hop =
      pending_.contains(route.destination)
          ? *candidates[environment_.random.draw_index(candidates.size())].adjacency
          : select_cheapest(route, candidates);
  enqueue_request(next_hop, {route.destination, route.seqno + 1, kMaxHopCount});
}

void SeqnoRequester::on_requests(const Adjacency& sender, ByteReader& value) {
  if (!sender.is_pole()) return environment_.counters.increment("drop.route_unauthorized");
  std::vector<const Route*> answers;
  while (value.has_more()) {
    const Request request{value.read_integer<NodeId>(), value.read_var_number(),
                          value.read_integer<std::uint8_t>()};
    if (!value.is_valid()) break;
    on_request(sender, request);
    const Route* route = table_.find_route(request.destination);
    if (route && (route->cost == kInfiniteCost || route->seqno >= request.seqno))
      answers.push_back(route);
  }
  // The sender has missed these broadcasts, and would ask until the budget has room for a repair.
  if (!answers.empty()) exchange_.send_answers(sender.neighbor, answers);
}

void SeqnoRequester::on_request(const Adjacency& sender, Request request) {
  if (request.destination == table_.get_local_id()) table_.raise_local_seqno(request.seqno);
  const Route* route = table_.find_route(request.destination);
  if (!route) return;
  if (route->seqno >= request.seqno) return exchange_.advertise_urgently(*route);
  const std::vector<Candidate> successors = table_.list_successors(*route, {&sender.neighbor, 1});
  if (successors.empty()) return request_seqno(*route);
  if (request.hop_limit-- == 0) return;
  enqueue_request(select_cheapest(*route, successors), request);
  // The next hop has lost its own route. Keeping it would hold the answer until its retraction.
  if (route->next_hop == &sender) table_.prefer_seqno(request.destination, request.seqno);
}

void SeqnoRequester::on_route_changed(const Route& route) {
  const auto pending = pending_.find(route.destination);
  if (pending != pending_.end() && route.seqno >= pending->second.seqno) {
    pending_.erase(pending);
    exchange_.advertise_urgently(route);
  }
  // Viewers cannot wait until the next use of the route, or the next scan.
  if (!route.is_pole && !route.is_refinement && has_better_candidate(route)) request_seqno(route);
}

void SeqnoRequester::enqueue_request(const Adjacency& next_hop, const Request& request) {
  const TimePoint now = environment_.now();
  PendingRequest& pending = pending_[request.destination];
  if (pending.seqno >= request.seqno && now < pending.sent_at + kTuning.round_trip_timeout) return;
  pending = {request.seqno, now};
  environment_.counters.increment("routing.seqno_requests");

  const bool is_pole = table_.find_route(request.destination)->is_pole;
  Bytes& batch = batches_[{next_hop.neighbor, classify_route(is_pole)}];
  ByteWriter writer(batch);
  writer.write_integer(request.destination);
  writer.write_var_number(request.seqno);
  writer.write_integer(request.hop_limit);
  if (batch.size() >= kTuning.max_records_size) return flush_requests();
  flush_timer_.start_no_later_than(now + (is_pole ? kTuning.repetition_delay : 0ms));
}

void SeqnoRequester::flush_requests() {
  for (const auto& [key, batch] : batches_)
    link_.send_with_retries(key.first, encode_record(RecordType::seqno_request, batch), key.second);
  batches_.clear();
}

void SeqnoRequester::scan_routes() {
  const TimePoint now = environment_.now();
  std::erase_if(pending_, [&](const auto& entry) {
    return now > entry.second.sent_at + 2 * kTuning.maintenance_interval;
  });
  table_.remove_expired_routes();
  for (const auto& [destination, route] : table_.get_routes()) {
    // A retraction or a higher seqno that makes the request unnecessary may still be in transit.
    if (now < route.changed_at + kTuning.maintenance_interval || !has_better_candidate(route))
      continue;
    // The answer is a flood, which a detour to a pole is worth only once the route is used.
    if (!route.is_pole || !route.next_hop) request_seqno(route);
  }
  scan_timer_.start_after(add_jitter(environment_.random, kTuning.maintenance_interval));
}

}  // namespace ridgecast::routing
