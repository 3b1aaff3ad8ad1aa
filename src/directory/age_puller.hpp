#pragma once

#include "base/token_bucket.hpp"
#include "directory/context.hpp"

namespace ridgecast::directory {

/// Raises the ages that a neighbouring pole knows to be higher, because this node was off or got a
/// record late. It compares age digests, and copies the ages in the ranges that differ.
class AgePuller {
 public:
  explicit AgePuller(const Context& context);

  /// Starts a pull if `sender` is new, has corrected an age or reports a higher mean age.
  void on_summary(Neighbor sender, const Summary& summary);
  /// Replaces any running pull. `on_done` also runs if `pole` stops answering.
  void start_pull(Neighbor pole, std::function<void()> on_done);
  /// Returns false if `reply` does not answer this object's request.
  bool try_handle_reply(Neighbor sender, const SyncReply& reply);
  /// Returns true on a publisher that has met a pole and has yet to lower its ages to that pole's.
  /// It may take video for expired that the poles serve.
  bool may_overestimate_ages() const { return context_.environment.now() < overestimate_until_; }

 private:
  struct Comparison {
    /// The neighbour's epoch at the last comparison; absent before the first.
    std::optional<std::uint8_t> age_epoch;
    TimePoint repeat_at;
  };

  bool is_pull_due(Neighbor pole, const Summary& summary);
  void request_next_page();
  void send_request();
  void finish_pull();

  const Context& context_;
  std::map<Neighbor, Comparison> comparisons_;
  Neighbor pole_{};
  std::function<void()> on_done_;
  std::vector<FingerprintRange> remaining_ranges_;
  SyncRequest request_;
  unsigned attempt_count_ = 0;
  /// The running pull is from a ready pole that has the same records.
  bool is_pull_conclusive_ = false;
  TimePoint overestimate_until_ = TimePoint::min();
  /// Summaries are not authenticated.
  TokenBucket pull_budget_{4s, 3};
  /// Runs for as long as a pull does.
  Timer timer_;
};

}  // namespace ridgecast::directory
