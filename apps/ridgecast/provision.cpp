#include "provision/provision.hpp"

#include <fmt/format.h>

#include "control/json.hpp"
#include "crowd_planning.hpp"
#include "key_options.hpp"
#include "progress.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

using provision::DirectoryChange;

struct ProvisionOptions : KeyDirectoryOptions, provision::SiteRequest {
  planner::PlannerOptions planner;
};

Json describe_provisioned_site(const provision::ProvisionedSite& site) {
  Json poles = Json::array();
  for (const provision::ProvisionedPole& pole : site.poles) {
    poles.push_back({{"label", pole.label},
                     {"id", pole.id},
                     {"position", {pole.position.x, pole.position.y}},
                     {"directory", pole.directory},
                     {"is_new", pole.change == DirectoryChange::created},
                     {"is_updated", pole.change == DirectoryChange::updated}});
    if (site.wifi) {
      poles.back()["access_channel"] =
          site.wifi->access_points_by_label.at(pole.label).channel.number;
    }
  }
  Json result{{"poles", poles},
              {"operator_token_path", site.operator_token_path},
              {"authority_path", site.authority_path},
              {"warnings", site.warnings}};
  if (const auto& wifi = site.wifi) {
    result["wifi"] = {{"ssid", wifi->settings.ssid},
                      {"player_url", wifi->player_url},
                      {"backbone_channel", wifi->channels.backbone_channels[0].number},
                      {"backbone_channel_count", wifi->channels.backbone_channels.size()},
                      {"backbone_power_dbm", wifi->backbone.power.transmit_dbm},
                      {"peering_threshold_dbm", wifi->backbone.power.peering_threshold_dbm},
                      {"backbone_range_m", wifi->backbone.range_m},
                      {"backbone_width_mhz", wifi->settings.backbone_width_mhz},
                      {"access_width_mhz", wifi->settings.access_width_mhz},
                      {"sharing_pole_count", wifi->channels.count_sharing_poles()},
                      {"scenario_path", site.scenario_path}};
  }
  return result;
}

std::string format_channels(const std::vector<provision::LegalChannel>& channels, int mbps) {
  using enum provision::RadarCheck;
  std::string text;
  for (const provision::LegalChannel& channel : channels) {
    const provision::RadarCheck check = channel.radar_check;
    text += fmt::format("{}{} ", channel.number,
                        check == none       ? ""
                        : check == standard ? "*"
                                            : "**");
  }
  return fmt::format("{}({} MHz, {} Mbit/s)", text, channels[0].width_mhz, mbps);
}

std::string format_access_channels(const provision::ChannelPlan& plan) {
  std::map<int, std::vector<provision::LegalChannel>, std::greater<>> channels_by_width;
  for (const provision::LegalChannel& channel : plan.list_active_access_channels())
    channels_by_width[channel.width_mhz].push_back(channel);
  std::vector<std::string> parts;
  parts.reserve(channels_by_width.size());
  for (const auto& [width_mhz, channels] : channels_by_width)
    parts.push_back(format_channels(channels, get_access_mbps(channels[0])));
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string format_wifi_plan(const provision::WifiPlan& plan,
                             const std::filesystem::path& scenario_path) {
  const provision::ChannelPlan& channels = plan.channels;
  return format_table(
      {{"network", plan.settings.ssid + (plan.settings.password.empty() ? " (open)" : " (WPA2)")},
       {"player", plan.player_url},
       {"backbone channel",
        format_channels(channels.backbone_channels, channels.get_backbone_mbps())},
       {"access channels", format_access_channels(channels)},
       {"", "* listens for radar for 1 minute at each start, ** for 10 minutes"},
       {"backbone power",
        fmt::format("{} dBm; peers down to {} dBm, about {:.0f} m; interferes to about {:.0f} m",
                    plan.backbone.power.transmit_dbm, plan.backbone.power.peering_threshold_dbm,
                    plan.backbone.range_m, plan.backbone.interference_range_m)},
       {"shared airtime",
        fmt::format("{} poles are within {} m of one on the same access channel; with a line of "
                    "sight they interfere to about {:.0f} m",
                    channels.count_sharing_poles(), provision::kInterferenceRangeMetres,
                    plan.get_access_interference_range())},
       {"scenario", scenario_path.string()},
       {"on each pole", "systemctl enable --now /etc/ridgecast/*.service ridgecastd"}});
}

/// Returns the numbers of the 20 MHz channels of both bands.
std::vector<int> list_channel_numbers() {
  std::vector<int> numbers;
  for (const auto& [first, last, step] : {std::tuple(1, 14, 1), std::tuple(36, 64, 4),
                                          std::tuple(100, 144, 4), std::tuple(149, 165, 4)}) {
    for (int number = first; number <= last; number += step) numbers.push_back(number);
  }
  return numbers;
}

void add_wifi_options(CLI::App& command, provision::SiteRequest& request) {
  provision::WifiSettings& wifi = request.wifi;
  const auto add_option = [&](const char* name, auto& value, const char* type_name,
                              const char* description) {
    return command.add_option(name, value, description)
        ->type_name(type_name)
        ->group("Wi-Fi (later runs remember these)");
  };
  // An empty or zero value of these options undoes the choice of an earlier run.
  const auto record_member = [&request](const char* member) {
    return [&request, member](const std::string&) { request.given_wifi_members.insert(member); };
  };
  add_option("--country", wifi.country, "CC",
             "Also configure Wi-Fi, on channels that are legal outdoors there");
  add_option("--ssid", wifi.ssid, "NAME", "The network's name (default: Ridgecast)");
  add_option("--wifi-password", wifi.password, "TEXT",
             "A WPA2 password of 8 to 63 characters (default: an open network)")
      ->each(record_member("password"));
  add_option("--host-name", wifi.host_name, "NAME",
             "The player's name (default: the certificate's, or ridgecast.internal)")
      ->each(record_member("host_name"));
  CLI::Option* certificate = add_option("--certificate", wifi.certificate_path, "FILE",
                                        "A PEM chain that phones trust, for HTTPS")
                                 ->each(record_member("certificate_path"));
  add_option("--certificate-key", wifi.certificate_key_path, "FILE", "Its private key")
      ->needs(certificate);
  add_option("--backbone-radio", wifi.backbone_radio, "NAME",
             "A radio or its interface (default: phy0)");
  add_option("--second-backbone-radio", wifi.second_backbone_radio, "NAME",
             "A third radio, for a second backbone channel")
      ->each(record_member("second_backbone_radio"));
  add_option("--access-radio", wifi.access_radio, "NAME",
             "A radio or its interface (default: phy1)");
  add_option("--backbone-width", wifi.backbone_width_mhz, "MHZ", "Default: the widest that fits")
      ->check(CLI::IsMember({20, 40, 80}));
  add_option("--access-width", wifi.access_width_mhz, "MHZ", "Default: 40 if it fits, or else 20")
      ->check(CLI::IsMember({20, 40, 80}));
  add_option("--antenna-gain", wifi.antenna_gain_dbi, "DBI", "Of the poles' antennas (default: 3)")
      ->check(CLI::Range(1, 20));
  add_option("--max-stations", wifi.max_station_count, "COUNT",
             "The size of the access radio's station table (default: 512)")
      ->check(CLI::Range(1, 2007));
  add_option("--obstacle-loss", wifi.obstacle_loss_db, "DB",
             "What a backbone link loses on top of free space (default: 0)")
      ->check(CLI::Range(0, 40))
      ->each(record_member("obstacle_loss_db"));
  add_option("--exclude-channels", wifi.excluded_channels, "N,...", "20 MHz channels to leave free")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(list_channel_numbers()).description(""));
  command
      .add_flag("--weather-radar-channels", wifi.allows_weather_channels,
                "Let access radios use channels whose 10-minute radar check runs as eleven of 60 s")
      ->each(record_member("allows_weather_channels"));
  command
      .add_option("--regulatory-database", request.regulatory_database_path,
                  "wireless-regdb's database")
      ->type_name("FILE")
      ->default_str(request.regulatory_database_path);
}

