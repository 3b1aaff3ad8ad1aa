#include <fmt/format.h>

#include "daemon/config_file.hpp"
#include "fleet_session.hpp"
#include "record_options.hpp"
#include "runtime/files.hpp"
#include "runtime/subprocess.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

constexpr std::size_t kDefaultTrialPoleCount = 3;

struct FleetStatusOptions : CommonOptions {
  std::filesystem::path socket_path;
};

struct FleetSendOptions : RecordOptions {
  std::filesystem::path package_path;
  std::filesystem::path config_path;
  bool is_downgrade_allowed = false;
};

struct FleetSwitchOptions : RecordOptions {
  std::vector<std::string> trial_labels;
  unsigned rejoin_timeout_s = fleet::Order().rejoin_timeout.count();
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
                         bool has_succeeded) {
  Json json = session.to_json();
  json["conclusion"] = conclusion;
  const auto is_listed = [&](const FleetPole& pole) { return pole.state != expected_state; };
  options.print_result(json, fmt::format("{}\n{}", session.format_poles(is_listed), conclusion));
  if (!has_succeeded) throw CLI::RuntimeError(kExitFailure);
}

void show_fleet_status(const FleetStatusOptions& options) {
  const FleetSession session(options.socket_path);
  options.print_result(session.to_json(), session.format_poles([](const auto&) { return true; }));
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

void send_release(const FleetSendOptions& options) {
  const bool has_package = !options.package_path.empty();
  const bool has_config = !options.config_path.empty();
  if (!has_package && !has_config) throw_invalid_input("give --package, --config or both");
  const Identity site = load_site_key(options.key_path);
  const std::string config = has_config ? read_fleet_config(options.config_path) : "";
  const std::string package =
      has_package ? read_small_file(options.package_path, fleet::kMaxFileSize) : "";
  const std::string version = has_package ? read_package_version(options.package_path) : "";

  FleetSession session(options.socket_path);
  if (session.count_poles("silent") == session.get_poles().size())
    throw Failure(ErrorCode::no_route, "this node reaches no pole");
  if (has_package && !options.is_downgrade_allowed) refuse_downgrade(version, session.get_poles());
  fleet::Order order = session.get_order();
  order.trial_poles.clear();
  order.newest = {order.newest.number + 1,
                  has_package ? fleet::compute_file_id(to_bytes(package)) : order.active.package,
                  has_config ? fleet::compute_file_id(to_bytes(config)) : order.active.config};
  session.submit_order(order, site);
  session.submit_file(to_bytes(config), site);
  session.submit_file(to_bytes(package), site);
  session.wait_for_poles(fmt::format("Staging release {}", order.newest.number),
                         std::not_fn(&FleetPole::is_busy));
  const bool is_staged = session.count_poles("refused") == 0 && session.count_poles("staged") > 0;
  print_fleet_outcome(options, session, "staged",
                      is_staged ? "Run 'ridgecast fleet switch' to start the release."
                                : "Staging failed. Every pole still runs its previous release.",
                      is_staged);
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

/// Submits `order`, and returns true if all of `poles` reach `expected_state`.
bool carry_out_order(FleetSession& session, const fleet::Order& order, const Identity& site,
                     const std::vector<NodeId>& poles, std::string_view expected_state) {
  // Enough for three starts that each hang until the watchdog, and two rounds of reports.
  const Duration timeout = 7 * order.rejoin_timeout + 30s + 400ms * session.get_poles().size();
  const auto has_succeeded = [&](const FleetPole& pole) {
    return pole.state == expected_state || std::ranges::count(poles, pole.id) == 0;
  };
  session.submit_order(order, site);
  session.wait_for_poles(
      order.trial_poles.empty() ? "Switching" : "Trial",
      [&](const FleetPole& pole) {
        return has_succeeded(pole) || pole.state == "rolled_back" || pole.state == "refused";
      },
      timeout);
  return std::ranges::all_of(session.get_poles(), has_succeeded);
}

void switch_release(const FleetSwitchOptions& options) {
  const Identity site = load_site_key(options.key_path);
  FleetSession session(options.socket_path);
  if (session.get_order().sequence == 0)
    throw_invalid_input("there is no release; run 'ridgecast fleet send' first");
  if (!options.is_forced) session.wait_for_poles("Staging", std::not_fn(&FleetPole::is_busy));
  if (!options.is_forced && session.count_poles("refused") > 0) {
    print_fleet_outcome(options, session, "staged",
                        "No pole was switched. To leave out those that refused, add --force.",
                        false);
  }
  fleet::Order order = session.get_order();
  order.rejoin_timeout = std::chrono::seconds(options.rejoin_timeout_s);
  if (order.active != order.newest) {
    order.trial_poles = find_trial_poles(session.get_poles(), options.trial_labels);
    if (!carry_out_order(session, order, site, order.trial_poles, "trial_passed"))
      print_fleet_outcome(options, session, "staged", "The trial failed, so no pole was switched.",
                          false);
  }
  order.active = order.newest;
  order.trial_poles.clear();
  std::vector<NodeId> poles;
  for (const FleetPole& pole : session.get_poles()) {
    if (pole.download_percent == 100 && pole.state != "refused") poles.push_back(pole.id);
  }
  const bool has_switched = carry_out_order(session, order, site, poles, "current");
  print_fleet_outcome(options, session, "current",
                      has_switched ? fmt::format("Switched to release {}.", order.active.number)
                                   : "Some poles did not switch. Run this command to try again.",
                      has_switched);
}

void add_fleet_send_command(CLI::App& parent) {
  auto [command, options] =
      add_command(parent,
                  {"send",
                   "Stage a package or a configuration on every pole, without starting it",
                   {"ridgecast fleet send --package ridgecastd_0.2.0_arm64.deb",
                    "ridgecast fleet send --config fleet.toml"}},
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
  command.add_flag("--allow-downgrade", options.is_downgrade_allowed,
                   "Allow a package that is older than the poles' version");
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
                  "Seconds after which a pole that has not rejoined the mesh rolls back")
      ->check(CLI::Range(8, 3600))
      ->capture_default_str();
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
  auto [command, options] = add_command(
      group, {"status", "Show each pole's version and progress", {"ridgecast fleet status"}},
      show_fleet_status);
  add_socket_option(command, options.socket_path);
}

}  // namespace ridgecast::cli
