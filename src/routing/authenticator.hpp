#pragma once

#include "routing/control_budget.hpp"
#include "routing/neighbor_table.hpp"

namespace ridgecast::routing {

/// Creates adjacencies by a symmetric challenge-response handshake. A peer proves that it owns a
/// certified key with a tag over both link addresses and a nonce that this node has just drawn.
/// The handshake has no timers: each message that fails authentication resumes it.
class Authenticator {
 public:
  Authenticator(Environment& environment, MessageLink& link, TrustStore& trust, Identity identity,
                NeighborTable& neighbors, ControlBudget& budget);

  /// Starts a handshake with `neighbor`, or checks that it still has its session, with backoff.
  /// Returns true if it sent a message.
  bool start_handshake(Neighbor neighbor);
  /// Returns true if `neighbor` has proved its key, in a session or in a handshake that is open.
  bool has_begun_handshake(Neighbor neighbor) const;

 private:
  struct Challenge {
    Nonce nonce{};
    TimePoint expires_at;
    TimePoint next_attempt_at = TimePoint::min();
    unsigned attempt_count = 0;
    /// Has the peer's latest authenticated nonce, so that a retry needs two messages, not four.
    std::optional<Session> pending_session;
  };
  struct Message;

  void on_handshake(Neighbor sender, ByteSpan body);
  CertificatePtr admit_certificate(Neighbor sender, ByteSpan packet);
  void answer_handshake(Neighbor sender, const Message& message, const CertificatePtr& certificate,
                        const Session& claimed);
  void establish_session(Neighbor sender, const CertificatePtr& certificate, Nonce epoch,
                         const Session& session);
  /// With a null `session`, the message only presents this node's certificate.
  void send_handshake(Neighbor neighbor, const Session* session, bool is_established);
  Challenge& get_challenge(Neighbor neighbor);

  Environment& environment_;
  MessageLink& link_;
  TrustStore& trust_;
  Identity identity_;
  NeighborTable& neighbors_;
  ControlBudget& budget_;
  Nonce epoch_;
  std::map<Neighbor, Challenge> challenges_;
  TokenBucket verification_limit_ = kTuning.handshake_verification_limit;
};

}  // namespace ridgecast::routing
