#include <fmt/format.h>

#include <sstream>

#include "fleet_session.hpp"
#include "record_options.hpp"
#include "runtime/files.hpp"
#include "runtime/subprocess.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

constexpr std::size_t kDefaultTrialPoleCount = 3;
/// A radio may listen for radar for 60 s before it transmits, and then has to find its peers.
constexpr std::chrono::seconds kWifiRejoinTimeout{240};

struct FleetStatusOptions : CommonOptions {
  std::filesystem::path socket_path;
};

struct FleetSendOptions : RecordOptions {
  std::filesystem::path package_path;
  std::filesystem::path config_path;
  std::filesystem::path wifi_directory;
  bool has_installed_wifi = false;
  bool is_downgrade_allowed = false;
  bool resolves_conflict = false;
};

struct FleetSwitchOptions : RecordOptions {
  std::vector<std::string> trial_labels;
  std::optional<unsigned> rejoin_timeout_s;
  bool may_change_services = false;
  bool is_forced = false;
};

Identity load_site_key(const std::filesystem::path& path) {
  Identity site = load_identity(path);
  if (site.certificate->role != KeyRole::site)
    throw_invalid_input("{} is not the site key, which alone can sign a release", path.string());
  return site;
}

/// Prints the poles that are not in `expected_state`, and then `conclusion`.
void print_fleet_outcome(const CommonOptions& options, const FleetSession& session,
                         std::string_view expected_state, std::string_view conclusion,
                         bool has_succeeded, const Json& details = Json::object()) {
  Json json = session.to_json();
  json.update(details);
  json["conclusion"] = conclusion;
  const auto is_listed = [&](const FleetPole& pole) { return pole.state != expected_state; };
  options.print_result(json, fmt::format("{}\n{}", session.format_poles(is_listed), conclusion));
  if (!has_succeeded) throw CLI::RuntimeError(kExitFailure);
}

std::string indent_lines(std::string_view text) {
  std::string indented;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) indented += "    " + line + '\n';
  return indented;
}

/// Returns one line for each difference. A configuration is absent if it could not be fetched.
std::vector<std::string> list_release_changes(const fleet::Order& order,
                                              const std::optional<ReleaseConfig>& active_config,
                                              const std::optional<ReleaseConfig>& newest_config,
                                              std::string_view package_version = "") {
  std::vector<std::string> changes;
  if (active_config && newest_config) {
    changes = list_config_changes(*active_config, *newest_config);
  } else if (order.active.config != order.newest.config) {
    changes.emplace_back("configuration: it differs, but this node could not fetch it");
  }
  if (order.active.package != order.newest.package) {
    changes.insert(changes.begin(), package_version.empty()
                                        ? "package: another one"
                                        : fmt::format("package: version {}", package_version));
  }
  return changes;
}

std::string format_changes(const fleet::Order& order, const std::vector<std::string>& changes) {
  return fmt::format("Release {} changes {}, compared with the active release {}{}\n{}",
                     order.newest.number, changes.empty() ? "nothing" : "this", order.active.number,
                     changes.empty() ? '.' : ':',
                     indent_lines(fmt::to_string(fmt::join(changes, "\n"))));
}

void show_fleet_status(const FleetStatusOptions& options) {
  const FleetSession session(options.socket_path);
  const fleet::Order& order = session.get_order();
  const std::optional<ReleaseConfig> config = session.fetch_config(order.active);
  Json json = session.to_json();
  std::string text = session.format_poles([](const auto&) { return true; }) + "\n\n";
  json["active_config"] = config ? Json(config->overrides) : Json();
  json["active_wifi_poles"] = config ? Json(config->list_wifi_poles()) : Json();
  if (!config) {
    text += "This node could not fetch the active configuration.\n";
  } else {
    text += config->overrides.empty() ? "The active configuration overrides no key.\n"
                                      : "Active configuration:\n" + indent_lines(config->overrides);
    if (!config->wifi_plan.empty())
      text +=
          fmt::format("It has the Wi-Fi settings of {} poles.\n", json["active_wifi_poles"].size());
  }
  json["changes"] = Json::array();
  if (order.active != order.newest) {
    const bool has_same_config = order.active.config == order.newest.config;
    const std::vector<std::string> changes = list_release_changes(
        order, config, has_same_config ? config : session.fetch_config(order.newest));
    json["changes"] = changes;
    text += format_changes(order, changes);
  }
  text.pop_back();
  options.print_result(json, text);
}

std::string read_package_version(const std::filesystem::path& path) {
  constexpr std::string_view kPackageName = "ridgecastd ";
  const ProgramResult fields =
      run_program({"dpkg-deb", "--show", "--showformat=${Package} ${Version}", absolute(path)});
  if (!fields.has_succeeded || !fields.output.starts_with(kPackageName)) {
    throw_invalid_input("{} is not the Debian package ridgecastd: {}", path.string(),
                        fields.output);
  }
  return fields.output.substr(kPackageName.size());
}

