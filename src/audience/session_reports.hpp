#pragma once

#include <boost/circular_buffer.hpp>

#include "audience/ledger.hpp"
#include "link/message_link.hpp"
#include "routing/router.hpp"

namespace ridgecast::audience {

inline constexpr Duration kSessionReportInterval = 10s;

/// The body of MessageType::session_report.
struct SessionReport {
  std::optional<SessionSample> running;
  /// At most player::SessionMeter::kMaxEndedCount.
  std::vector<SessionSample> ended;
};

Bytes encode_session_report(const SessionReport& report);
std::optional<SessionReport> decode_session_report(ByteSpan body);

/// Sends the sessions in a phone's ledger to its pole. A phone with no session sends nothing.
class SessionReporter final : private LedgerObserver {
 public:
  SessionReporter(Scheduler& scheduler, AudienceLedger& ledger, MessageLink& link,
                  NeighborView& neighbors);

 private:
  void on_member_added() override;
  void on_session_ended(const SessionSample& sample) override;
  void send_report();

  Scheduler& scheduler_;
  AudienceLedger& ledger_;
  MessageLink& link_;
  NeighborView& neighbors_;
  /// The ended sessions that wait for a pole.
  boost::circular_buffer_space_optimized<SessionSample> ended_{
      player::SessionMeter::kMaxEndedCount};
  Timer timer_{scheduler_, [this] { send_report(); }};
};

/// Puts the sessions that phones report into a pole's ledger. A running session counts only until
/// its next report is due, so one that roams is not counted at two poles.
class SessionReportReceiver {
 public:
  SessionReportReceiver(Environment& environment, AudienceLedger& ledger, MessageLink& link);

 private:
  struct Phone final : AudienceMember {
    std::uint64_t get_client_key() const override { return client_key; }
    std::optional<SessionSample> sample_session() const override { return sample; }

    std::uint64_t client_key = 0;
    SessionSample sample;
    TimePoint expires_at;
  };

  void on_report(Neighbor sender, ByteSpan body);
  void erase_expired_phones();

  Environment& environment_;
  AudienceLedger& ledger_;
  std::map<Neighbor, Phone> phones_;
  Timer timer_{environment_.scheduler, [this] { erase_expired_phones(); }};
};

}  // namespace ridgecast::audience
