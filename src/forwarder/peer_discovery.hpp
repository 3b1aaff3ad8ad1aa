#pragma once

#include "cache/content_store.hpp"
#include "link/link_layer.hpp"
#include "routing/router.hpp"

namespace ridgecast {

/// Finds a neighbouring phone to ask when no pole can answer, and offers this phone to others. A
/// phone that holds the segment offers sooner than one that would forward the request to its pole;
/// seven in eight cancel their offer on overhearing another.
class PeerDiscovery {
 public:
  /// `on_peer_found` runs when a phone answers this phone's query.
  PeerDiscovery(Environment& environment, LinkLayer& link, Router& router,
                const ContentStore* shared_store, std::function<void()> on_peer_found);

  /// Returns the phone that last offered. With none, it broadcasts a query, at a limited rate.
  std::optional<Neighbor> find_peer(const HolderQuery& query, bool accepts_forwarder);
  bool has_peer() const { return peer_.has_value(); }
  /// Stops using `peer`, and declines its offers for `duration`.
  void reject_peer(Neighbor peer, Duration duration);

 private:
  struct Rejection {
    LinkAddress address{};
    TimePoint expiry;
  };

  void on_query(Neighbor sender, ByteSpan body);
  void on_offer(Neighbor sender, ByteSpan body);
  bool holds_layers(const HolderQuery& query) const;

  Environment& environment_;
  LinkLayer& link_;
  Router& router_;
  const ContentStore* shared_store_;
  std::function<void()> on_peer_found_;
  std::optional<Neighbor> peer_;
  std::optional<HolderQuery> open_query_;
  TimePoint next_query_at_;
  boost::circular_buffer<Rejection> rejections_{4};
  PeerMessage offer_;
  Timer offer_timer_;
};

}  // namespace ridgecast
