#pragma once

#include "ndn/data.hpp"
#include "routing/router.hpp"
#include "telemetry/pole_report.hpp"

namespace ridgecast::telemetry {

/// What the collecting pole knows about one pole.
struct PoleStatus {
  NodeId id{};
  std::string label;  ///< Empty until a certificate or a neighbour's report gives it.
  bool is_local = false;
  /// The pole has no route, or has not answered its last few Interests.
  bool is_silent = false;
  std::optional<PoleReport> report;  ///< The newest verified one.
  Duration report_age{};
};

/// Fetches the reports of all poles in turn, at a fixed rate, while someone reads the result.
class Collector {
 public:
  /// `local_id` is absent if this node is not a pole.
  Collector(Environment& environment, RouteView& routes, DatagramTransport& datagrams,
            TrustStore& trust, std::optional<NodeId> local_id);

  /// Returns every known pole, and keeps the collection running for a few seconds.
  std::vector<PoleStatus> list_poles();
  void on_data_received(NodeId source, const ndn::Data& data);

 private:
  struct Entry {
    PoleStatus status;
    bool has_route = false;
    TimePoint received_at;
    TimePoint next_poll_at = TimePoint::min();
    unsigned unanswered_count = 0;
    ndn::Name pending_name;
  };

  /// Returns null if the table is full.
  Entry* find_or_add_entry(NodeId id);
  void refresh_routes();
  void poll_due_poles();
  void send_interest(Entry& entry);
  void accept_report(Entry& entry, const ndn::Data& data);

  Environment& environment_;
  RouteView& routes_;
  DatagramTransport& datagrams_;
  TrustStore& trust_;
  std::optional<NodeId> local_id_;
  std::map<NodeId, Entry> entries_;
  TimePoint active_until_;
  Timer poll_timer_;
};

}  // namespace ridgecast::telemetry
