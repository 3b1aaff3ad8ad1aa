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
/// A pole's faces are its backbone radio, its access radio unless the site has one channel, its
/// second backbone radio, and the uplink, as far as it has them. The off-site relay's are the
/// uplink and the off-site network.
class SiteNetwork {
 public:
  /// The period of movement, channel selection and driver statistics.
  static constexpr Duration kRefreshPeriod = 100ms;

  /// `plan` outlives the network.
  explicit SiteNetwork(const SitePlan& plan);

  /// The channels come first, by their numbers (see SiteSettings), then the wires.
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
    /// The phone has been refused, and not been admitted anywhere since.
    bool is_refused = false;
    /// By face.
    std::vector<AirtimeAccountant> accountants;
  };
  /// A phone has left `pole`, which keeps its slot.
  struct Departure {
    NodeIndex pole = 0;
    NodeIndex phone = 0;
    Duration time{};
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
  /// Rule 14. Call before add_wires().
  void add_monitors();
  void add_wires();
  void add_wire(const std::vector<NodeIndex>& nodes, const LinkProperties& properties,
                Duration delay);
  Port create_port(NodeIndex node, std::size_t medium_index, LinkProperties properties) const;

  // Defined in site_network_stations.cpp.
  Radio& get_access_radio(NodeIndex pole) const;
  void place_stations();
  void refresh_stations(NotificationSink& notifications, EventSink& events);
  void tune_station(const StationTable::Station& station);
  /// Starts to tune to the pole or channel that `station` has newly selected, if any.
  void start_retune(StationTable::Station& station, EventSink& events);
  /// Returns false if the pole refuses `station`, which then starts its next retune.
  bool try_admit_station(StationTable::Station& station, EventSink& events);
  void refuse_station(StationTable::Station& station, EventSink& events);
  void complete_association(Radio& radio);
  void expire_departed_stations();

  void update_activity(NodeIndex node);
  void apply_link_faults();
  void move_radios();
  void move_to_channel(Radio& radio, std::uint16_t channel);
  void follow_target(Jammer& jammer);
  void sample_radios(EventSink& events);
  void sample_jammers(EventSink& events);
  void record_accounts(EventSink& events) const;

  const SitePlan& plan_;
  std::deque<Radio> radios_;
  std::vector<std::unique_ptr<Medium>> media_;
  std::vector<Channel*> channels_;
  std::vector<NodePorts> nodes_;
  StationTable stations_;
  std::deque<Departure> departures_;  ///< Oldest first.
  std::map<std::size_t, ActiveFault> faults_;
  Duration refresh_time_{};
};

}  // namespace ridgecast::testbed
