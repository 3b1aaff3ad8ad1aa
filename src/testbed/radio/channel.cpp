#include "testbed/radio/channel.hpp"

namespace ridgecast::testbed {
namespace {

constexpr RadioTime kJamBurstTime = 2ms;
/// A jammer makes up for the bursts that it deferred, unless they are older than this.
constexpr RadioTime kMaxJamBacklog = 100ms;

}  // namespace

Channel::Channel(const RadioSettings& settings, unsigned channel_number, std::uint64_t run_seed)
    : Medium(derive_seed(run_seed, "channel", channel_number)),
      settings_(settings),
      is_access_(channel_number > 0),
      loss_(settings.loss, derive_seed(run_seed, is_access_ ? "access loss" : "backbone loss")) {}

void Channel::add_radio(Radio& radio) {
  radios_.push_back({radio.position, &radio});
  if (!radio.is_jammer()) radios_by_node_[radio.node] = &radio;
  radio.topology_version = 0;
  invalidate_topology();
}

void Channel::remove_radio(Radio& radio) {
  set_port_active(radio, false);
  radios_.erase(std::ranges::find(radios_, &radio, &LocatedRadio::radio));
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
  radio.receivers = std::vector<Radio*>();
  radio.topology_version = 0;
}

void Channel::set_port_active(Port& port, bool is_active) {
  auto& radio = static_cast<Radio&>(port);
  if (std::exchange(radio.is_active, is_active) == is_active) return;
  invalidate_topology();
  if (is_active) {
    radio.access.start_countdown(now(), get_random());
    return start_contention(radio);
  }
  if (!std::exchange(radio.is_contending, false)) return;
  const bool was_transmitting = std::erase(transmitters_, &radio) > 0;
  cancel_event(radio, was_transmitting ? EventType::transmission_end : EventType::countdown_end);
}

void Channel::reset_port(Port& port) {
  auto& radio = static_cast<Radio&>(port);
  if (radio.queue.has_unreleased_broadcasts()) cancel_event(radio, EventType::dtim_beacon);
  radio.queue = {};
  radio.access.reset_window();
  radio.counters.reset_statistics(radio.access.get_busy_time(now()));
  radio.statistics = {};
}

void Channel::schedule_event(RadioTime time, Radio& radio, EventType type) {
  events_.push_back({time, &radio, type});
  std::ranges::push_heap(events_, std::greater(), &ChannelEvent::time);
}

void Channel::cancel_event(const Radio& radio, EventType type) {
  std::erase_if(events_,
                [&](const auto& event) { return event.radio == &radio && event.type == type; });
  std::ranges::make_heap(events_, std::greater(), &ChannelEvent::time);
}

void Channel::run_next_event() {
  std::ranges::pop_heap(events_, std::greater(), &ChannelEvent::time);
  const auto [time, radio, type] = events_.back();
  events_.pop_back();
  switch (type) {
    case EventType::countdown_end:
      if (radio->access.get_countdown_end() == time) return start_transmission(*radio);
      return schedule_event(radio->access.get_countdown_end(), *radio, type);
    case EventType::transmission_end:
      return finish_transmission(*radio);
    case EventType::dtim_beacon:
      radio->queue.release_broadcasts();
      return start_contention(*radio);
  }
}

void Channel::enqueue_frames(Submission& submission) {
  Radio& radio = *radios_by_node_.at(submission.node);
  for (ModelFrame& frame : submission.frames) {
    if (frame.destination == kAllNodes && radio.device.are_broadcasts_held) {
      hold_broadcast(radio, std::move(frame));
    } else {
      radio.queue.push_frame(std::move(frame), settings_.queue_frames);
    }
  }
  notify_drained(radio, settings_.delay, radio.queue.take_drained_frames());
  start_contention(radio);
}

void Channel::hold_broadcast(Radio& radio, ModelFrame&& frame) {
  if (!radio.queue.has_unreleased_broadcasts()) {
    const RadioTime since_beacon = (now() + settings_.dtim - radio.dtim_phase) % settings_.dtim;
    schedule_event(now() - since_beacon + settings_.dtim, radio, EventType::dtim_beacon);
  }
  radio.queue.hold_broadcast(std::move(frame));
}

void Channel::start_contention(Radio& radio) {
  if (!radio.is_active || radio.is_contending) return;
  if (radio.is_jammer()) {
    const double interval = get_random().draw_exponential(1 / radio.jam_rate);
    radio.next_jam_time = std::max(radio.next_jam_time, now() - kMaxJamBacklog) +
                          std::chrono::round<RadioTime>(interval * kJamBurstTime);
    radio.access.start_countdown(std::max(now(), radio.next_jam_time), get_random());
  } else if (!radio.queue.has_ready_frame()) {
    return;
  }
  radio.is_contending = true;
  radio.access.request_access(now(), get_random());
  schedule_event(radio.access.get_countdown_end(), radio, EventType::countdown_end);
}

void Channel::start_transmission(Radio& radio) {
  // The DTIM buffer can overflow, and drop the released frames, during the countdown.
  radio.is_contending = radio.is_jammer() || radio.queue.has_ready_frame();
  if (!radio.is_contending) return;
  const RadioTime start = now();
  const RadioTime end = start + (radio.is_jammer() ? kJamBurstTime : select_frames(radio));
  radio.emission = {radio.position, start, end};
  radio.interferers.clear();
  const double conflict_range_m = settings_.range_m + settings_.interference_range_m;
  for (Radio* other : transmitters_) {
    if (!is_within_range(radio.position, other->position, conflict_range_m)) continue;
    radio.interferers.push_back(other->emission);
    other->interferers.push_back(radio.emission);
  }
  transmitters_.push_back(&radio);

  update_neighbors(radio);
  radio.access.sense_transmission(start, end);
  for (Radio* other : radio.sensing_radios) other->access.sense_transmission(start, end);
  schedule_event(end, radio, EventType::transmission_end);
}

RadioTime Channel::select_frames(Radio& radio) {
  radio.queue.select_frames(settings_.aggregation_frames);
  const bool is_broadcast = radio.queue.get_selected_frame(0).destination == kAllNodes;
  const double mbps = is_broadcast ? settings_.broadcast_mbps : settings_.unicast_mbps;
  RadioTime airtime = is_broadcast ? kPreambleTime : kPreambleTime + kAcknowledgementTime;
  for (std::size_t index = 0; index < radio.queue.get_selected_count(); ++index) {
    ModelFrame& frame = radio.queue.get_selected_frame(index);
    begin_attempt(radio, frame);
    airtime += compute_frame_time(frame.wire_size, mbps);
  }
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
    if (is_within_range(radio.position, position, settings_.range_m) && !other->is_jammer()) {
      radio.receivers.push_back(other);
    }
  }
}

void Channel::finish_transmission(Radio& radio) {
  std::erase(transmitters_, &radio);
  if (!radio.is_jammer()) {
    const bool is_broadcast = radio.queue.get_selected_frame(0).destination == kAllNodes;
    is_broadcast ? finish_broadcast(radio) : finish_unicast(radio);
    radio.queue.remove_finished_frames();
    notify_drained(radio, settings_.delay, radio.queue.take_drained_frames());
  }
  radio.is_contending = false;
  radio.access.start_countdown(now(), get_random());
  start_contention(radio);
}

}  // namespace ridgecast::testbed
