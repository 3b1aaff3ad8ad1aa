#pragma once

#include "routing/route_exchange.hpp"

namespace ridgecast::routing {

/// Ends starvation: asks a destination for a higher seqno, which makes every path feasible again.
class SeqnoRequester {
 public:
  SeqnoRequester(Environment& environment, SecureLink& link, RouteTable& table,
                 RouteExchange& exchange);

  /// Requests a seqno at once if `route` needs one. Unused routes wait for a periodic scan.
  void on_route_used(const Route& route);

 private:
  struct Request {
    NodeId destination{};
    Seqno seqno = 0;
    std::uint8_t hop_limit = 0;
  };
  struct PendingRequest {
    Seqno seqno = 0;
    TimePoint sent_at;
  };

  bool has_better_candidate(const Route& route) const;
  /// Sends a request, at a limited rate, through a neighbour whose route is not selectable.
  void request_seqno(const Route& route);
  void on_requests(const Adjacency& sender, ByteReader& value);
  void on_request(const Adjacency& sender, Request request);
  void on_route_changed(const Route& route);
  void enqueue_request(const Adjacency& next_hop, const Request& request);
  void flush_requests();
  void scan_routes();

  Environment& environment_;
  SecureLink& link_;
  RouteTable& table_;
  RouteExchange& exchange_;
  /// Holds at most one entry for each route.
  std::map<NodeId, PendingRequest> pending_;
  std::map<std::pair<Neighbor, ControlClass>, Bytes> batches_;
  Timer flush_timer_;
  Timer scan_timer_;
};

}  // namespace ridgecast::routing
