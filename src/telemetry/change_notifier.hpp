#pragma once

#include "base/token_bucket.hpp"
#include "routing/router.hpp"
#include "telemetry/alerts.hpp"

namespace ridgecast::telemetry {

/// Tells the subscribed collectors when this node's report changes in a way that affects alerts.
class ChangeNotifier {
 public:
  ChangeNotifier(Environment& environment, NeighborView& neighbors, DatagramTransport& datagrams,
                 bool is_pole)
      : environment_(environment),
        neighbors_(neighbors),
        datagrams_(datagrams),
        is_pole_(is_pole) {}

  /// Adds the subscriber and passes `subscription` on. `sender` is absent at the collector itself.
  void spread_subscription(const Subscription& subscription, std::optional<NodeId> sender);
  /// Records that `collector` was sent `report`, and subscribes it for `lifetime`.
  void record_report(NodeId collector, const PoleReport& report,
                     std::chrono::milliseconds lifetime);
  /// Erases the expired subscriptions, and returns true if any are left.
  bool check_subscriptions();
  /// Call it once a second, with the current report.
  void send_notices(const PoleReport& report);

 private:
  struct Summary {
    std::vector<std::pair<AlertCause, bool>> alerts;  ///< Each with Alert::is_critical.
    std::vector<NodeId> lost_poles;
    /// Those that have yet to wake.
    std::vector<NodeId> sleeping_poles;
    std::optional<Percent> backbone_percent;
  };
  struct Subscriber {
    TimePoint expires_at;
    std::uint32_t nonce = 0;
    /// What the last report or notice stood for.
    Summary summary;
    ReportChange change = ReportChange::none;
    /// The calls of send_notices() for which a notice is still repeated.
    unsigned remaining_notice_count = 0;
  };

  Summary summarize_report(const PoleReport& report) const;
  /// Returns null if the table is full.
  Subscriber* renew_subscriber(NodeId collector, std::chrono::milliseconds lifetime);

  Environment& environment_;
  NeighborView& neighbors_;
  DatagramTransport& datagrams_;
  bool is_pole_;
  std::map<NodeId, Subscriber> subscribers_;
  TokenBucket floods_{10s, 4};
};

}  // namespace ridgecast::telemetry
