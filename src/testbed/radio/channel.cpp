#include "testbed/radio/channel.hpp"

#include "testbed/radio/capture_command.hpp"

namespace ridgecast::testbed {
namespace {

constexpr RadioTime kJamBurstTime = 2ms;
/// A jammer makes up for the bursts that it deferred, unless they are older than this.
constexpr RadioTime kMaxJamBacklog = 100ms;
constexpr RadioTime kListenerRemovalPeriod = 1ms;
constexpr std::size_t kPrefetchDistance = 16;

bool needs_handshake(Radio& radio) {
  const std::size_t threshold = radio.device.properties.rts_threshold;
  if (threshold == 0 || radio.queue.get_selected_frame(0).destination == kAllNodes) return false;
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < radio.queue.get_selected_count(); ++index) {
    byte_count += radio.queue.get_selected_frame(index).wire_size;
    if (byte_count > threshold) return true;
  }
  return false;
}

}  // namespace

Channel::Channel(const SiteSettings& site, unsigned channel_number, const StationTable& stations)
    : Medium(derive_seed(site.seed, "channel", channel_number)),
      settings_(site.get_radio(channel_number)),
      stations_(stations),
      is_access_(!site.is_backbone_channel(channel_number)),
      loss_(settings_.loss, derive_seed(site.seed, is_access_ ? "access loss" : "backbone loss")),
      capture_(settings_, loss_, derive_seed(site.seed, "capture", channel_number)) {}

void Channel::add_radio(Radio& radio) {
  if (!radio.senses_on_demand) radios_.push_back({radio.position, &radio});
  if (radio.is_jammer()) {
    radio.access.enable_queue(get_jammer_queue());
  } else {
    radios_by_node_[radio.node] = &radio;
  }
  radio.topology_version = 0;
  invalidate_topology();
}

void Channel::remove_radio(Radio& radio) {
  set_port_active(radio, false);
  if (!radio.senses_on_demand)
    radios_.erase(std::ranges::find(radios_, &radio, &LocatedRadio::radio));
  for (Radio* transmitter : transmitters_) {
    if (transmitter->handshake_peer == &radio) transmitter->handshake_peer = nullptr;
  }
  invalidate_topology();
  if (!radio.is_jammer()) radios_by_node_.erase(radio.node);
}

void Channel::invalidate_topology() {
  ++topology_version_;
  is_index_stale_ = true;
}

void Channel::release_obsolete_state(Radio& radio) const {
  if (radio.links.empty()) return;
  erase_if(radio.links, [&](const auto& link) { return loss_.is_obsolete(link.second, now()); });
  if (!radio.links.empty()) return;
  radio.links.rehash(0);
  radio.sensing_radios = std::vector<Radio*>();
  radio.receivers = std::vector<BroadcastReceiver>();
  radio.topology_version = 0;
}

void Channel::set_port_active(Port& port, bool is_active) {
  auto& radio = static_cast<Radio&>(port);
  if (std::exchange(radio.is_active, is_active) == is_active) return;
  invalidate_topology();
  if (is_active) {
    radio.access.start_countdown(kBestEffortQueue, now(), get_random());
    return start_contention(radio);
  }
  if (std::exchange(radio.is_transmitting, false)) std::erase(transmitters_, &radio);
  if (std::exchange(radio.is_sensing, false))
    listeners_.erase(std::ranges::find(listeners_, &radio, &LocatedRadio::radio));
  radio.countdown_event_time = RadioTime::max();
  radio.beacon_request.reset();
  cancel_events(radio, [](EventType type) {
    return type != EventType::dtim_beacon && type != EventType::wake_beacon;
  });
}

void Channel::reset_port(Port& port) {
  auto& radio = static_cast<Radio&>(port);
  cancel_events(radio, [](EventType) { return true; });
  radio.queue = {};
  capture_.set_filter(radio, std::nullopt);
  if (radio.access_point) *radio.access_point = {radio.access_point->pole_count};
  for (QueueIndex queue = 0; queue < kQueueCount; ++queue) radio.access.reset_window(queue);
  radio.handshake_failure_counts = {};
  radio.counters.reset_statistics(radio.access.get_busy_time(now()));
  radio.statistics = {};
}

