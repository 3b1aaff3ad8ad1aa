#pragma once

#include <set>

#include "base/token_bucket.hpp"
#include "directory/directory.hpp"
#include "ndn/data.hpp"
#include "telemetry/alert_history.hpp"
#include "telemetry/path_tracer.hpp"
#include "telemetry/site_layout.hpp"

namespace ridgecast::telemetry {

/// Fetches the reports of all poles and publishers in turn, at a fixed mean rate, while someone
/// reads the result. A node that sends a ChangeNotice is asked first.
class Collector {
 public:
  /// `local_id` is absent if this node is not a pole. `subscribe` spreads a Subscription.
  Collector(Environment& environment, RouteView& routes, DatagramTransport& datagrams,
            Directory& directory, TrustStore& trust, std::optional<NodeId> local_id,
            std::function<void(Duration lifetime)> subscribe);

  /// Returns every known pole, every reachable publisher and the publisher of every running feed.
  /// It keeps the collection running for `active_period`.
  std::vector<PoleStatus> list_nodes(Duration active_period = 5s);
  /// As list_nodes(), without the publishers.
  std::vector<PoleStatus> list_poles();
  /// Returns the latest version of each feed, as of the last second of collection.
  const std::vector<StreamPtr>& get_feeds() const { return live_streams_; }
  /// Returns site time or the local wall clock, whichever is later.
  SiteTime estimate_date() const;
  /// Returns the alerts of `nodes`, the result of list_nodes(), and adds them to the history.
  std::vector<Alert> check_alerts(const std::vector<PoleStatus>& nodes);
  const AlertHistory& get_alert_history() const { return alert_history_; }
  /// See PathTracer::poll_diagnosis(). Fails unless `feed` is running.
  Result<std::optional<PathDiagnosis>> poll_path(const ndn::Name& feed, NodeId pole);
  PathTracer& get_path_tracer() { return path_tracer_; }

  bool is_collecting() const { return environment_.now() < active_until_; }

  void record_sleeping_poles(const std::vector<SleepingPole>& poles);
  void on_data_received(NodeId source, const ndn::Data& data);
  void on_fragment_received(NodeId source, ReportFragment fragment);
  void on_notice_received(NodeId source, const ChangeNotice& notice);

 private:
  struct Entry {
    PoleStatus status;
    TimePoint received_at;
    TimePoint last_routed_at = TimePoint::min();
    TimePoint polled_at = TimePoint::min();
    TimePoint wakes_at = TimePoint::min();
    ReportChange change = ReportChange::none;
    unsigned unanswered_count = 0;
    /// Of the unanswered Interests; a slow path delivers a report after the next Interest.
    std::vector<ndn::Name> pending_names;
    ReportAssembler assembler;
    /// From its newest report or notice.
    std::vector<NodeId> lost_poles;
    /// Its feeds when it last had any.
    std::vector<std::string> last_feeds;
  };

  /// Returns null if the table is full.
  Entry* find_or_add_entry(NodeId id, bool is_pole = true);
  void refresh_entries();
  /// Adds the publishers whose feeds the expiry of their keys has ended recently.
  void add_expired_publishers();
  /// Returns null if the table is full, or if `key` is valid after all.
  Entry* add_expired_publisher(NodeId key, const std::string& label, SiteTime not_after,
                               Duration age);
  /// Adds `feed` to the `feeds_of_other_keys` of its origin, unless that node's own key signs it.
  void add_signing_key(const StreamPtr& feed);
  /// Returns true if a reachable node other than `status` has its label.
  bool has_successor(const PoleStatus& status) const;
  /// Subscribes at the start of a collection, and again once much more of the site is reachable.
  void renew_subscription();
  /// Returns the time within which each reachable node is asked again, with a margin.
  Duration get_report_lifetime() const;
  bool has_expired_key(const PoleStatus& status) const;
  /// Returns true if a pole to which `status` has reported a link has a route.
  bool has_reachable_neighbor(const PoleStatus& status) const;
  void poll_due_nodes();
  /// Returns the reachable node with the most urgent change or else the oldest report, or null.
  Entry* select_next_entry(ReportChange min_change);
  void send_interest(Entry& entry);
  void accept_report(Entry& entry, const ndn::Data& data);
  void add_lost_poles(const PoleReport& report);
  /// Estimates the position of a publisher once the poles around it have reported theirs.
  void locate_publisher(const PoleStatus& publisher);

  Environment& environment_;
  RouteView& routes_;
  DatagramTransport& datagrams_;
  Directory& directory_;
  TrustStore& trust_;
  std::optional<NodeId> local_id_;
  std::function<void(Duration)> subscribe_;
  SiteLayout layout_{environment_};
  AlertHistory alert_history_{environment_};
  PathTracer path_tracer_{environment_, datagrams_};
  std::map<NodeId, Entry> entries_;
  /// The fewest nodes that have had a route since the last subscription.
  std::ptrdiff_t subscribed_count_ = 0;
  TokenBucket subscriptions_{5s, 2};
  std::vector<StreamPtr> live_streams_;
  OperationHandle catalog_query_;
  TokenBucket early_polls_;
  /// The early Interests that the regular ones have yet to make up for.
  unsigned borrowed_count_ = 0;
  TimePoint started_at_ = environment_.now();
  TimePoint active_until_;
  Timer poll_timer_;
};

}  // namespace ridgecast::telemetry
