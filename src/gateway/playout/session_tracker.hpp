#pragma once

#include "audience/ledger.hpp"
#include "gateway/playout/segment_pusher.hpp"

namespace ridgecast::gateway {

/// Puts the sessions that one connection reports into the pole's AudienceLedger.
class SessionTracker final : public audience::AudienceMember {
 public:
  /// All arguments but `client` outlive the tracker. `pusher` is that of the connection's current
  /// subscription.
  SessionTracker(const Scheduler& scheduler, Directory& directory, cell::Cell* cell,
                 audience::AudienceLedger& ledger, const std::optional<cell::Client>& client,
                 const std::optional<SegmentPusher>& pusher);

  /// Call it before `message` changes the pusher.
  void on_message(const PageMessage& message);

  std::uint64_t get_client_key() const override { return client_key_; }
  std::optional<audience::SessionSample> sample_session() const override;

 private:
  Duration get_max_live_delay() const;

  const Scheduler& scheduler_;
  Directory& directory_;
  /// Null if there is no access radio.
  cell::Cell* cell_;
  audience::AudienceLedger& ledger_;
  std::optional<cell::Client> client_;
  const std::optional<SegmentPusher>& pusher_;
  std::uint64_t client_key_;

  player::SessionOutcome outcome_;
  player::ViewerState state_{};
  TimePoint reported_at_;
  /// Over the earlier pushers of the session.
  Duration max_live_delay_{};
};

}  // namespace ridgecast::gateway
