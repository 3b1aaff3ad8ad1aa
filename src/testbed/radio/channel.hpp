#pragma once

#include "testbed/radio/capture_model.hpp"
#include "testbed/radio/medium.hpp"
#include "testbed/radio/station_table.hpp"

namespace ridgecast::testbed {

/// One radio channel across the whole site: a discrete-event model of rules 1 to 7, 9, 10 and 13
/// to 17. Its ports are Radio objects, which outlive it or are removed first.
class Channel final : public Medium {
 public:
  /// `stations` outlives the channel.
  Channel(const SiteSettings& site, unsigned channel_number, const StationTable& stations);

  /// `radio` is inactive when it is added, and after it is removed.
  void add_radio(Radio& radio);
  void remove_radio(Radio& radio);
  /// Call after radios have moved, or their poles or partitions have changed.
  void invalidate_topology();
  /// Frees the neighbour lists and link states of `radio` that are no longer needed.
  void release_obsolete_state(Radio& radio) const;
  const AirtimeLedger& get_ledger() const { return ledger_; }

  // Each needs set_sink() or run_until() before it. `pole` has an `access_point`.
  /// Returns false if `pole` is full and `phone` holds none of its slots.
  bool try_associate(Radio& pole, NodeIndex phone);
  void remove_station(Radio& pole, NodeIndex phone);
  /// `phone` is inactive.
  void drop_queued_frames(Radio& phone);

  RadioTime get_next_event_time() const override {
    return events_.empty() ? RadioTime::max() : events_.front().time;
  }
  void set_port_active(Port& port, bool is_active) override;
  void reset_port(Port& port) override;

 private:
  enum class EventType : std::uint8_t {
    countdown_end,
    handshake_decision,
    transmission_end,
    dtim_beacon,
    wake_beacon,
    measurement_end
  };
  /// The driver drops the frames for a phone that is `unknown`.
  enum class StationState : std::uint8_t { awake, dozing, unknown };
  struct ChannelEvent {
    RadioTime time{};
    Radio* radio = nullptr;
    EventType type{};
  };
  struct LocatedRadio {
    Position position;
    Radio* radio = nullptr;
  };

  void enqueue_frames(Submission& submission) override;
  void run_next_event() override;
  void schedule_event(RadioTime time, Radio& radio, EventType type);
  void cancel_events(const Radio& radio, std::predicate<EventType> auto is_cancelled);

  void push_frame(Radio& radio, ModelFrame&& frame);
  RadioTime get_next_beacon_time(const Radio& radio) const;
  void schedule_dtim_beacon(Radio& radio) {
    schedule_event(get_next_beacon_time(radio), radio, EventType::dtim_beacon);
  }
  QueueIndex get_jammer_queue() const {
    return settings_.has_access_categories ? kVideoQueue : kBestEffortQueue;
  }
  bool is_contending(const Radio& radio, QueueIndex queue) const {
    return radio.is_jammer() ? queue == get_jammer_queue() : radio.queue.is_ready(queue);
  }
  void start_contention(Radio& radio);
  /// Returns RadioTime::max() if no queue is contending.
  RadioTime find_countdown_end(const Radio& radio) const;
  /// Does nothing if `radio` already has a countdown event no later than `time`.
  void schedule_countdown_end(Radio& radio, RadioTime time);
  void finish_countdown(Radio& radio);
  /// Returns the highest queue whose countdown ends in this slot. The others draw a new backoff.
  QueueIndex resolve_queue_tie(Radio& radio);
  void start_transmission(Radio& radio);
  /// Begins an attempt for each selected frame, and returns their airtime with no handshake.
  RadioTime begin_attempts(Radio& radio);
  /// Rules 4, 5 and 15.
  double select_rate_mbps(const Radio& sender, NodeIndex destination) const;
  /// Returns true if one of the radios can interfere at a receiver of the other.
  bool can_conflict(const Radio& first, const Radio& second) const {
    return is_within_range(first.position, second.position,
                           settings_.range_m + settings_.interference_range_m);
  }
  /// Schedules the end of a transmission that has no handshake, or whose handshake has succeeded.
  void schedule_data_end(Radio& radio);
  /// Reports the emission of `radio` to all radios that sense it.
  void occupy_channel(Radio& radio);
  /// If `radio` senses on demand, makes it sense the transmissions from now on, and those in
  /// progress.
  void start_sensing(Radio& radio);
  /// Calls `visit` with each radio that senses on demand within interference range of `center`.
  void visit_listeners(const Radio& center, auto visit) const {
    for (const auto& [position, listener] : listeners_) {
      if (listener != &center &&
          is_within_range(center.position, position, settings_.interference_range_m))
        visit(*listener);
    }
  }
  /// Removes the listeners that have no frame and no countdown.
  void remove_idle_listeners();
  void update_neighbors(Radio& radio);
  void finish_transmission(Radio& radio);