void Channel::schedule_event(RadioTime time, Radio& radio, EventType type) {
  events_.push_back({time, &radio, type});
  std::ranges::push_heap(events_, std::greater(), &ChannelEvent::time);
}

void Channel::cancel_events(const Radio& radio, std::predicate<EventType> auto is_cancelled) {
  const std::size_t count = std::erase_if(events_, [&](const ChannelEvent& event) {
    return event.radio == &radio && is_cancelled(event.type);
  });
  if (count > 0) std::ranges::make_heap(events_, std::greater(), &ChannelEvent::time);
}

void Channel::run_next_event() {
  std::ranges::pop_heap(events_, std::greater(), &ChannelEvent::time);
  const auto [time, radio, type] = events_.back();
  events_.pop_back();
  switch (type) {
    case EventType::countdown_end:
      if (time == radio->countdown_event_time) finish_countdown(*radio);
      return;
    case EventType::handshake_decision:
      return decide_handshake(*radio);
    case EventType::transmission_end:
      return finish_transmission(*radio);
    case EventType::dtim_beacon:
      radio->queue.release_broadcasts(settings_.dtim_frames);
      if (radio->queue.has_unreleased_broadcasts()) schedule_dtim_beacon(*radio);
      return start_contention(*radio);
    case EventType::wake_beacon:
      return wake_stations(*radio);
    case EventType::measurement_end:
      return finish_measurement(*radio);
  }
}

void Channel::enqueue_frames(Submission& submission) {
  Radio& radio = *radios_by_node_.at(submission.node);
  // The decision to queue a frame also holds for the next ones to the same destination.
  std::optional<NodeIndex> queued_destination;
  for (ModelFrame& frame : submission.frames) {
    if (frame.is_management || frame.destination != queued_destination) {
      queued_destination.reset();
      if (frame.is_management && is_capture_command(*frame.contents)) {
        capture_.set_filter(radio, decode_capture_command(*frame.contents));
        continue;
      }
      if (radio.access_point ? try_divert_frame(radio, frame) : frame.is_management) continue;
      queued_destination = frame.destination;
    }
    if (frame.destination == kAllNodes && radio.device.are_broadcasts_held) {
      if (!radio.queue.has_unreleased_broadcasts()) schedule_dtim_beacon(radio);
      radio.queue.hold_broadcast(std::move(frame));
    } else {
      push_frame(radio, std::move(frame));
    }
  }
  notify_drained(radio, settings_.delay, radio.queue.take_drained_frames());
  start_contention(radio);
}

void Channel::push_frame(Radio& radio, ModelFrame&& frame) {
  const QueueIndex queue = radio.device.properties.has_access_categories
                               ? static_cast<QueueIndex>(frame.category)
                               : kBestEffortQueue;
  radio.queue.push_frame(queue, std::move(frame), settings_.queue_frames);
}

RadioTime Channel::get_next_beacon_time(const Radio& radio) const {
  const RadioTime since_beacon = (now() + settings_.dtim - radio.dtim_phase) % settings_.dtim;
  return now() - since_beacon + settings_.dtim;
}

void Channel::start_contention(Radio& radio) {
  if (!radio.is_active || radio.beacon_request) return;
  if (radio.queue.is_ready(kBestEffortQueue)) start_sensing(radio);
  if (radio.is_jammer()) {
    const double interval = get_random().draw_exponential(1 / radio.jam_rate);
    radio.next_jam_time = std::max(radio.next_jam_time, now() - kMaxJamBacklog) +
                          std::chrono::round<RadioTime>(interval * kJamBurstTime);
    radio.access.start_countdown(get_jammer_queue(), std::max(now(), radio.next_jam_time),
                                 get_random());
  }
  for (QueueIndex queue = 0; queue < kQueueCount; ++queue) {
    // The transmitting queue draws its backoff when the transmission ends.
    if (radio.is_transmitting && queue == radio.queue.get_selected_queue()) continue;
    if (is_contending(radio, queue)) radio.access.request_access(queue, now(), get_random());
  }
  if (!radio.is_transmitting) schedule_countdown_end(radio, find_countdown_end(radio));
}

