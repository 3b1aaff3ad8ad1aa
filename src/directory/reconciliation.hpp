#pragma once

#include "directory/context.hpp"

namespace ridgecast::directory {

/// Pulls the records that one neighbour has and this node lacks. It descends the hash tree where
/// the hashes differ, with one paced request outstanding.
class Reconciliation {
 public:
  struct Outcome {
    Neighbor neighbor;
    TimePoint started_at;
    /// The neighbour's state at the start; absent if it stopped answering.
    std::optional<Summary> summary;
    std::size_t new_record_count = 0;
    /// The sum of the fingerprints that this node has and the neighbour lacked.
    std::uint64_t surplus_sum = 0;
  };

  /// `on_done` may destroy the reconciliation.
  Reconciliation(const Context& context, Neighbor neighbor, std::function<void(Outcome)> on_done);

  /// Continues after `reply`, whose records the caller has stored; `new_record_count` were new.
  void on_reply(Neighbor sender, const SyncReply& reply, std::size_t new_record_count);
  /// Returns true if the transfer is too large for its records to be flooded onward.
  bool is_bulk_transfer() const;

 private:
  bool prepare_next_request();
  void send_request();
  void report_outcome();

  const Context& context_;
  std::function<void(Outcome)> on_done_;
  Outcome outcome_;
  /// Each range has the neighbour's hash of it.
  std::vector<std::pair<FingerprintRange, std::uint64_t>> differing_ranges_;
  std::vector<Fingerprint> missing_fingerprints_;
  SyncRequest request_;
  unsigned attempt_count_ = 0;
  Timer timer_;
};

/// Returns the reply to a neighbour's `request`, without its summary.
SyncReply answer_sync_request(RecordStore& store, const SyncRequest& request);

}  // namespace ridgecast::directory
