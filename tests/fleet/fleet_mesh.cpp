#include "fleet/fleet_mesh.hpp"

namespace ridgecast::fleet {

FleetMesh::FleetMesh(std::size_t pole_count, std::uint64_t seed) : mesh_(seed) {
  mesh_.backbone_channel_id = 5180;
  mesh_.backbone_width_mhz = 80;
  mesh_.frame_filter = std::bind_front(&FleetMesh::can_deliver, this);
  for (std::size_t index = 0; index < pole_count; ++index) {
    poles_.emplace_back(mesh_.scheduler);
    mesh_.kill_node(mesh_.add_node(NodeRole::relay));
    if (index > 0) mesh_.set_link(index - 1, index);
  }
  supervise_processes();
  mesh_.run_for(10s);
}

void FleetMesh::send_release(const Bytes& package, std::string_view config) {
  order_.trial_poles.clear();
  order_.newest = {order_.newest.number + 1,
                   package.empty() ? order_.active.package : compute_file_id(package),
                   compute_file_id(to_bytes(config))};
  submit_order();
  submit_file(*poles_[0].distributor, package, mesh_.site);
  submit_file(*poles_[0].distributor, to_bytes(config), mesh_.site);
}

void FleetMesh::order_trial(const std::vector<std::size_t>& indices) {
  for (const std::size_t index : indices)
    order_.trial_poles.push_back(mesh_.get_node(index).get_config().identity->get_id());
  submit_order();
}

void FleetMesh::order_switch() {
  order_.activate_newest();
  submit_order();
}

void FleetMesh::cut_power(std::size_t index) {
  end_process(index);
  poles_[index].has_power = false;
}

bool FleetMesh::wait_for_state(telemetry::ReleaseState state, std::vector<std::size_t> indices) {
  if (indices.empty()) {
    for (std::size_t index = 0; index < poles_.size(); ++index) {
      if (poles_[index].has_power) indices.push_back(index);
    }
  }
  const auto is_in_state = [&](std::size_t index) {
    if (!poles_[index].updater) return false;
    const telemetry::ReleaseReport report = poles_[index].updater->get_report();
    return report.order_sequence == order_.sequence && report.state == state;
  };
  for (Duration elapsed{}; elapsed < 300s; elapsed += 100ms) {
    if (std::ranges::all_of(indices, is_in_state)) return true;
    mesh_.run_for(100ms);
  }
  return false;
}

std::vector<std::uint32_t> FleetMesh::list_running_releases() const {
  std::vector<std::uint32_t> numbers;
  numbers.reserve(poles_.size());
  for (const Pole& pole : poles_) numbers.push_back(get_release_number(pole.host.running_release));
  return numbers;
}

void FleetMesh::submit_order() {
  ++order_.sequence;
  ASSERT_TRUE(poles_[0].distributor->submit_order(sign_order(order_, mesh_.site)));
}

void FleetMesh::supervise_processes() {
  supervisor_.start_after(100ms);
  for (std::size_t index = 0; index < poles_.size(); ++index) {
    Pole& pole = poles_[index];
    if (pole.has_power && !pole.has_process) start_process(index);
    if (pole.host.is_restart_requested || pole.host.watchdog_expiry <= mesh_.scheduler.now())
      end_process(index);
  }
}

void FleetMesh::start_process(std::size_t index) {
  Pole& pole = poles_[index];
  pole.start_times.push_back(mesh_.scheduler.now());
  pole.host.running_release = select_release(pole.host);
  pole.host.is_fallback_store_enabled = false;
  if (has_format_recovery_ && pole.has_new_format && !pole.get_config().starts_with("new format"))
    recover_from_format_change(pole);
  const bool is_new_format = pole.get_config().starts_with("new format");
  pole.has_new_format |= is_new_format;
  pole.has_process = !pole.get_config().ends_with("crash") &&
                     (pole.has_new_format == is_new_format || pole.host.has_fallback_store());
  if (!pole.has_process || pole.get_config() == "hang") return;
  mesh_.start_node(index);
  pole.distributor.emplace(mesh_.get_node(index));
  const bool has_radio_settings = pole.get_config().find("channel") != std::string::npos;
  const std::string radio_settings = has_radio_settings ? pole.get_config() : "";
  const bool has_changed = std::exchange(pole.radio_settings, radio_settings) != radio_settings;
  pole.updater.emplace(mesh_.get_node(index), *pole.distributor, pole.host, [=, this, &pole] {
    const std::uint16_t frequency_mhz = pole.get_config() == "unused channel" ? 5500
                                        : pole.get_config() == "channel 40"   ? 5200
                                                                              : 5180;
    const bool has_radar_check = pole.get_config().ends_with("weather channel");
    const bool is_checking =
        has_radar_check && mesh_.scheduler.now() < pole.start_times.back() + 11min;
    return Services{
        .player_host = "::",
        .player_port = static_cast<std::uint16_t>(pole.get_config() == "new port" ? 81 : 80),
        .has_access_interface = !is_checking && pole.get_config() != "blocked weather channel",
        .has_long_radar_check = has_radar_check,
        .radio_digest = has_radio_settings,
        .has_changed_radio_settings = has_changed,
        .backbone_channels = {
            {frequency_mhz,
             static_cast<std::uint16_t>(pole.get_config() == "narrow channel" ? 40 : 80)}}};
  });
}

void FleetMesh::recover_from_format_change(Pole& pole) {
  MemoryHost& host = pole.host;
  const FormatRecovery recovery = select_format_recovery(host.boot_state, host.running_release);
  const ReleaseId last_resort = host.boot_state.attempt.release;
  if (recovery == FormatRecovery::supervise_last_resort &&
      !host.staged_files[last_resort].config.ends_with("crash")) {
    host.running_release = last_resort;
  } else {
    host.is_fallback_store_enabled = recovery != FormatRecovery::exit;
  }
}

void FleetMesh::end_process(std::size_t index) {
  Pole& pole = poles_[index];
  pole.updater.reset();
  pole.distributor.reset();
  mesh_.kill_node(index);
  pole.has_process = false;
  // A requested restart is an exec(), which keeps the watchdog.
  if (!std::exchange(pole.host.is_restart_requested, false)) pole.host.set_watchdog(0s);
}

bool FleetMesh::can_deliver(std::size_t sender, std::size_t receiver, Bytes& wire) {
  if (std::max(sender, receiver) >= poles_.size()) return true;
  const auto has_new_protocol = [&](std::size_t index) {
    return poles_[index].get_config() == "new protocol";
  };
  return !poles_[receiver].get_config().ends_with("no reception") &&
         (poles_[receiver].get_config() != "no exchange" || !is_plain_frame(*decode_frame(wire))) &&
         (has_new_protocol(sender) == has_new_protocol(receiver) ||
          is_plain_frame(*decode_frame(wire))) &&
         (!extra_filter_ || extra_filter_(sender, receiver, wire));
}

}  // namespace ridgecast::fleet