void refuse_downgrade(const std::string& version, const std::vector<FleetPole>& poles) {
  std::set<std::string> checked_versions{""};
  for (const FleetPole& pole : poles) {
    if (checked_versions.insert(pole.version).second &&
        run_program({"dpkg", "--compare-versions", "--", version, "lt", pole.version})
            .has_succeeded) {
      throw_invalid_input(
          "package version {} is older than version {} on {}; to go back, add "
          "--allow-downgrade",
          version, pole.version, pole.label);
    }
  }
}

void require_wifi_of_all_poles(const FleetSendOptions& options, const ReleaseConfig& config,
                               const std::vector<FleetPole>& poles) {
  const std::vector<std::string> labels = config.list_wifi_poles();
  for (const FleetPole& pole : poles) {
    if (pole.state != "silent" && std::ranges::count(labels, pole.label) == 0) {
      throw_invalid_input("--wifi: {} has no {} for {}, which would keep its installed channels",
                          options.wifi_directory.string(), kRadioSettingsFile, pole.label);
    }
  }
}

/// After a partition, a pole may run a higher number than the winning order has.
std::uint32_t choose_release_number(const FleetSession& session) {
  std::uint32_t highest_number = session.get_order().newest.number;
  for (const FleetPole& pole : session.get_poles())
    highest_number = std::max(highest_number, pole.running_release.value_or(0));
  return highest_number + 1;
}

void require_reachable_pole(const FleetSession& session) {
  if (session.count_poles("silent") == session.get_poles().size())
    throw Failure(ErrorCode::no_route, "this node reaches no pole");
}

void send_release(const FleetSendOptions& options) {
  const bool has_package = !options.package_path.empty();
  const bool has_overrides = !options.config_path.empty();
  const bool has_wifi_plan = !options.wifi_directory.empty();
  const bool replaces_wifi = has_wifi_plan || options.has_installed_wifi;
  if (!has_package && !has_overrides && !replaces_wifi)
    throw_invalid_input("give --package, --config or both, or --wifi");
  const Identity site = load_site_key(options.key_path);
  ReleaseConfig config{
      has_overrides ? read_overrides(options.config_path) : "",
      has_wifi_plan ? read_wifi_plan(options.wifi_directory, *site.certificate) : ""};
  const std::string package =
      has_package ? read_small_file(options.package_path, fleet::kMaxFileSize) : "";
  const std::string version = has_package ? read_package_version(options.package_path) : "";

  FleetSession session(options.socket_path);
  require_reachable_pole(session);
  if (has_package && !options.is_downgrade_allowed) refuse_downgrade(version, session.get_poles());
  if (has_wifi_plan) require_wifi_of_all_poles(options, config, session.get_poles());
  fleet::Order order = session.get_order();
  const std::optional<ReleaseConfig> active_config = session.fetch_config(order.active);
  if (!active_config && has_overrides != replaces_wifi) {
    throw Failure(ErrorCode::not_found,
                  "this node could not fetch the active configuration, to keep a part of it; give "
                  "both --config and one of --wifi and --installed-wifi");
  }
  if (active_config && !has_overrides) config.overrides = active_config->overrides;
  if (active_config && !replaces_wifi) config.wifi_plan = active_config->wifi_plan;
  const bool is_config_known = active_config || has_overrides;
  const std::string config_text = config.join_parts();

  const fleet::Release discarded = order.newest;
  order.trial_poles.clear();
  order.resolves_conflict = options.resolves_conflict;
  order.newest = {
      choose_release_number(session),
      has_package ? fleet::compute_file_id(to_bytes(package)) : order.active.package,
      is_config_known ? fleet::compute_file_id(to_bytes(config_text)) : order.active.config};
  const std::vector<std::string> changes =
      list_release_changes(order, active_config, config, version);
  session.submit_order(order, site);
  session.require_same_release();
  if (!options.is_json) {
    if (discarded != order.active)
      fmt::print("Discarding the staged release {}.\n", discarded.number);
    fmt::print("{}\n", format_changes(order, changes));
    std::fflush(stdout);
  }
  session.submit_file(to_bytes(config_text), site);
  session.submit_file(to_bytes(package), site);
  session.wait_for_poles(fmt::format("Staging release {}", order.newest.number),
                         std::not_fn(&FleetPole::is_busy));
  const bool is_staged = session.count_poles("refused") == 0 && session.count_poles("staged") > 0 &&
                         std::ranges::none_of(session.get_poles(), &FleetPole::is_busy);
  print_fleet_outcome(options, session, "staged",
                      is_staged ? "Run 'ridgecast fleet switch' to start the release."
                                : "Staging failed. Every pole still runs its previous release.",
                      is_staged, {{"changes", changes}});
}

