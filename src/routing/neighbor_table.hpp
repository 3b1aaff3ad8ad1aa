#pragma once

#include <map>
#include <utility>

#include "routing/link_cost.hpp"
#include "routing/router.hpp"
#include "routing/session.hpp"

namespace ridgecast::routing {

enum class Liveness : std::uint8_t {
  up,
  suspect,  ///< Silent and being probed. Used only where there is no alternate.
  down,     ///< Carries no routes. The session is kept for a while, in case it returns.
};

/// An authenticated backbone neighbour.
struct Adjacency {
  Neighbor neighbor;
  CertificatePtr certificate;
  /// Identifies one run of the neighbour's process.
  Nonce epoch{};
  Session session;
  LinkCostEstimator estimator;
  TimePoint last_heard_at;
  Liveness liveness = Liveness::up;
  /// The neighbour is probed until it is heard again.
  bool is_reply_expected = false;
  unsigned unanswered_probe_count = 0;
  TimePoint probed_at = TimePoint::min();
  /// From the neighbour's latest HelloHeader.
  std::optional<Duration> hello_interval{};
  double idle_ratio = 1;
  double transmit_ratio = 0;

  void record_reception(TimePoint now) {
    last_heard_at = now;
    if (std::exchange(is_reply_expected, false) && liveness == Liveness::up)
      unanswered_probe_count = 0;
  }
  NodeId get_id() const { return session.peer.id; }
  bool is_pole() const { return certificate->role == KeyRole::pole; }
  bool is_reachable() const { return liveness != Liveness::down; }
  Cost get_cost() const { return is_reachable() ? estimator.get_cost() : kInfiniteCost; }
  NeighborInfo get_info() const {
    return {neighbor,
            get_id(),
            certificate,
            estimator.get_loss_ratio(),
            get_cost(),
            estimator.get_received_count(),
            estimator.get_missed_count()};
  }
};

enum class AdjacencyEvent : std::uint8_t {
  reachable,     ///< New, restarted, or no longer down.
  cost_changed,  ///< Also when the adjacency goes down.
  removed,       ///< The adjacency is destroyed after the observers have run.
};

/// Owns the adjacencies. A pointer to one is valid until its `removed` event.
class NeighborTable {
 public:
  static constexpr std::size_t kMaxPoleCount = 64;
  static constexpr std::size_t kMaxPublisherCount = 128;
  using Observer = std::function<void(AdjacencyEvent, const Adjacency&)>;

  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

  std::map<Neighbor, Adjacency>& get_adjacencies() { return adjacencies_; }
  const std::map<Neighbor, Adjacency>& get_adjacencies() const { return adjacencies_; }
  Adjacency* find_adjacency(Neighbor neighbor);
  std::size_t count_adjacencies(FaceId face) const;
  bool has_capacity(KeyRole role) const;

  void add_adjacency(Adjacency adjacency);
  void remove_adjacency(Neighbor neighbor);
  void set_liveness(Adjacency& adjacency, Liveness liveness);
  /// Runs `update` on the estimator of `adjacency`, and reports a change of its cost.
  void update_estimator(Adjacency& adjacency,
                        const std::function<void(LinkCostEstimator&)>& update);

 private:
  void notify_observers(AdjacencyEvent event, const Adjacency& adjacency);

  std::map<Neighbor, Adjacency> adjacencies_;
  std::vector<Observer> observers_;
};

}  // namespace ridgecast::routing
