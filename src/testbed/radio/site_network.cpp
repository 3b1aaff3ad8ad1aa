#include "testbed/radio/site_network.hpp"

#include "base/prefetch.hpp"

namespace ridgecast::testbed {
namespace {

void add_fault(LinkFaults& faults, std::size_t fault_id, const PlannedFault& fault) {
  const auto rate = static_cast<float>(fault.rate);
  if (fault.action == FaultAction::partition) {
    faults.partition_key ^= ModelRandom(fault_id).draw_bits();
  } else if (fault.action == FaultAction::loss) {
    faults.loss_rate = std::max(faults.loss_rate, rate);
  } else if (fault.action == FaultAction::corrupt) {
    faults.corrupt_rate = std::max(faults.corrupt_rate, rate);
  }
}

}  // namespace

Duration SiteNetwork::get_lookahead() const {
  const SiteSettings& settings = plan_.settings;
  return std::min<Duration>({1ms, settings.backbone.delay, settings.access.delay,
                             settings.uplink ? settings.uplink->delay : kNever});
}

void SiteNetwork::set_power_state(NodeIndex node, PowerState state) {
  if (std::exchange(nodes_[node].power_state, state) == PowerState::killed) {
    for (Port* port : nodes_[node].ports) media_[port->medium_index]->reset_port(*port);
    if (node < plan_.pole_count) stations_.record_pole_restart(node);
  }
  update_activity(node);
  if (node < plan_.pole_count) stations_.invalidate_selections();
}

void SiteNetwork::update_activity(NodeIndex node) {
  const NodePorts& state = nodes_[node];
  const bool is_active = state.power_state == PowerState::running && !state.retune_end;
  for (Port* port : state.ports) media_[port->medium_index]->set_port_active(*port, is_active);
}

void SiteNetwork::start_fault(std::size_t fault_id, const PlannedFault& fault) {
  ActiveFault& active = faults_[fault_id] = {fault};
  apply_link_faults();
  if (fault.action != FaultAction::jam || fault.rate <= 0) return;
  for (const Radio& target : radios_) {
    if (!fault.has_target(target.node)) continue;
    Jammer& jammer =
        active.jammers.emplace_back(Jammer{&target, std::max(fault.period.start, refresh_time_)});
    jammer.radio.jam_rate = fault.rate;
    jammer.radio.next_jam_time = fault.period.start;
    channels_[jammer.radio.medium_index]->add_radio(jammer.radio);
    follow_target(jammer);
  }
}

void SiteNetwork::end_fault(std::size_t fault_id) {
  for (Jammer& jammer : faults_[fault_id].jammers) {
    channels_[jammer.radio.medium_index]->remove_radio(jammer.radio);
  }
  faults_.erase(fault_id);
  apply_link_faults();
}

void SiteNetwork::apply_link_faults() {
  std::vector<LinkFaults> node_faults(nodes_.size());
  for (const auto& [fault_id, active] : faults_) {
    for (const NodeIndex node : active.fault.targets) {
      add_fault(node_faults[node], fault_id, active.fault);
    }
  }
  const auto has_new_loss_rate = [&](NodeIndex node) {
    return nodes_[node].ports.front()->faults.loss_rate != node_faults[node].loss_rate;
  };
  for (Radio& radio : radios_) {
    erase_if(radio.links, [&](const auto& link) {
      return has_new_loss_rate(radio.node) || has_new_loss_rate(link.first);
    });
  }
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    for (Port* port : nodes_[node].ports) port->faults = node_faults[node];
  }
  for (Channel* channel : channels_) channel->invalidate_topology();
  stations_.invalidate_selections();
}

void SiteNetwork::refresh_radios(NotificationSink& notifications, EventSink& events) {
  refresh_time_ += kRefreshPeriod;
  sample_radios(events);
  if (refresh_time_ % kAirtimeSamplePeriod == 0s) sample_jammers(events);
  if (Interval{refresh_time_, get_next_refresh_time()}.contains(plan_.settings.duration)) {
    record_accounts(events);
  }
  move_radios();
  refresh_stations(notifications, events);
  for (auto& [fault_id, active] : faults_) {
    for (Jammer& jammer : active.jammers) follow_target(jammer);
  }
}

void SiteNetwork::sample_radios(EventSink& events) {
  const bool is_sample_due = refresh_time_ % kAirtimeSamplePeriod == 0s;
  for (std::size_t index = 0; index < radios_.size(); ++index) {
    const Radio& later = radios_[std::min(index + kRefreshPrefetchCount, radios_.size() - 1)];
    prefetch_line(&later.statistics);
    prefetch_line(&later.access);
    prefetch_line(&later.counters);
    Radio& radio = radios_[index];
    const RadioTime busy_time = radio.access.get_busy_time(refresh_time_);
    radio.counters.update_statistics(radio.statistics, refresh_time_, busy_time);
    if (!is_sample_due) continue;
    channels_[radio.medium_index]->release_obsolete_state(radio);
    if (std::optional<AirtimeSample> sample = radio.counters.take_sample(busy_time)) {
      sample->face = radio.face;
      sample->channel = radio.medium_index;
      events.record_event({refresh_time_, radio.node, *sample});
    }
  }
}

void SiteNetwork::sample_jammers(EventSink& events) {
  for (auto& [fault_id, active] : faults_) {
    for (Jammer& jammer : active.jammers) {
      const Duration period = refresh_time_ - std::exchange(jammer.sample_start, refresh_time_);
      const Duration airtime = round_time(std::exchange(jammer.radio.jam_airtime, {}));
      events.record_event({refresh_time_, jammer.target->node,
                           JamSample{fault_id, jammer.radio.medium_index, period, airtime}});
    }
  }
}

void SiteNetwork::record_accounts(EventSink& events) const {
  for (const Radio& radio : radios_) {
    const AirtimeAccountant& accountant = nodes_[radio.node].accountants[radio.face];
    if (std::optional<AirtimeAccount> account = accountant.build_account(radio.medium_index)) {
      events.record_event({refresh_time_, radio.node, std::move(*account)});
    }
  }
}

void SiteNetwork::move_radios() {
  for (std::size_t index = 0; index < radios_.size(); ++index) {
    const auto get_radio = [&](std::size_t distance) -> Radio& {
      return radios_[std::min(index + distance, radios_.size() - 1)];
    };
    prefetch_line(&get_radio(2 * kRefreshPrefetchCount));
    prefetch_line(&get_radio(kRefreshPrefetchCount).position);
    prefetch_line(plan_.nodes[get_radio(kRefreshPrefetchCount).node].trajectory.data());
    Radio& radio = get_radio(0);
    const PlannedNode& node = plan_.nodes[radio.node];
    if (node.trajectory.size() == 1) continue;
    radio.position = node.get_position(refresh_time_);
    channels_[radio.medium_index]->invalidate_topology();
  }
}

void SiteNetwork::move_to_channel(Radio& radio, std::uint16_t channel) {
  if (radio.medium_index == channel) return;
  channels_[radio.medium_index]->remove_radio(radio);
  radio.medium_index = channel;
  channels_[channel]->add_radio(radio);
}

void SiteNetwork::follow_target(Jammer& jammer) {
  jammer.radio.position = jammer.target->position;
  move_to_channel(jammer.radio, jammer.target->medium_index);
  channels_[jammer.radio.medium_index]->set_port_active(jammer.radio, true);
}

AirtimeLedger SiteNetwork::sum_ledgers() const {
  AirtimeLedger sum;
  for (const Channel* channel : channels_) sum.add_ledger(channel->get_ledger());
  return sum;
}

}  // namespace ridgecast::testbed