/// Returns a pole and its best neighbours, which can reach each other in a new link protocol.
std::vector<NodeId> choose_trial_poles(const std::vector<FleetPole>& poles) {
  std::map<NodeId, const FleetPole*> candidates;
  for (const FleetPole& pole : poles) {
    if (pole.state == "staged" || pole.state == "trial_passed" || pole.state == "rolled_back")
      candidates[pole.id] = &pole;
  }
  // The largest group wins, then the one with the fewest viewers, then the one with the most links,
  // whose traffic has other paths.
  std::vector<NodeId> best_group;
  std::tuple<std::size_t, std::int64_t, std::size_t> best_score;
  for (const auto& [id, center] : candidates) {
    std::vector<NodeId> group{id};
    for (const NodeId neighbor : center->neighbors) {
      if (group.size() < kDefaultTrialPoleCount && candidates.contains(neighbor) &&
          std::ranges::count(group, neighbor) == 0)
        group.push_back(neighbor);
    }
    std::int64_t viewer_count = 0;
    for (const NodeId member : group) viewer_count += candidates[member]->viewer_count;
    const std::tuple score(group.size(), -viewer_count, center->neighbors.size());
    if (score > best_score) std::tie(best_score, best_group) = std::tie(score, group);
  }
  if (best_group.empty()) throw Failure(ErrorCode::not_ready, "no pole has staged the release");
  return best_group;
}

std::vector<NodeId> find_trial_poles(const std::vector<FleetPole>& poles,
                                     const std::vector<std::string>& labels) {
  std::vector<NodeId> ids;
  for (const std::string& label : labels) {
    const auto pole = std::ranges::find(poles, label, &FleetPole::label);
    if (pole == poles.end()) throw_invalid_input("--trial-pole: no pole is called '{}'", label);
    if (pole->state == "silent" || pole->state == "refused")
      throw_invalid_input("--trial-pole: the state of {} is '{}'", label, pole->state);
    ids.push_back(pole->id);
  }
  return ids.empty() ? choose_trial_poles(poles) : ids;
}

bool has_staged_release(const FleetPole& pole) {
  return pole.download_percent == 100 && pole.state != "refused" && pole.state != "silent";
}

/// Submits `order`, and returns true if all of `poles` reach `expected_state`. A switch also covers
/// the poles that turn out to have staged the release.
bool carry_out_order(FleetSession& session, const fleet::Order& order, const Identity& site,
                     std::vector<NodeId> poles, std::string_view expected_state) {
  // Enough for three starts that each hang until the watchdog, and two rounds of reports.
  const Duration timeout = 7 * order.rejoin_timeout + 30s + 400ms * session.get_poles().size();
  const auto has_succeeded = [&](const FleetPole& pole) {
    // A trial pole stays current if no other release can open its store any more.
    return pole.state == expected_state || pole.state == "current" ||
           std::ranges::count(poles, pole.id) == 0;
  };
  session.submit_order(order, site);
  session.wait_for_poles(
      order.trial_poles.empty() ? "Switching" : "Trial",
      [&](const FleetPole& pole) {
        if (order.trial_poles.empty() && std::ranges::count(poles, pole.id) == 0) {
          if (pole.state == "waiting") return false;
          if (has_staged_release(pole)) poles.push_back(pole.id);
        }
        return has_succeeded(pole) || pole.state == "rolled_back" || pole.state == "refused";
      },
      timeout);
  return !poles.empty() && std::ranges::all_of(session.get_poles(), has_succeeded);
}

std::chrono::seconds choose_rejoin_timeout(const FleetSession& session) {
  const fleet::Order& order = session.get_order();
  const std::optional<ReleaseConfig> config = session.fetch_config(order.newest);
  // A pole that is behind may have other radio settings than the active release.
  const bool may_change_wifi =
      !config || !config->wifi_plan.empty() ||
      !session.fetch_config(order.active).value_or(*config).wifi_plan.empty();
  return may_change_wifi ? kWifiRejoinTimeout : fleet::Order().rejoin_timeout;
}

