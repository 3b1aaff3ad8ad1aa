#include "fleet/retuning_mesh.hpp"

namespace ridgecast::fleet {
namespace {

/// RestartSec of ridgecast-backbone.service, and the commands of wifi.sh.
constexpr Duration kRadioRestartTime = 2300ms;
/// Peering, duplicate address detection, and the daemon's poll of the interface every 2 s.
constexpr Duration kMinLinkSetupTime = 1s;
constexpr Duration kMaxLinkSetupTime = 4s;
constexpr Duration kChannelScanTime = 650ms;
/// A scan covers every fourth channel number from kOldChannel up to this one.
constexpr int kLastScannedNumber = 64;

}  // namespace

RetuningMesh::RetuningMesh(std::size_t pole_count, std::size_t reach, double loss_ratio,
                           std::uint64_t seed)
    : FleetMesh(pole_count, seed), radios_(pole_count), reach_(reach) {
  extra_filter_ = [this](std::size_t sender, std::size_t receiver, Bytes&) {
    return has_link(sender, receiver);
  };
  for (std::size_t index = 0; index < pole_count; ++index) {
    for (std::size_t other = 0; other < index; ++other) {
      if (is_in_range(index, other)) mesh_.set_link(index, other, loss_ratio);
    }
    radios_[index].retune_delay = mesh_.random.draw_duration(0s, 2s);
    radios_[index].next_step_time =
        mesh_.scheduler.now() + mesh_.random.draw_duration(0s, MeshSearchSchedule::kUpdateInterval);
  }
  update_radios();
  mesh_.run_for(10s);
}

bool RetuningMesh::is_reachable(std::size_t index) {
  if (!poles_[0].updater || !poles_[index].updater) return false;
  if (index == 0) return true;
  std::vector<std::size_t> component{0};
  for (std::size_t position = 0; position < component.size(); ++position) {
    for (std::size_t other = 0; other < poles_.size(); ++other) {
      if (has_link(component[position], other) && std::ranges::count(component, other) == 0)
        component.push_back(other);
    }
  }
  const auto has_route = [&](std::size_t source, std::size_t destination) {
    const NodeId id = mesh_.get_config(destination).identity->get_id();
    return mesh_.get_node(source).get_router().find_route(id).has_value();
  };
  return std::ranges::count(component, index) > 0 && has_route(0, index) && has_route(index, 0);
}

std::vector<WifiChannel> RetuningMesh::list_channels() const {
  std::vector<WifiChannel> channels(radios_.size());
  std::ranges::transform(radios_, channels.begin(), &Radio::channel);
  return channels;
}

void RetuningMesh::update_radios() {
  radio_timer_.start_after(50ms);
  const TimePoint now = mesh_.scheduler.now();
  for (std::size_t index = 0; index < radios_.size(); ++index) {
    Radio& radio = radios_[index];
    const WifiChannel written_channel =
        poles_[index].radio_settings == "channel 40" ? kNewChannel : kOldChannel;
    if (written_channel == radio.configured_channel) {
      radio.retune_time.reset();
    } else if (!radio.retune_time) {
      radio.retune_time = now + radio.retune_delay;
    } else if (now >= *radio.retune_time) {
      radio.state = Radio::State::restarting;
      radio.configured_channel = written_channel;
      radio.next_step_time = now + kRadioRestartTime;
      radio.schedule = {};
    }
    if (now >= radio.next_step_time) run_step(index);
  }
}

void RetuningMesh::run_step(std::size_t index) {
  Radio& radio = radios_[index];
  const TimePoint now = mesh_.scheduler.now();
  if (radio.state == Radio::State::restarting) return join_channel(index, radio.configured_channel);
  if (radio.state == Radio::State::joined) {
    radio.next_step_time = now + MeshSearchSchedule::kUpdateInterval;
    std::optional<bool> has_majority;
    if (poles_[index].updater)
      has_majority = mesh_.get_node(index).get_router().list_routes().size() >= poles_.size() / 2;
    if (!radio.schedule.update(now, has_peer_on(index, radio.channel), has_majority)) return;
    radio.state = Radio::State::scanning;
    radio.scanned_number = kOldChannel.number;
    radio.beacons.clear();
  } else {
    const WifiChannel channel{radio.scanned_number, kOldChannel.width_mhz};
    if (has_peer_on(index, channel)) radio.beacons.push_back(channel);
    radio.scanned_number += 4;
    if (radio.scanned_number > kLastScannedNumber) {
      return join_channel(
          index, select_mesh_channel(radio.beacons, radio.channel, radio.configured_channel));
    }
  }
  radio.next_step_time = now + kChannelScanTime;
}

void RetuningMesh::join_channel(std::size_t index, WifiChannel channel) {
  Radio& radio = radios_[index];
  const TimePoint now = mesh_.scheduler.now();
  radio.state = Radio::State::joined;
  radio.channel = channel;
  radio.usable_time = now + mesh_.random.draw_duration(kMinLinkSetupTime, kMaxLinkSetupTime);
  radio.next_step_time = now + MeshSearchSchedule::kUpdateInterval;
  radio.schedule.restart(now, channel == radio.configured_channel,
                         mesh_.random.draw_duration(0s, MeshSearchSchedule::kMaxScanJitter));
  mesh_.set_backbone_channel(index, channel.get_frequency_mhz(), channel.width_mhz);
}

bool RetuningMesh::has_peer_on(std::size_t index, WifiChannel channel) const {
  for (std::size_t other = 0; other < radios_.size(); ++other) {
    if (is_in_range(index, other) && !is_jammed_(index, other) &&
        radios_[other].state == Radio::State::joined && radios_[other].channel == channel)
      return true;
  }
  return false;
}

bool RetuningMesh::is_in_range(std::size_t first, std::size_t second) const {
  return first != second && std::max(first, second) - std::min(first, second) <= reach_;
}

bool RetuningMesh::has_link(std::size_t first, std::size_t second) const {
  const auto is_usable = [&](const Radio& radio) {
    return radio.state == Radio::State::joined && mesh_.scheduler.now() >= radio.usable_time;
  };
  return is_in_range(first, second) && !is_jammed_(first, second) && is_usable(radios_[first]) &&
         is_usable(radios_[second]) && radios_[first].channel == radios_[second].channel;
}

}  // namespace ridgecast::fleet
