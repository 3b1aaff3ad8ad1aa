#include "night/sleep_controller.hpp"

namespace ridgecast::night {
namespace {

constexpr Duration kScheduleCheckInterval = 5s;
constexpr Duration kRepeatInterval = 400ms;
constexpr unsigned kMaxSendCount = 4;
/// A link with more loss cannot take over another's traffic.
constexpr double kMaxLinkLossRatio = 0.5;
/// A pole with more neighbours and fellow holders stays awake.
constexpr std::size_t kMaxPeerCount = 256;
/// The delay between a turn's attempts doubles this often.
constexpr unsigned kMaxBackoffCount = 5;
/// A screen calls its pole every 3 s.
constexpr Duration kAwakeTimeAfterCrewCall = 1min;

}  // namespace

SleepController::SleepController(SleepContext context) : context_(std::move(context)) {
  context_.router.set_datagram_handler(DatagramPort::night,
                                       std::bind_front(&SleepController::on_datagram, this));
  schedule_timer_.start_after(kScheduleCheckInterval);
}

std::vector<NodeId> SleepController::list_wards() const {
  std::vector<NodeId> wards;
  for (const auto& [pole, lease] : leases_) {
    if (context_.environment.now() < lease.ends_at + kWakeGracePeriod) wards.push_back(pole);
  }
  return wards;
}

void SleepController::record_crew_call() {
  last_crew_call_at_ = context_.environment.now();
  interrupt_sleep();
}

void SleepController::check_schedule() {
  schedule_timer_.start_after(kScheduleCheckInterval);
  // A sleeping pole gets records only from its own clients, and they may be safety announcements.
  if (context_.directory.get_record_set_hash() != record_set_hash_at_sleep_) interrupt_sleep();
  const ShowDocument document = find_site_document(context_.directory, ShowKind::night);
  schedule_ = decode_schedule(document.content).value_or(Schedule{});
  const Duration time = schedule_.signed_at + document.age;
  const std::optional<Period> previous_turn = std::exchange(turn_, schedule_.find_turn(time));
  if (turn_ == previous_turn) return;
  if (attempt_ && !is_asleep()) abandon_attempt();
  attempt_timer_.cancel();
  if (!turn_) return;
  const TimePoint now = context_.environment.now();
  const TimePoint turn_started_at = now - (time - turn_->start);
  turn_ends_at_ = now + (turn_->end - time);
  positions_.clear();
  attempt_count_ = 0;
  // A restart loses the leases, so a pole that has started during this turn may be a guardian.
  if (started_at_ > turn_started_at) return;
  const Duration election_time = get_election_time(schedule_.turn_length);
  const Duration delay =
      from_seconds(0.8 * to_seconds(election_time) * context_.get_battery_level().value_or(1)) +
      context_.environment.random.draw_duration(0s, election_time / 5);
  attempt_timer_.start_at(
      std::max(now, turn_started_at + get_settling_time(schedule_.turn_length)) + delay);
}

bool SleepController::is_guardian() const {
  // A ward's radios may need a radar check after its sleep.
  return std::ranges::any_of(list_wards(), [this](NodeId ward) {
    return context_.environment.now() < leases_.at(ward).ends_at ||
           !context_.router.find_route(ward);
  });
}

bool SleepController::can_sleep() const {
  return context_.position && context_.get_battery_level() && !is_guardian() &&
         last_crew_call_at_ + kAwakeTimeAfterCrewCall < context_.environment.now() &&
         context_.environment.now() + get_settling_time(schedule_.turn_length) < turn_ends_at_ &&
         context_.is_idle() && radio_switch_.can_switch_off();
}

Duties SleepController::list_duties() const {
  Duties duties{.range_m = static_cast<double>(schedule_.range_m),
                .holder_groups = context_.list_holder_groups()};
  for (const NeighborInfo& neighbor : context_.router.list_neighbors()) {
    if (context_.router.sleep_roster.get_wake_time(neighbor.id) <= context_.environment.now())
      duties.neighbors.push_back(neighbor.id);
  }
  std::vector<SitePosition> positions;
  positions.reserve(positions_.size());
  for (const auto& [pole, position] : positions_) positions.push_back(position);
  duties.points = list_served_points(context_.position.value(), positions, duties.range_m);
  return duties;
}

void SleepController::start_attempt() {
  const Duration backoff = get_election_time(schedule_.turn_length) / 8 *
                           (1U << std::min(attempt_count_++, kMaxBackoffCount));
  attempt_timer_.start_after(context_.environment.random.draw_duration(backoff, 2 * backoff));
  if (attempt_ || is_asleep() || !can_sleep()) return;
  const Duties duties = list_duties();
  std::set<NodeId> peers(duties.neighbors.begin(), duties.neighbors.end());
  for (const auto& group : duties.holder_groups) peers.insert(group.begin(), group.end());
  if (peers.size() > kMaxPeerCount) return;
  std::set<NodeId> receivers = peers;
  std::erase_if(receivers, [this](NodeId peer) {
    const std::optional<RouteInfo> route = context_.router.find_route(peer);
    return !route || !route->is_pole ||
           context_.router.sleep_roster.get_wake_time(peer) > context_.environment.now();
  });
  attempt_ = {.sequence = ++last_sequence_, .peers = std::move(peers)};
  start_phase(MessageType::query, std::move(receivers));
}

void SleepController::start_phase(MessageType phase, std::set<NodeId> receivers) {
  attempt_->phase = phase;
  attempt_->pending = std::move(receivers);
  attempt_->send_count = 0;
  repeat_timer_.start_after(0s);
}

void SleepController::repeat_messages() {
  if (attempt_->send_count++ < kMaxSendCount) {
    for (const NodeId peer : attempt_->pending)
      send_message(peer, attempt_->phase, attempt_->sequence);
    return repeat_timer_.start_after(kRepeatInterval);
  }
  if (attempt_->phase == MessageType::query) return request_leases();
  if (attempt_->phase == MessageType::request) return abandon_attempt();
  attempt_.reset();
  context_.set_muted(true);
  radio_switch_.switch_off(wakes_at_.value() - context_.environment.now());
}

void SleepController::request_leases() {
  if (can_sleep()) attempt_->guardians = select_guardians(list_duties(), attempt_->candidates);
  if (attempt_->guardians.empty()) return abandon_attempt();
  start_phase(MessageType::request, {attempt_->guardians.begin(), attempt_->guardians.end()});
}

void SleepController::announce_sleep() {
  // A neighbour or a segment may have arrived meanwhile.
  std::erase_if(attempt_->candidates, [this](const Candidate& candidate) {
    return std::ranges::count(attempt_->guardians, candidate.id) == 0;
  });
  if (!can_sleep() || select_guardians(list_duties(), attempt_->candidates).empty())
    return abandon_attempt();
  context_.environment.counters.increment("night.sleeps");
  wakes_at_ = turn_ends_at_;
  record_set_hash_at_sleep_ = context_.directory.get_record_set_hash();
  wake_timer_.start_at(turn_ends_at_);
  context_.router.sleep_roster.record_local_sleep(turn_ends_at_);
  attempt_->peers.merge(context_.list_publishers());
  start_phase(MessageType::notice, attempt_->peers);
}

void SleepController::abandon_attempt() {
  for (const NodeId guardian : attempt_->guardians)
    send_message(guardian, MessageType::release, attempt_->sequence);
  attempt_.reset();
  repeat_timer_.cancel();
}

void SleepController::end_sleep() {
  wakes_at_.reset();
  context_.set_muted(false);
  radio_switch_.switch_off(0s);
}

void SleepController::interrupt_sleep() {
  if (!is_asleep()) return;
  attempt_.reset();
  for (Timer* timer : {&attempt_timer_, &repeat_timer_, &wake_timer_}) timer->cancel();
  end_sleep();
}

void SleepController::on_datagram(NodeId source, ByteSpan body) {
  std::optional<Message> message = decode_message(body);
  const std::optional<RouteInfo> route = context_.router.find_route(source);
  if (!message || !route || !route->is_pole || !turn_ || is_asleep())
    return context_.environment.counters.increment("drop.night_message");
  message->sender.id = source;
  if (message->sender.position) positions_[source] = *message->sender.position;
  const auto take_answer = [&](MessageType phase) {
    return attempt_ && attempt_->sequence == message->sequence && attempt_->phase == phase &&
           attempt_->pending.erase(source) > 0;
  };
  switch (message->type) {
    case MessageType::query:
      return send_message(source, MessageType::status, message->sequence);
    case MessageType::status:
      if (!take_answer(MessageType::query)) return;
      attempt_->candidates.push_back(std::move(message->sender));
      if (attempt_->pending.empty()) request_leases();
      return;
    case MessageType::request:
      return answer_request(source, *message);
    case MessageType::grant:
      if (take_answer(MessageType::request) && attempt_->pending.empty()) announce_sleep();
      return;
    case MessageType::refusal:
      if (take_answer(MessageType::request)) abandon_attempt();
      return;
    case MessageType::release:
      if (leases_.contains(source) && leases_[source].sequence == message->sequence)
        leases_.erase(source);
      return;
    case MessageType::notice:
      for (const NeighborInfo& neighbor : context_.router.list_neighbors()) {
        if (neighbor.id == source) context_.router.report_silence(neighbor.neighbor);
      }
      return context_.router.sleep_roster.record_sleep(
          source, context_.environment.now() + message->duration);
  }
}

void SleepController::answer_request(NodeId source, const Message& request) {
  // Of two poles that are about to sleep, the one with the emptier battery goes on.
  if (attempt_ && std::pair(context_.get_battery_level(), context_.id) <
                      std::pair(request.sender.battery_level, source))
    return send_message(source, MessageType::refusal, request.sequence);
  if (attempt_) abandon_attempt();
  Lease& lease = leases_[source];
  // A delayed request of an earlier attempt must not let that attempt's release end this lease.
  if (const TimePoint ends_at = context_.environment.now() + request.duration;
      request.sequence >= lease.sequence || lease.ends_at <= context_.environment.now())
    lease = {request.sequence, ends_at};
  send_message(source, MessageType::grant, request.sequence);
}

void SleepController::send_message(NodeId destination, MessageType type, std::uint32_t sequence) {
  Message message{
      type,
      sequence,
      std::max<Duration>(wakes_at_.value_or(turn_ends_at_) - context_.environment.now(), 0s),
      {.battery_level = context_.get_battery_level(), .position = context_.position}};
  if (type == MessageType::status) {
    message.sender.is_guardian = is_guardian() || !can_sleep();
    for (const NeighborInfo& neighbor : context_.router.list_neighbors()) {
      if (neighbor.loss_ratio <= kMaxLinkLossRatio && message.sender.links.size() < kMaxLinkCount)
        message.sender.links.push_back(neighbor.id);
    }
  }
  context_.router.send_datagram(destination, DatagramPort::night, encode_message(message));
}

}  // namespace ridgecast::night
