#pragma once

#include "base/token_bucket.hpp"
#include "directory/context.hpp"

namespace ridgecast::directory {

/// Recovers the time for which this node was off: it copies the ages of all records from a pole
/// that holds the same records and reports a higher mean age.
class AgePuller {
 public:
  explicit AgePuller(const Context& context);

  void on_summary(Neighbor sender, const Summary& summary);
  /// Returns false if `reply` does not answer this object's request.
  bool try_handle_reply(Neighbor sender, const SyncReply& reply);

 private:
  void request_page(Fingerprint first);
  void send_request();

  const Context& context_;
  Neighbor pole_{};
  SyncRequest request_;
  unsigned attempt_count_ = 0;
  /// Summaries are not authenticated.
  TokenBucket pull_budget_{20s, 3};
  /// Runs for as long as a pull does.
  Timer timer_;
};

/// Fills `reply` with the first fingerprints in `range`, and their ages.
void describe_ages(const RecordStore& store, FingerprintRange range, SyncReply& reply);

}  // namespace ridgecast::directory
