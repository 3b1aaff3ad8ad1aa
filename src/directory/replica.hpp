#pragma once

#include <boost/circular_buffer.hpp>

#include "base/token_bucket.hpp"
#include "directory/age_puller.hpp"
#include "directory/readiness.hpp"
#include "directory/record_batcher.hpp"
#include "directory/record_pusher.hpp"

namespace ridgecast::directory {

/// Keeps the records of a pole or publisher equal to its neighbours'. New records are flooded, and
/// periodic summaries reveal the differences that remain.
class Replica {
 public:
  Replica(const Context& context, Readiness::ReplicaCounter count_replicas);

  /// Spreads a record that the caller has added to the store.
  void publish_record(const SignedRecord& record) { batcher_.add_record(record); }
  bool is_record_held(const Buffer& packet) const {
    return contains_packet(batcher_.get_held_records(), packet);
  }
  Readiness& get_readiness() { return readiness_; }
  /// Returns true if this node is known to hold every record of the set whose fingerprints add up
  /// to `sum`. A publisher must also have taken the poles' ages, which decide what has expired.
  bool includes_record_set(std::uint64_t sum) const;
  /// Stores the records that `sender` has sent, and floods the new ones.
  /// Takes what a phone's RevocationRelay sends.
  void on_relayed_records(Neighbor sender, const Bundle& records);
  void on_push(Neighbor sender, const RecordPush& push);

 private:
  void on_records_released(const Bundle& records);
  void remember_records(const Bundle& new_records);
  void on_summary(Neighbor sender, const Summary& summary);
  void on_request(Neighbor sender, const SyncRequest& request);
  void on_reply(Neighbor sender, const SyncReply& reply);
  bool should_reconcile(Neighbor neighbor, const Summary& summary);
  /// Returns true if pushes that are under way probably explain the unknown hash in `summary`.
  bool is_difference_transient(Neighbor neighbor, const Summary& summary);
  void start_reconciliation(Neighbor neighbor);
  void on_reconciliation_done(const Reconciliation::Outcome& outcome);

  Summary get_summary() const;
  bool is_known_hash(std::uint64_t root_hash) const;
  void remember_hash(std::uint64_t root_hash);
  void reset_summary_interval();
  void announce_wait();
  void schedule_summary();
  void broadcast_summary();

  const Context& context_;
  RecordPusher pusher_;
  RecordBatcher batcher_;
  AgePuller age_puller_{context_};
  /// A catch-up has all records, and ends with the running pull of their ages.
  bool is_awaiting_ages_ = false;
  /// Broadcast in place of the current summary while records are held, so that nobody pulls them.
  Summary released_summary_;
  /// A neighbour that has missed a push finds its records here, without descending the hash tree.
  boost::circular_buffer<Fingerprint> newest_fingerprints_{FingerprintRange::kChildCount};
  /// Since when each neighbour has sent only unknown hashes.
  std::map<Neighbor, TimePoint> difference_start_times_;
  TimePoint changed_at_ = TimePoint::min();
  Readiness readiness_;
  std::optional<Reconciliation> reconciliation_;
  /// The root hashes of record sets that hold nothing new for this node.
  boost::circular_buffer<std::uint64_t> known_hashes_;
  /// The latest distinct values of Reconciliation::Outcome::surplus_sum. A surplus can last,
  /// because poles refuse some records.
  boost::circular_buffer<std::uint64_t> surplus_sums_;
  /// While records pour in, hashes always differ, and pushes alone do nearly all the work.
  TokenBucket reconciliation_budget_{2s, 4};
  TokenBucket summary_reset_limit_{2s, 4};
  Duration summary_interval_{};
  /// Limits the signatures that phones make this node verify.
  TokenBucket relay_budget_{20ms, 200};
  Timer summary_timer_;
};

}  // namespace ridgecast::directory
