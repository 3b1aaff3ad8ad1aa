#pragma once

#include "fleet/file_store.hpp"
#include "link/link_layer.hpp"
#include "ndn/interest.hpp"

namespace ridgecast::fleet {

/// What a neighbour claims to have. Nothing authenticates the claim.
struct Peer {
  FileStore::OrderRank order_rank;
  std::map<FileId, std::size_t> block_counts;
  TimePoint heard_at;
  /// Requests that it has recently left unanswered.
  unsigned timeout_count = 0;
};

/// Tells the neighbours which order and blocks this node has, learns theirs, and exchanges orders
/// with them. It is silent until it has an order or hears of one.
class Advertiser {
 public:
  Advertiser(Environment& environment, LinkLayer& link, const Certificate& site,
             const FileStore& store);

  std::map<Neighbor, Peer>& get_peers() { return peers_; }
  /// Returns when the latest advertisement arrived, or nothing if none has.
  std::optional<TimePoint> get_heard_time() const { return heard_at_; }
  /// Returns false if `interest` is neither an advertisement nor a request for the order.
  bool handle_interest(Neighbor sender, const ndn::Interest& interest);
  /// Returns true if `neighbor` has advertised this node's order, or one that outranks it.
  bool has_order(Neighbor neighbor) const;
  void advertise_new_order();
  /// Advertises several times a second for as long as this is called that often.
  void advertise_before_restart();
  void advertise_progress();

 private:
  void on_advertisement(Neighbor sender, ByteReader reader);
  void shorten_interval(Duration interval);
  void send_advertisement();
  void send_limited_packet(Neighbor destination, Buffer packet);

  Environment& environment_;
  LinkLayer& link_;
  const FileStore& store_;
  ndn::Name state_prefix_;
  ndn::Name order_prefix_;
  std::map<Neighbor, Peer> peers_;
  std::optional<TimePoint> heard_at_;
  TokenBucket unicast_budget_{20ms, 64};
  Duration interval_;
  Timer timer_;
};

}  // namespace ridgecast::fleet