  // Defined in channel_handshake.cpp.
  /// Runs one slot after the RTS starts, when all transmissions of that slot are known.
  void decide_handshake(Radio& sender);
  void silence_neighbors(Radio& receiver, const Emission& emission);
  /// `other` is within interference range of `receiver`, which has sent a CTS for `emission`.
  void silence_radio(Radio& receiver, Radio& other, const Emission& emission);
  void finish_failed_handshake(Radio& sender);

  // Defined in channel_stations.cpp.
  /// Returns false if the command in `frame` is to be transmitted.
  bool try_run_command(Radio& pole, const ModelFrame& frame);
  bool is_dozing(const AccessPoint::Station& station) const;
  StationState get_station_state(Radio& pole, NodeIndex node) const;
  /// Returns true if `frame` was executed, held or dropped, and so must not be queued.
  bool try_divert_frame(Radio& pole, ModelFrame& frame);
  /// Holds or drops frames until each queue starts with one that can be transmitted.
  void divert_queued_frames(Radio& pole);
  /// Returns the held frames of `station`.
  FrameBatch& start_holding(Radio& pole, NodeIndex station);
  /// Queues held frames of stations that are awake, one aggregate each in turn, and drops those
  /// that have expired or lost their station.
  void release_held_frames(Radio& pole);
  void wake_stations(Radio& pole);
  void record_station_activity(Radio& pole, NodeIndex phone);
  /// Removes them from `delivered`.
  void receive_management_frames(Radio& sender, Radio& receiver, FrameBatch& delivered);
  void start_measurement(Radio& pole, Radio& phone, std::vector<std::uint16_t> channel_ids);
  void finish_measurement(Radio& phone);
  /// Queues `contents` for `pole`, after a backoff.
  void send_management_frame(Radio& phone, NodeIndex pole, Frame contents, std::size_t wire_size);

  // Defined in channel_reception.cpp.
  void finish_broadcast(Radio& sender);
  void finish_unicast(Radio& sender);
  Radio* find_radio(NodeIndex node) const;
  /// Returns null unless a frame from `sender` can reach `destination`.
  Radio* find_receiver(const Radio& sender, NodeIndex destination) const;
  bool has_collision(const Radio& sender, const Radio& receiver, RadioTime start,
                     RadioTime end) const;
  /// Most calls read nothing of `receiver`, which is seldom in the CPU's cache.
  FrameOutcome draw_outcome(Radio& sender, const Radio& receiver, NodeIndex receiver_node,
                            RadioTime start, RadioTime end);
  /// Sets `outcomes_` for the selected frames of `sender`. `receiver` is null if unreachable.
  void draw_aggregate_outcomes(Radio& sender, const Radio* receiver);
  void record_aggregate(Radio& sender);
  void record_usage(Radio& sender, NodeIndex destination, FrameKind kind,
                    const AirtimeUsage& usage);

  RadioSettings settings_;
  const StationTable& stations_;
  bool is_access_;
  LossModel loss_;
  CaptureModel capture_;
  AirtimeLedger ledger_;
  /// A min-heap. A countdown's event is not moved when the countdown pauses, but when it fires.
  std::vector<ChannelEvent> events_;
  std::vector<Radio*> transmitters_;
  std::vector<FrameOutcome> outcomes_;
  std::vector<Recipient> recipients_;
  /// The radios that sense on demand and have `is_sensing`.
  std::vector<LocatedRadio> listeners_;
  RadioTime next_listener_removal_{};
  /// All radios but those that sense on demand; sorted by x unless `is_index_stale_`.
  std::vector<LocatedRadio> radios_;
  bool is_index_stale_ = true;
  std::uint64_t topology_version_ = 1;
  /// Without jammers.
  boost::unordered_flat_map<NodeIndex, Radio*> radios_by_node_;
};

}  // namespace ridgecast::testbed
