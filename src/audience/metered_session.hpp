#pragma once

#include "audience/ledger.hpp"
#include "consumer/consumer.hpp"

namespace ridgecast::audience {

/// A session of the node's own Consumer that counts in `ledger`. The application reports nothing,
/// so it is taken to play as SessionObserver says: from the first segment on, in real time.
class MeteredSession final : public Operation, private SessionObserver, private AudienceMember {
 public:
  MeteredSession(const Scheduler& scheduler, AudienceLedger& ledger, Consumer& consumer,
                 const ndn::Name& name, SessionObserver& observer);
  ~MeteredSession() override;

 private:
  void on_stream_resolved(const StreamPtr& stream) override;
  void on_segment_ready(SegmentNumber number, const Segment& segment) override;
  void on_session_ended(const Result<>& result) override;

  std::uint64_t get_client_key() const override { return client_key_; }
  std::optional<SessionSample> sample_session() const override;

  /// Returns the outcome up to the present time.
  player::SessionOutcome compute_outcome() const;
  void end_metering();

  const Scheduler& scheduler_;
  AudienceLedger& ledger_;
  SessionObserver& observer_;
  std::uint64_t client_key_ = ledger_.allocate_client_key();
  /// Null until the name has resolved, and after the session's end.
  StreamPtr stream_;
  std::optional<SegmentKey> last_segment_;
  /// The outcome up to `updated_at_`.
  player::SessionOutcome outcome_;
  TimePoint updated_at_ = scheduler_.now();
  /// When the delivered segments have been played.
  TimePoint buffer_end_ = updated_at_;
  std::uint32_t kbps_ = 0;
  OperationHandle session_;
};

}  // namespace ridgecast::audience
