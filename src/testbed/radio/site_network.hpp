#pragma once

#include <deque>
#include <list>

#include "testbed/radio/channel.hpp"
#include "testbed/radio/station_table.hpp"

namespace ridgecast::testbed {

enum class PowerState : std::uint8_t { running, paused, killed };

/// All media and ports of a site. A driver runs each medium up to a common time, and may then call
/// the functions that change the network. Every node is running at time 0.
///
/// A pole's faces are its backbone radio, its access radio unless the site has one channel, and
/// the uplink if it has it. The off-site relay's are the uplink and the off-site network.
class SiteNetwork {
 public:
  /// The period of movement, channel selection and driver statistics.
  static constexpr Duration kRefreshPeriod = 100ms;

  /// `plan` outlives the network.
  explicit SiteNetwork(const SitePlan& plan);

  /// Medium 0 is the backbone channel. The access channels follow, then the wires.
  std::size_t get_medium_count() const { return media_.size(); }
  Medium& get_medium(std::size_t index) { return *media_[index]; }
  /// Indexed by face.
  const std::vector<Port*>& get_ports(NodeIndex node) const { return nodes_[node].ports; }
  /// Returns the shortest time from an event in a medium to its notification, at most 1 ms.
  Duration get_lookahead() const;

  void set_power_state(NodeIndex node, PowerState state);
  /// `fault` is a partition, loss, jam or corrupt fault, and `fault_id` is unique while it lasts.
  void start_fault(std::size_t fault_id, const PlannedFault& fault);
  void end_fault(std::size_t fault_id);
  /// 802.11v: if `phone` is a station of `pole` and obeys, it retunes at the next refresh.
  void request_station_move(NodeIndex pole, NodeIndex phone) {
    stations_.request_move(pole, phone, refresh_time_);
  }

  Duration get_next_refresh_time() const { return refresh_time_ + kRefreshPeriod; }
  /// Call when the media have reached get_next_refresh_time(). Moves and retunes the phones,
  /// updates each Port::statistics and records the events that are due.
  void refresh_radios(NotificationSink& notifications, EventSink& events);

  AirtimeLedger sum_ledgers() const;

 private:
  struct NodePorts {
    std::vector<Port*> ports;
    PowerState power_state = PowerState::running;
    /// When the phone's radio finishes tuning.
    std::optional<Duration> retune_end;
    /// The pole with which the phone is associated or, during a retune, will be.
    NodeIndex pole = kNoPole;
    /// By face.
    std::array<AirtimeAccountant, 2> accountants;
  };
  struct Jammer {
    const Radio* target = nullptr;
    Duration sample_start{};
    Radio radio;
  };
  struct ActiveFault {
    PlannedFault fault;
    std::list<Jammer> jammers;
  };

  // Defined in site_network_setup.cpp.
  void add_radios();
  Radio& add_radio(NodeIndex node, std::uint16_t channel);
  void add_wires();
  void add_wire(const std::vector<NodeIndex>& nodes, const LinkProperties& properties,
                Duration delay);
  Port create_port(NodeIndex node, std::size_t medium_index, LinkProperties properties) const;

  void update_activity(NodeIndex node);
  void apply_link_faults();
  void move_radios();
  void move_to_channel(Radio& radio, std::uint16_t channel);
  void tune_station(const StationTable::Station& station);
  void retune_phones(NotificationSink& notifications, EventSink& events);
  void complete_association(Radio& radio);
  void report_association(const Radio& radio, NotificationSink& notifications) const;
  void follow_target(Jammer& jammer);
  void sample_radios(EventSink& events);
  void sample_jammers(EventSink& events);
  void record_initial_poles(EventSink& events) const;
  void record_accounts(EventSink& events) const;

  const SitePlan& plan_;
  std::deque<Radio> radios_;
  std::vector<std::unique_ptr<Medium>> media_;
  std::vector<Channel*> channels_;
  std::vector<NodePorts> nodes_;
  StationTable stations_;
  std::map<std::size_t, ActiveFault> faults_;
  Duration refresh_time_{};
};

}  // namespace ridgecast::testbed