RadioTime Channel::find_countdown_end(const Radio& radio) const {
  RadioTime end = RadioTime::max();
  for (QueueIndex queue = 0; queue < kQueueCount; ++queue) {
    if (is_contending(radio, queue)) end = std::min(end, radio.access.get_countdown_end(queue));
  }
  return end;
}

void Channel::schedule_countdown_end(Radio& radio, RadioTime time) {
  if (time >= radio.countdown_event_time) return;
  radio.countdown_event_time = time;
  schedule_event(time, radio, EventType::countdown_end);
}

void Channel::finish_countdown(Radio& radio) {
  radio.countdown_event_time = RadioTime::max();
  if (radio.access_point) divert_queued_frames(radio);
  const RadioTime end = find_countdown_end(radio);
  end > now() ? schedule_countdown_end(radio, end) : start_transmission(radio);
}

QueueIndex Channel::resolve_queue_tie(Radio& radio) {
  QueueIndex winner = kQueueCount;
  for (QueueIndex queue = 0; queue < kQueueCount; ++queue) {
    if (!radio.queue.is_ready(queue) || radio.access.get_countdown_end(queue) >= now() + kSlotTime)
      continue;
    if (winner < queue) radio.access.start_countdown(queue, now(), get_random());
    winner = std::min(winner, queue);
  }
  return winner;
}

void Channel::start_transmission(Radio& radio) {
  RadioTime airtime = kJamBurstTime;
  if (!radio.is_jammer()) {
    radio.queue.select_frames(resolve_queue_tie(radio), settings_.aggregation_frames);
    radio.handshake = needs_handshake(radio) ? Handshake::unanswered : Handshake::none;
    airtime = radio.handshake == Handshake::none ? begin_attempts(radio) : kFailedHandshakeTime;
  }
  radio.is_transmitting = true;
  radio.handshake_peer = nullptr;
  radio.emission = {radio.position, now(), now() + airtime, &radio};
  radio.interferers.clear();
  for (Radio* other : transmitters_) {
    if (!can_conflict(radio, *other)) continue;
    radio.interferers.push_back(other->emission);
    other->interferers.push_back(radio.emission);
  }
  transmitters_.push_back(&radio);
  occupy_channel(radio);
  if (radio.handshake == Handshake::unanswered) {
    return schedule_event(now() + kSlotTime, radio, EventType::handshake_decision);
  }
  schedule_data_end(radio);
}

void Channel::schedule_data_end(Radio& radio) {
  schedule_event(radio.emission.end, radio, EventType::transmission_end);
  if (!capture_.is_active() || radio.is_jammer()) return;
  if (const Radio* addressee = find_receiver(radio, radio.queue.get_selected_frame(0).destination))
    capture_.add_responses(radio, *addressee, transmitters_);
}

void Channel::occupy_channel(Radio& radio) {
  const RadioTime start = radio.emission.start;
  const RadioTime end = radio.emission.end;
  update_neighbors(radio);
  radio.access.sense_transmission(start, end);
  const std::vector<Radio*>& others = radio.sensing_radios;
  for (std::size_t index = 0; index < others.size() + kPrefetchDistance; ++index) {
    if (index < others.size()) __builtin_prefetch(&others[index]->access, 1);
    if (index >= kPrefetchDistance)
      others[index - kPrefetchDistance]->access.sense_transmission(start, end);
  }
  if (now() >= next_listener_removal_) remove_idle_listeners();
  visit_listeners(radio, [&](Radio& other) { other.access.sense_transmission(start, end); });
}

void Channel::start_sensing(Radio& radio) {
  if (!radio.senses_on_demand || std::exchange(radio.is_sensing, true)) return;
  listeners_.push_back({radio.position, &radio});
  const auto is_audible = [&](Position position) {
    return is_within_range(position, radio.position, settings_.interference_range_m);
  };
  for (const Radio* transmitter : transmitters_) {
    const Emission& emission = transmitter->emission;
    if (is_audible(emission.position))
      radio.access.sense_transmission(emission.start, emission.end);
  }
  for (const Radio* transmitter : transmitters_) {
    Radio* peer = transmitter->handshake_peer;
    if (peer != nullptr && peer != &radio && is_audible(peer->position))
      silence_radio(*peer, radio, transmitter->emission);
  }
}

