// Rule 11: carries out the StationTable's selections, as retunes, associations and refusals.

#include "testbed/radio/site_network.hpp"

namespace ridgecast::testbed {
namespace {

constexpr FaceId kPoleAccessFace = 1;

Event create_pole_event(Duration time, NodeIndex phone, NodeIndex pole) {
  return {time, phone, PoleSelected{pole == kNoPole ? std::nullopt : std::optional(pole)}};
}

}  // namespace

Radio& SiteNetwork::get_access_radio(NodeIndex pole) const {
  return static_cast<Radio&>(*nodes_[pole].ports[kPoleAccessFace]);
}

void SiteNetwork::place_stations() {
  for (const StationTable::Station& station : stations_.select_poles(0s)) {
    tune_station(station);
    complete_association(*station.radio);
    if (station.has_pole())
      get_access_radio(station.pole).access_point->stations[station.radio->node] = {};
  }
}

void SiteNetwork::refresh_stations(NotificationSink& notifications, EventSink& events) {
  for (Channel* channel : channels_) channel->set_sink(notifications);
  // The phones that are present at time 0 are admitted now, under the limits that daemons set as
  // they start.
  const bool is_first_refresh = refresh_time_ == kRefreshPeriod;
  if (is_first_refresh) {
    for (Radio& radio : radios_) {
      if (radio.access_point) radio.access_point->stations.clear();
    }
  }
  expire_departed_stations();
  for (StationTable::Station& station : stations_.select_poles(refresh_time_)) {
    stations_.prefetch_later_radio(station);
    Radio& radio = *station.radio;
    NodePorts& node = nodes_[radio.node];
    const NodeIndex previous_pole = radio.device.associated_pole;
    if (is_first_refresh) events.record_event(create_pole_event(0s, radio.node, node.pole));
    if (std::exchange(radio.is_disassociated, false) && station.pole == node.pole)
      refuse_station(station, events);
    start_retune(station, events);
    if (is_first_refresh && !node.retune_end) try_admit_station(station, events);
    const bool has_retuned =
        node.retune_end && *node.retune_end <= refresh_time_ && try_admit_station(station, events);
    if (has_retuned) {
      if (radio.is_limited_to_pole && !radio.is_active)
        channels_[radio.medium_index]->drop_queued_frames(radio);
      complete_association(radio);
    }
    if (!has_retuned && radio.device.associated_pole == previous_pole) continue;
    notifications.add_notification({refresh_time_, radio.node, radio.face,
                                    Notification::Type::retuned, radio.device.associated_pole});
  }
}

void SiteNetwork::tune_station(const StationTable::Station& station) {
  Radio& radio = *station.radio;
  move_to_channel(radio, station.channel);
  nodes_[radio.node].pole = station.pole;
  radio.accountant = station.has_pole() ? &nodes_[station.pole].accountants[kPoleAccessFace]
                                        : &nodes_[radio.node].accountants[radio.face];
}

void SiteNetwork::start_retune(StationTable::Station& station, EventSink& events) {
  Radio& radio = *station.radio;
  NodePorts& node = nodes_[radio.node];
  const bool has_new_channel = station.channel != radio.medium_index;
  const bool has_new_pole = station.pole != node.pole;
  const bool needs_association = std::exchange(station.needs_association, false);
  if (!has_new_channel && !has_new_pole && !needs_association) return;
  if (has_new_pole) events.record_event(create_pole_event(refresh_time_, radio.node, station.pole));
  if (node.pole != kNoPole) {
    AccessPoint::Station* slot = get_access_radio(node.pole).access_point->find_station(radio.node);
    if (slot != nullptr && !slot->has_left()) {
      slot->left_at = refresh_time_;
      departures_.push_back({node.pole, radio.node, refresh_time_});
    }
  }
  tune_station(station);
  // With direct links, a phone needs no time to change to a pole on its own channel.
  const bool needs_retune =
      has_new_channel || needs_association || (radio.is_limited_to_pole && station.has_pole());
  node.retune_end = needs_retune ? refresh_time_ + plan_.settings.access.retune
                                 : node.retune_end.value_or(refresh_time_);
  if (needs_retune) update_activity(radio.node);
}

bool SiteNetwork::try_admit_station(StationTable::Station& station, EventSink& events) {
  const NodeIndex phone = station.radio->node;
  if (station.has_pole()) {
    Radio& pole = get_access_radio(station.pole);
    if (!channels_[pole.medium_index]->try_associate(pole, phone)) {
      refuse_station(station, events);
      start_retune(station, events);
      return false;
    }
    std::erase_if(station.refusals,
                  [&](StationTable::Refusal refusal) { return refusal.pole == station.pole; });
  }
  if (std::exchange(nodes_[phone].is_refused, false))
    events.record_event({refresh_time_, phone, RefusalEnded{}});
  return true;
}

void SiteNetwork::refuse_station(StationTable::Station& station, EventSink& events) {
  Radio& radio = *station.radio;
  if (!std::exchange(nodes_[radio.node].is_refused, true))
    events.record_event({refresh_time_, radio.node, AssociationRefused{station.pole}});
  radio.device.associated_pole = kNoPole;
  stations_.record_refusal(station, refresh_time_);
}

void SiteNetwork::complete_association(Radio& radio) {
  nodes_[radio.node].retune_end.reset();
  radio.device.associated_pole = nodes_[radio.node].pole;
  channels_[radio.medium_index]->invalidate_topology();
  update_activity(radio.node);
}

void SiteNetwork::expire_departed_stations() {
  const Duration timeout = plan_.settings.access.inactivity;
  for (; !departures_.empty() && departures_.front().time + timeout <= refresh_time_;
       departures_.pop_front()) {
    const auto [pole, phone, time] = departures_.front();
    Radio& radio = get_access_radio(pole);
    const AccessPoint::Station* slot = radio.access_point->find_station(phone);
    if (slot != nullptr && slot->left_at == time)
      channels_[radio.medium_index]->remove_station(radio, phone);
  }
}

}  // namespace ridgecast::testbed
