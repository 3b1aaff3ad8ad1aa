// Rules 11, 13 and 17: a pole's station table, its commands to hostapd, and unicast power save.

#include "testbed/radio/channel.hpp"
#include "testbed/radio/station_command.hpp"

namespace ridgecast::testbed {
namespace {

constexpr std::uint32_t kWakeFrameSize = 60;
constexpr RadioTime kChannelMeasurementTime = 110ms;
/// mac80211's STA_TX_BUFFER_EXPIRE.
constexpr RadioTime kHeldFrameLifetime = 10s;
/// Released frames enter the radio's queue while it has fewer than this many aggregates of them.
constexpr std::size_t kMaxReleasedAggregates = 2;

auto find_held_frames(AccessPoint& access_point, NodeIndex station) {
  return std::ranges::find(access_point.held_frames, station, &AccessPoint::HeldFrames::station);
}

}  // namespace

bool Channel::try_associate(Radio& pole, NodeIndex phone) {
  AccessPoint& access_point = *pole.access_point;
  const std::size_t limit = settings_.max_stations == 0 ? SIZE_MAX : settings_.max_stations;
  if (!access_point.stations.contains(phone) && access_point.stations.size() >= limit) return false;
  access_point.stations[phone] = {now()};
  notify_station_event(pole, settings_.delay, Notification::Type::station_associated, phone);
  return true;
}

void Channel::remove_station(Radio& pole, NodeIndex phone) {
  if (pole.access_point->stations.erase(phone) == 0) return;
  release_held_frames(pole);
  notify_drained(pole, settings_.delay, pole.queue.take_drained_frames());
  notify_station_event(pole, settings_.delay, Notification::Type::station_disassociated, phone);
  start_contention(pole);
}

void Channel::drop_queued_frames(Radio& phone) {
  phone.queue.drop_all_frames();
  notify_drained(phone, settings_.delay, phone.queue.take_drained_frames());
}

bool Channel::try_run_command(Radio& pole, const ModelFrame& frame) {
  const StationCommand command = decode_station_command(*frame.contents);
  const AccessPoint::Station* station = pole.access_point->find_station(frame.destination);
  if (station == nullptr) return true;
  if (command.type != StationCommand::Type::disassociate) return false;
  if (!station->has_left()) radios_by_node_.at(frame.destination)->is_disassociated = true;
  remove_station(pole, frame.destination);
  return true;
}

bool Channel::is_dozing(const AccessPoint::Station& station) const {
  const RadioTime time = std::min(now(), station.left_at);
  return time < station.away_until ||
         (settings_.doze > 0s && settings_.dtim > 0s && time - station.active_at >= settings_.doze);
}

Channel::StationState Channel::get_station_state(Radio& pole, NodeIndex node) const {
  if (node == kAllNodes || node < pole.access_point->pole_count) return StationState::awake;
  if (const AccessPoint::Station* station = pole.access_point->find_station(node))
    return is_dozing(*station) ? StationState::dozing : StationState::awake;
  return settings_.phone_links == PhoneLinks::pole ? StationState::unknown : StationState::awake;
}

bool Channel::try_divert_frame(Radio& pole, ModelFrame& frame) {
  if (frame.is_management && try_run_command(pole, frame)) return true;
  const StationState state = get_station_state(pole, frame.destination);
  AccessPoint& access_point = *pole.access_point;
  if (state == StationState::unknown) {
    pole.queue.record_drained(frame);
  } else if (state == StationState::dozing ||
             find_held_frames(access_point, frame.destination) != access_point.held_frames.end()) {
    FrameBatch& held = start_holding(pole, frame.destination);
    held.push_back(pole.queue.mark_held(std::move(frame)));
  } else {
    return false;
  }
  return true;
}

void Channel::divert_queued_frames(Radio& pole) {
  for (QueueIndex queue = 0; queue < kAccessCategoryCount; ++queue) {
    while (const std::optional<NodeIndex> destination = pole.queue.get_next_destination(queue)) {
      const StationState state = get_station_state(pole, *destination);
      if (state == StationState::awake) break;
      FrameBatch frames = pole.queue.take_frames(queue, *destination);
      if (state == StationState::unknown) {
        for (const ModelFrame& frame : frames) pole.queue.record_drained(frame);
        continue;
      }
      for (ModelFrame& frame : frames) frame = pole.queue.mark_held(std::move(frame));
      FrameBatch& held = start_holding(pole, *destination);
      held.insert(held.begin(), std::move_iterator(frames.begin()),
                  std::move_iterator(frames.end()));
    }
  }
  notify_drained(pole, settings_.delay, pole.queue.take_drained_frames());
}

FrameBatch& Channel::start_holding(Radio& pole, NodeIndex station) {
  AccessPoint& access_point = *pole.access_point;
  const auto found = find_held_frames(access_point, station);
  if (found != access_point.held_frames.end()) return found->frames;
  notify_station_event(pole, settings_.delay, Notification::Type::frames_held, station);
  if (settings_.dtim > 0s && !std::exchange(access_point.is_beacon_scheduled, true))
    schedule_event(get_next_beacon_time(pole), pole, EventType::wake_beacon);
  return access_point.held_frames.emplace_back(AccessPoint::HeldFrames{station, now()}).frames;
}

void Channel::release_held_frames(Radio& pole) {
  std::vector<AccessPoint::HeldFrames>& all_held = pole.access_point->held_frames;
  if (all_held.empty()) return;
  const std::size_t max_count = kMaxReleasedAggregates * settings_.aggregation_frames;
  std::size_t released_count = pole.queue.count_released_frames();
  for (auto held = all_held.begin(); held != all_held.end();) {
    const AccessPoint::Station* station = pole.access_point->find_station(held->station);
    FrameBatch& frames = held->frames;
    if (station == nullptr || now() - held->progressed_at >= kHeldFrameLifetime) {
      for (const ModelFrame& frame : std::exchange(frames, {})) pole.queue.record_drained(frame);
    } else if (released_count < max_count && !is_dozing(*station) &&
               pole.queue.get_frame_count() < settings_.queue_frames) {
      const std::size_t count = std::min({frames.size(), settings_.aggregation_frames,
                                          settings_.queue_frames - pole.queue.get_frame_count()});
      for (ModelFrame& frame : std::span(frames).first(count)) push_frame(pole, std::move(frame));
      frames.erase(frames.begin(), frames.begin() + static_cast<std::ptrdiff_t>(count));
      released_count += count;
      held->progressed_at = now();
      if (!frames.empty()) {
        std::rotate(held, held + 1, all_held.end());
        continue;
      }
    }
    if (!frames.empty()) {
      ++held;
      continue;
    }
    notify_station_event(pole, settings_.delay, Notification::Type::frames_released, held->station);
    held = all_held.erase(held);
  }
}

void Channel::wake_stations(Radio& pole) {
  AccessPoint& access_point = *pole.access_point;
  release_held_frames(pole);
  notify_drained(pole, settings_.delay, pole.queue.take_drained_frames());
  start_contention(pole);
  for (const AccessPoint::HeldFrames& held : access_point.held_frames) {
    const AccessPoint::Station& station = *access_point.find_station(held.station);
    if (!pole.is_active || station.has_left() || !is_dozing(station)) continue;
    Radio* phone = find_receiver(pole, held.station);
    // A frame of its own wakes the phone just as well.
    if (phone == nullptr || phone->queue.get_frame_count() > 0) continue;
    send_management_frame(*phone, pole.node, {}, kWakeFrameSize);
  }
  access_point.is_beacon_scheduled = !access_point.held_frames.empty();
  if (access_point.is_beacon_scheduled)
    schedule_event(get_next_beacon_time(pole), pole, EventType::wake_beacon);
}

void Channel::record_station_activity(Radio& pole, NodeIndex phone) {
  AccessPoint::Station* station = pole.access_point->find_station(phone);
  if (station == nullptr || station->has_left()) return;
  const bool was_dozing = is_dozing(*station);
  station->active_at = now();
  if (!was_dozing) return;
  release_held_frames(pole);
  start_contention(pole);
}

void Channel::send_management_frame(Radio& phone, NodeIndex pole, Frame contents,
                                    std::size_t wire_size) {
  push_frame(phone, {.contents = std::make_unique<Frame>(std::move(contents)),
                     .destination = pole,
                     .wire_size = static_cast<std::uint32_t>(wire_size),
                     .kind = {TrafficClass::control},
                     .is_management = true,
                     .socket = kNoSocket});
  // A beacon has just occupied the channel, or the phone has just returned to it.
  start_sensing(phone);
  phone.access.start_countdown(kBestEffortQueue, now(), get_random());
  start_contention(phone);
}

void Channel::receive_management_frames(Radio& sender, Radio& receiver, FrameBatch& delivered) {
  for (ModelFrame& frame : delivered) {
    // The frame with which a phone wakes has no fields.
    if (!frame.is_management || frame.is_altered || frame.contents->fields.empty()) continue;
    if (!sender.access_point) {
      const auto report = std::make_shared<FrameBatch>();
      report->push_back(std::move(frame));
      get_sink().add_notification({.time = get_notification_time(settings_.delay),
                                   .node = receiver.node,
                                   .face = receiver.face,
                                   .type = Notification::Type::beacon_reported,
                                   .sender = sender.node,
                                   .frames = report});
      continue;
    }
    StationCommand command = decode_station_command(*frame.contents);
    if (command.type == StationCommand::Type::move) {
      receiver.move_candidates = std::move(command.candidates);
    } else {
      start_measurement(sender, receiver, std::move(command.channel_ids));
    }
  }
  std::erase_if(delivered, [](const ModelFrame& frame) { return frame.is_management; });
}

void Channel::start_measurement(Radio& pole, Radio& phone, std::vector<std::uint16_t> channel_ids) {
  AccessPoint::Station* station = pole.access_point->find_station(phone.node);
  if (station == nullptr || station->has_left() || phone.beacon_request ||
      !stations_.is_obedient(phone)) {
    return;
  }
  station->away_until = now() + std::ssize(channel_ids) * kChannelMeasurementTime;
  phone.beacon_request =
      std::make_unique<BeaconRequest>(BeaconRequest{pole.node, std::move(channel_ids)});
  phone.countdown_event_time = RadioTime::max();
  if (!phone.senses_on_demand) invalidate_topology();
  schedule_event(station->away_until, phone, EventType::measurement_end);
}

void Channel::finish_measurement(Radio& phone) {
  const std::unique_ptr<BeaconRequest> request = std::move(phone.beacon_request);
  if (!phone.senses_on_demand) invalidate_topology();
  Radio& pole = *radios_by_node_.at(request->pole);
  release_held_frames(pole);
  notify_drained(pole, settings_.delay, pole.queue.take_drained_frames());
  start_contention(pole);
  if (phone.device.associated_pole != pole.node) return start_contention(phone);
  Frame report = encode_beacon_report(stations_.list_heard_poles(phone, request->channel_ids));
  const std::size_t wire_size = report.get_wire_size();
  send_management_frame(phone, pole.node, std::move(report), wire_size);
}

}  // namespace ridgecast::testbed