void switch_release(const FleetSwitchOptions& options) {
  const Identity site = load_site_key(options.key_path);
  FleetSession session(options.socket_path);
  if (session.get_order().sequence == 0)
    throw_invalid_input("there is no release; run 'ridgecast fleet send' first");
  require_reachable_pole(session);
  session.require_same_order();
  if (!options.is_forced) session.wait_for_poles("Staging", std::not_fn(&FleetPole::is_busy));
  if (!options.is_forced && session.count_poles("refused") > 0) {
    print_fleet_outcome(options, session, "staged",
                        "No pole was switched. To leave out those that refused, add --force.",
                        false);
  }
  if (!options.is_forced && std::ranges::any_of(session.get_poles(), &FleetPole::is_busy)) {
    print_fleet_outcome(
        options, session, "staged",
        "No pole was switched, because staging has stopped. Repeat 'ridgecast "
        "fleet send' if it was interrupted, or add --force to leave those poles out.",
        false);
  }
  // Each order makes the reports out of date, and a trial may end before all poles report again.
  std::vector<NodeId> poles;
  for (const FleetPole& pole : session.get_poles()) {
    if (has_staged_release(pole)) poles.push_back(pole.id);
  }
  fleet::Order order = session.get_order();
  order.rejoin_timeout = options.rejoin_timeout_s ? std::chrono::seconds(*options.rejoin_timeout_s)
                                                  : choose_rejoin_timeout(session);
  order.may_change_services = options.may_change_services;
  if (order.active != order.newest) {
    order.trial_poles = find_trial_poles(session.get_poles(), options.trial_labels);
    if (!carry_out_order(session, order, site, order.trial_poles, "trial_passed"))
      print_fleet_outcome(options, session, "staged", "The trial failed, so no pole was switched.",
                          false);
  }
  order.activate_newest();
  const bool has_switched = carry_out_order(session, order, site, poles, "current") &&
                            (options.is_forced || session.count_poles("refused") == 0);
  print_fleet_outcome(options, session, "current",
                      has_switched ? fmt::format("Switched to release {}.", order.active.number)
                                   : "Some poles did not switch. Run this command to try again.",
                      has_switched);
}

void add_fleet_send_command(CLI::App& parent) {
  auto [command, options] = add_command(
      parent,
      {"send",
       "Stage a package, a configuration or a Wi-Fi plan on every pole, without starting it",
       {"ridgecast fleet send --package ridgecastd_0.2.0_arm64.deb",
        "ridgecast fleet send --config fleet.toml", "ridgecast fleet send --wifi poles"}},
      send_release);
  command
      .add_option("--package", options.package_path,
                  "The Debian package ridgecastd; by default that of the active release")
      ->type_name("FILE");
  command
      .add_option("--config", options.config_path,
                  "Keys that override each pole's ridgecastd.toml; by default those of the active "
                  "release")
      ->type_name("FILE");
  CLI::Option* wifi =
      command
          .add_option(
              "--wifi", options.wifi_directory,
              "The output of 'ridgecast provision', for each pole's Wi-Fi settings; by default "
              "those of the active release")
          ->type_name("DIRECTORY");
  command
      .add_flag("--installed-wifi", options.has_installed_wifi,
                "Return to the Wi-Fi settings in each pole's /etc/ridgecast")
      ->excludes(wifi);
  command.add_flag("--allow-downgrade", options.is_downgrade_allowed,
                   "Allow a package that is older than the poles' version");
  command.add_flag("--resolve-conflict", options.resolves_conflict,
                   "Also replace the releases that were activated across a partition");
  options.add_record_options(command, "The site key");
}

void add_fleet_switch_command(CLI::App& parent) {
  auto [command, options] =
      add_command(parent,
                  {"switch",
                   "Try the staged release on a few poles, and then switch all poles together",
                   {"ridgecast fleet switch", "ridgecast fleet switch --trial-pole pole-3 pole-4"}},
                  switch_release);
  command
      .add_option("--trial-pole", options.trial_labels,
                  "The poles for the trial; by default three neighbours with few viewers")
      ->type_name("LABEL")
      ->expected(1, fleet::kMaxTrialPoleCount);
  command
      .add_option("--rejoin-timeout", options.rejoin_timeout_s,
                  "Seconds after which a pole that has not rejoined the mesh rolls back; by "
                  "default 120, or 240 with Wi-Fi settings")
      ->check(CLI::Range(8, 3600));
  command.add_flag("--allow-service-change", options.may_change_services,
                   "Accept a release that moves or stops the player, HTTPS or the access radio");
  command.add_flag("--force", options.is_forced,
                   "Go on although some poles have not staged the release");
  options.add_record_options(command, "The site key");
}

}  // namespace

void add_fleet_command(CLI::App& app) {
  CLI::App& group = add_command_group(app, {"fleet",
                                            "Upgrade or configure all poles over the mesh",
                                            {"ridgecast fleet send --config fleet.toml",
                                             "ridgecast fleet switch", "ridgecast fleet status"}});
  group.require_subcommand(1);
  add_fleet_send_command(group);
  add_fleet_switch_command(group);
  auto [command, options] =
      add_command(group,
                  {"status",
                   "Show each pole's version and progress, and the active configuration",
                   {"ridgecast fleet status"}},
                  show_fleet_status);
  add_socket_option(command, options.socket_path);
}

}  // namespace ridgecast::cli