void provision_poles(const ProvisionOptions& options) {
  std::optional<planner::PlannerResult> planning;
  const provision::ProvisionedSite site = [&] {
    provision::SiteRequest request = options;
    if (!request.crowd_path.empty()) {
      request.choose_channels = [&](const auto& plan, const auto& inputs) {
        planning = run_planner({plan, inputs}, options.planner);
        return planning->trials[planning->chosen_index].design.plan.channels;
      };
    }
    Progress progress;
    return provision::provision_site(
        request, options.load_site_identity(), options.key_directory,
        std::bind_front(&Progress::show_fraction, &progress, "Provisioning poles"));
  }();
  print_warnings(site.warnings);
  const auto count_poles = [&](DirectoryChange change) {
    return std::ranges::count(site.poles, change, &provision::ProvisionedPole::change);
  };
  std::string text = fmt::format(
      "Created {} pole directories in {}, updated {} and left {} unchanged.\n"
      "Copy each new or updated directory's files to /etc/ridgecast on its pole.\n"
      "For the operator's map, import {} into your browser. The token is in {}.",
      count_poles(DirectoryChange::created), options.output_directory.string(),
      count_poles(DirectoryChange::updated), count_poles(DirectoryChange::unchanged),
      site.authority_path.string(), site.operator_token_path.string());
  if (site.wifi) text += "\n\n" + format_wifi_plan(*site.wifi, site.scenario_path);
  Json json = describe_provisioned_site(site);
  if (planning) {
    save_suggested_survey(*planning, options.output_directory);
    json["planning"] = describe_planning(*planning, options.output_directory);
    text += "\n\n" + format_planning(*planning, options.output_directory);
  }
  options.print_result(json, text);
}

}  // namespace

void add_provision_command(CLI::App& app) {
  auto [command, options] = add_command(
      app,
      {"provision",
       "Create a key and a configuration for each pole in a survey",
       {"ridgecast provision poles.csv --output poles --country GB --ssid 'Hartwell Ridge'",
        "ridgecast provision poles.csv --output poles --country GB --crowd saturday.toml",
        "ridgecast provision poles.csv --output poles --template single-radio.toml"}},
      provision_poles);
  command.add_option("CSV", options.survey_path, "Pole positions: CSV, GPX, KML or KMZ")
      ->required();
  command
      .add_option("-o,--output", options.output_directory,
                  "Gets one directory for each pole; existing ones keep their keys")
      ->type_name("DIRECTORY")
      ->required();
  command
      .add_option("--template", options.template_path,
                  "The ridgecastd.toml of every pole, existing ones too")
      ->type_name("FILE");
  options.add_directory_option(command);
  add_wifi_options(command, options);
  add_crowd_options(command, options.crowd_path, options.planner);
}

}  // namespace ridgecast::cli
