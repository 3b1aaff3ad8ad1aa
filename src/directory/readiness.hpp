#pragma once

#include "directory/reconciliation.hpp"

namespace ridgecast::directory {

/// Decides whether a replica is fresh enough to answer from its own records. It is not after a
/// start, a pause or the end of an isolation, until it has caught up with its neighbours.
class Readiness {
 public:
  struct Events {
    /// The replica should reconcile with this neighbour unless it is busy with another.
    std::function<void(Neighbor)> on_reconciliation_needed;
    std::function<void()> on_ready;
    /// The neighbours should hear at once that get_remaining_wait() has grown.
    std::function<void()> on_wait_extended;
  };

  /// Returns the number of poles and publishers that this node reaches, itself included.
  using ReplicaCounter = std::function<std::size_t()>;

  Readiness(const Context& context, ReplicaCounter count_replicas, Events events);

  bool is_ready() const { return !catch_up_; }
  /// Returns true if the replica is ready, or a ready neighbour has vouched for `id` meanwhile.
  bool is_fresh(StreamId id) const;
  void confirm_stream(StreamId id);
  /// Returns true if this replica and, by its latest summary, the pole `neighbor` are catching up.
  bool is_catching_up_with(Neighbor neighbor) const {
    return catch_up_ && catch_up_->unready_neighbors.contains(neighbor);
  }
  /// Answers for a ready replica. One that has no records may have lost its disk during a
  /// partition, so it reports an unknown stream as not_ready unless enough nodes agree that the
  /// site is new.
  Result<CatalogPage> answer_query(const Query& query) const;

  /// See Summary::remaining_wait.
  Duration get_remaining_wait() const;

  void on_records_pulled(const Bundle& records);
  void on_records_pushed(const Bundle& records);
  /// `sender` may be unauthenticated, so that a slow handshake does not look like isolation.
  void on_summary(Neighbor sender, const Summary& summary, bool is_hash_known);
  void on_reconciliation_done(const Reconciliation::Outcome& outcome);

 private:
  struct CatchUp {
    TimePoint started_at;
    TimePoint last_pull_at;
    /// A publisher that had no records at `started_at` has nothing stale, and its streams wait.
    bool is_new_publisher = false;
    /// Measures the time spent listening, which excludes a slow start of the node.
    unsigned tick_count = 0;
    /// Missed records may be on their way until then, to this node or to one that it can reach.
    TimePoint extended_until = TimePoint::min();
    /// The number of records after the last arrival of missed ones. A pole with fewer lacks some.
    std::size_t min_record_count = 0;
    /// This replica's root hash at the last summary from a neighbour.
    std::optional<std::uint64_t> compared_hash;
    /// The values of `compared_hash` before missed records arrived. A record that replaces another,
    /// such as a clearance, leaves the number of records unchanged.
    std::set<std::uint64_t> stale_hashes;
    std::set<Neighbor> reconciled_neighbors;
    std::set<Neighbor> unready_neighbors;
    std::set<StreamId> confirmed_streams;
  };

  /// Returns true if this node has reached enough others, without getting a record from them.
  bool is_site_empty() const;
  void start_catch_up();
  /// Returns false if all of `records` are younger than the catch-up.
  bool try_record_missed_records(const Bundle& records);
  /// Makes a catch-up last for `wait` more, but at most `max_duration` in all.
  void extend_catch_up(Duration wait, Duration max_duration);
  void advance_catch_up(std::vector<Neighbor> poles);
  void finish_catch_up();
  void on_tick();

  const Context& context_;
  ReplicaCounter count_replicas_;
  Events events_;
  std::optional<CatchUp> catch_up_;
  bool is_isolated_ = false;
  bool has_reconciled_ = false;
  bool has_found_empty_site_ = false;
  TimePoint last_tick_at_;
  Timer timer_;
};

}  // namespace ridgecast::directory
