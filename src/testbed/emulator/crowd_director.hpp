#pragma once

#include "testbed/emulator/site_hosts.hpp"

namespace ridgecast::testbed {

/// Joins the model's phones to the pages of the crowd processes, in a run with real gateways. It
/// tells each page which pole it can reach, and accounts for the pages' bytes as airtime.
class CrowdDirector {
 public:
  /// Sets the rate of each access link.
  CrowdDirector(const EmulatorContext& context, const SiteNetwork& network, SiteHosts& hosts);

  /// Sends each phone's pole, if it has changed.
  void update_links();
  /// Call before `node` loses or regains its power. A pole's sockets close with its process, which
  /// its phones must not notice.
  void set_power(NodeIndex node, bool has_power);
  /// A `jam` or `loss` fault at a pole lowers the rate of its access link.
  void start_fault(std::size_t fault_id, const PlannedFault& fault);
  void end_fault(std::size_t fault_id);

  void add_report(const CrowdReport& report);
  /// Returns the statistics of `port`, with the pages' airtime if it is an access point.
  LinkStatistics get_statistics(const Port& port) const;
  /// Adds the pages' airtime since the previous call to `events`, which one refresh has recorded.
  void add_airtime_samples(Duration time, std::vector<Event>& events);

 private:
  struct Page {
    ProcessIndex process = 0;
    PhoneState state;
  };
  struct AccessLink {
    double nominal_mbps = 0;
    /// The share of the channel that jammers leave, and of `nominal_mbps` that `loss` faults leave.
    double free_ratio = 1;
    double loss_factor = 1;
    Duration busy_time{};
    AirtimeSample sample;
  };

  NodeIndex find_reachable_pole(NodeIndex phone) const;
  void send_states(const std::vector<const Page*>& pages);
  void apply_faults();

  const SitePlan& plan_;
  const SiteNetwork& network_;
  SiteHosts& hosts_;
  bool has_sent_states_ = false;
  std::vector<Page> pages_;        ///< By ascending phone.
  std::vector<AccessLink> links_;  ///< By pole.
  std::map<std::size_t, PlannedFault> faults_;
};

}  // namespace ridgecast::testbed
