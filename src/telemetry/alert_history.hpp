#pragma once

#include "base/environment.hpp"
#include "telemetry/alerts.hpp"

namespace ridgecast::telemetry {

inline constexpr std::string_view kAlertKeyPrefix = "telemetry/alert/";

/// One period in which a node had alerts of one cause. Times are Unix seconds.
struct PastAlert {
  NodeId pole{};
  std::string label;
  AlertCause cause{};
  bool is_critical = false;
  /// The first one or, once the alert is critical, the first critical one.
  std::string message;
  std::int64_t first_seen_at = 0;
  std::int64_t last_seen_at = 0;
};
BOOST_DESCRIBE_STRUCT(PastAlert, (),
                      (pole, label, cause, is_critical, message, first_seen_at, last_seen_at))

/// The alerts that this pole has shown to an operator. They are on its disk.
class AlertHistory {
 public:
  static constexpr std::size_t kMaxEntryCount = 1000;

  explicit AlertHistory(Environment& environment);

  /// `alerts` are all those of `nodes` at Unix time `date`.
  void record_alerts(const std::vector<Alert>& alerts, const std::vector<PoleStatus>& nodes,
                     SiteTime date);
  /// The newest come first.
  std::vector<PastAlert> list_alerts() const;

 private:
  struct Entry {
    PastAlert alert;
    std::int64_t stored_seen_at = 0;
  };

  void store_entry(std::uint64_t sequence, Entry& entry);

  Storage& storage_;
  /// By sequence number.
  std::map<std::uint64_t, Entry> entries_;
  Timer sync_timer_;
};

}  // namespace ridgecast::telemetry