void Channel::remove_idle_listeners() {
  next_listener_removal_ = now() + kListenerRemovalPeriod;
  std::erase_if(listeners_, [this](LocatedRadio& listener) {
    Radio& radio = *listener.radio;
    listener.position = radio.position;
    radio.is_sensing = radio.access.get_countdown_end(kBestEffortQueue) >= now() ||
                       radio.queue.get_frame_count() > 0;
    return !radio.is_sensing;
  });
}

double Channel::select_rate_mbps(const Radio& sender, NodeIndex destination) const {
  if (destination == kAllNodes) return settings_.broadcast_mbps;
  const std::vector<RateStep>& steps = settings_.rate_steps;
  const bool is_station_link = sender.access_point ? destination >= sender.access_point->pole_count
                                                   : destination == sender.device.associated_pole;
  if (steps.empty() || !is_station_link) return settings_.unicast_mbps;
  // The last step also applies beyond its distance, and to a phone that has left the channel.
  const Radio* peer = find_radio(destination);
  const auto step = std::find_if(steps.begin(), steps.end() - 1, [&](RateStep candidate) {
    return peer != nullptr &&
           is_within_range(sender.position, peer->position, candidate.distance_m);
  });
  return settings_.unicast_mbps * step->factor;
}

RadioTime Channel::begin_attempts(Radio& radio) {
  const NodeIndex destination = radio.queue.get_selected_frame(0).destination;
  radio.emission_mbps = select_rate_mbps(radio, destination);
  RadioTime airtime =
      destination == kAllNodes ? kPreambleTime : kPreambleTime + kAcknowledgementTime;
  for (std::size_t index = 0; index < radio.queue.get_selected_count(); ++index) {
    ModelFrame& frame = radio.queue.get_selected_frame(index);
    begin_attempt(radio, frame);
    airtime += compute_frame_time(frame.wire_size, radio.emission_mbps);
  }
  radio.handshake_failure_counts[radio.queue.get_selected_queue()] = 0;
  return airtime;
}

void Channel::update_neighbors(Radio& radio) {
  if (std::exchange(radio.topology_version, topology_version_) == topology_version_) return;
  const auto get_x = [](const LocatedRadio& located) { return located.position.x; };
  if (std::exchange(is_index_stale_, false)) {
    for (LocatedRadio& located : radios_) located.position = located.radio->position;
    std::ranges::sort(radios_, {}, get_x);
  }
  radio.sensing_radios.clear();
  radio.receivers.clear();
  const double radius_m = std::max(settings_.range_m, settings_.interference_range_m);
  for (const auto& [position, other] :
       std::span(std::ranges::lower_bound(radios_, radio.position.x - radius_m, {}, get_x),
                 std::ranges::upper_bound(radios_, radio.position.x + radius_m, {}, get_x))) {
    if (!is_within_range(radio.position, position, radius_m)) continue;
    if (other == &radio || !other->is_active) continue;
    if (is_within_range(radio.position, position, settings_.interference_range_m)) {
      radio.sensing_radios.push_back(other);
    }
    if (is_within_range(radio.position, position, settings_.range_m) && !other->is_jammer() &&
        !other->beacon_request && can_exchange_frames(radio, *other)) {
      radio.receivers.push_back({{other->node, other->face}, is_partitioned(radio, *other), other});
    }
  }
}

void Channel::finish_transmission(Radio& radio) {
  std::erase(transmitters_, &radio);
  radio.is_transmitting = false;
  if (radio.is_jammer()) {
    radio.jam_airtime += kJamBurstTime;
    return start_contention(radio);
  }
  if (radio.handshake == Handshake::unanswered) {
    finish_failed_handshake(radio);
  } else if (radio.queue.get_selected_frame(0).destination == kAllNodes) {
    finish_broadcast(radio);
  } else {
    finish_unicast(radio);
  }
  radio.queue.remove_finished_frames();
  if (radio.access_point) release_held_frames(radio);
  notify_drained(radio, settings_.delay, radio.queue.take_drained_frames());
  radio.access.start_countdown(radio.queue.get_selected_queue(), now(), get_random());
  start_contention(radio);
}

}  // namespace ridgecast::testbed
