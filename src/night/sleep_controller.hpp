#pragma once

#include <set>

#include "directory/directory.hpp"
#include "night/messages.hpp"
#include "night/schedule.hpp"

namespace ridgecast::night {

/// What the controller needs of its node.
struct SleepContext {
  Environment& environment;
  Router& router;
  const Directory& directory;
  NodeId id{};
  std::optional<SitePosition> position;
  std::function<std::optional<double>()> get_battery_level;
  /// True for a pole with no viewer, transfer, publication or announcement.
  std::function<bool()> is_idle;
  /// See Custodian.
  std::function<std::vector<std::vector<NodeId>>()> list_holder_groups;
  std::function<std::set<NodeId>()> list_publishers;
  /// While it is muted, the node sends no frame.
  std::function<void(bool is_muted)> set_muted;
};

/// The driver's part in a sleep.
struct RadioSwitch {
  std::function<bool()> can_switch_off = [] { return true; };
  /// Switches the radios off for at most `duration`, or on if it is 0.
  std::function<void(Duration duration)> switch_off = [](Duration) {};
};

/// Follows the site's night schedule. In each turn a pole queries the poles around it, has its
/// guardians promise to stay awake, announces its sleep, and wakes at the turn's end. A lost
/// message only keeps a pole awake. Nothing is stored, so a node starts awake. See docs/night.md.
class SleepController {
 public:
  explicit SleepController(SleepContext context);

  void set_radio_switch(RadioSwitch radio_switch) { radio_switch_ = std::move(radio_switch); }
  /// While it is true, the node must ignore every frame.
  bool is_asleep() const { return wakes_at_.has_value(); }
  bool is_night() const { return turn_.has_value(); }
  /// Ends a sleep, and prevents one for a minute. A crew device on a cable cannot change its pole,
  /// and a screen must show announcements.
  void record_crew_call();
  /// Returns the poles whose guardian this one is, or was until a moment ago.
  std::vector<NodeId> list_wards() const;

 private:
  /// One try to fall asleep.
  struct Attempt {
    std::uint32_t sequence = 0;
    /// A query, then a request, then a notice.
    MessageType phase = MessageType::query;
    unsigned send_count = 0;
    /// The neighbours and the other holders of its segments.
    std::set<NodeId> peers;
    /// The receivers that have yet to answer the message of `phase`.
    std::set<NodeId> pending;
    std::vector<Candidate> candidates;
    std::vector<NodeId> guardians;
  };
  /// A promise to stay awake.
  struct Lease {
    std::uint32_t sequence = 0;
    TimePoint ends_at;
  };

  void check_schedule();
  bool can_sleep() const;
  bool is_guardian() const;
  Duties list_duties() const;
  void start_attempt();
  void start_phase(MessageType phase, std::set<NodeId> receivers);
  void repeat_messages();
  void request_leases();
  void announce_sleep();
  void abandon_attempt();
  void end_sleep();
  /// Stays awake for the rest of the turn, for which the other poles have its notice.
  void interrupt_sleep();
  void on_datagram(NodeId source, ByteSpan body);
  void answer_request(NodeId source, const Message& request);
  void send_message(NodeId destination, MessageType type, std::uint32_t sequence);

  SleepContext context_;
  RadioSwitch radio_switch_;
  TimePoint started_at_ = context_.environment.now();
  Schedule schedule_;
  /// In Unix time; absent outside a night.
  std::optional<Period> turn_;
  TimePoint turn_ends_at_;
  unsigned attempt_count_ = 0;
  std::uint32_t last_sequence_ = 0;
  /// Of the poles that have sent a message in this turn.
  std::map<NodeId, SitePosition> positions_;
  std::map<NodeId, Lease> leases_;
  std::optional<Attempt> attempt_;
  std::optional<TimePoint> wakes_at_;
  std::uint64_t record_set_hash_at_sleep_ = 0;
  TimePoint last_crew_call_at_ = TimePoint::min();
  Timer schedule_timer_{context_.environment.scheduler, [this] { check_schedule(); }};
  Timer attempt_timer_{context_.environment.scheduler, [this] { start_attempt(); }};
  Timer repeat_timer_{context_.environment.scheduler, [this] { repeat_messages(); }};
  Timer wake_timer_{context_.environment.scheduler, [this] { end_sleep(); }};
};

}  // namespace ridgecast::night
