#include <fmt/format.h>

#include <thread>

#include "control/message.hpp"
#include "directory/records.hpp"
#include "progress.hpp"
#include "provision/pole_directory.hpp"
#include "record_options.hpp"
#include "runtime/system_random.hpp"
#include "runtime/wall_clock.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

struct SafetyAnnounceOptions : RecordOptions {
  std::string text;
  std::vector<std::string> label_patterns;
  std::string center_label;
  std::optional<std::pair<std::int32_t, std::int32_t>> center;
  std::optional<std::uint32_t> radius;
  std::filesystem::path poles_directory = "poles";
};

struct SafetyClearOptions : RecordOptions {
  std::vector<std::string> ids;
  bool should_clear_all = false;
};

struct SafetyListOptions : CommonOptions {
  std::filesystem::path socket_path;
};

/// Returns the announcements of all areas, each as JSON with its "area".
Json fetch_announcements(control::Client& client) {
  return client.call_method("list_announcements", Json::object(), {}).header.at("result");
}

std::vector<SiteTime> list_issue_times(control::Client& client) {
  std::vector<SiteTime> times;
  for (const Json& announcement : fetch_announcements(client))
    times.emplace_back(announcement.at("issued_at").get<std::int64_t>());
  return times;
}

AnnouncementArea resolve_area(const SafetyAnnounceOptions& options, const Identity& site) {
  AnnouncementArea area{options.label_patterns};
  if (!options.radius) return area;
  if (options.center) {
    area.circle = {options.center->first, options.center->second, *options.radius};
    return area;
  }
  if (options.center_label.empty()) throw_invalid_input("--radius needs --around or --center");
  const auto position =
      provision::read_provisioned_position(options.poles_directory / options.center_label, site);
  if (!position) {
    throw_invalid_input(
        "--around: {} has no position of a pole '{}'; check --poles, or use --center",
        options.poles_directory.string(), options.center_label);
  }
  area.circle = {static_cast<std::int32_t>(std::lround(position->x)),
                 static_cast<std::int32_t>(std::lround(position->y)), *options.radius};
  return area;
}

/// Collects reports until one comes from `area`, or until no reachable pole is left.
bool has_reachable_pole(control::Client& client, const AnnouncementArea& area) {
  for (Progress progress;; std::this_thread::sleep_for(200ms)) {
    bool is_complete = true;
    const Json fleet = client.call_method("get_fleet", Json::object(), {}).header.at("result");
    for (const Json& pole : fleet.at("poles")) {
      if (pole.at("is_silent")) continue;
      const Json& report = pole.at("report");
      is_complete &= !report.is_null();
      if (report.is_null()) continue;
      std::optional<SitePosition> position;
      if (const Json& json = report.at("position"); !json.is_null())
        position = {json.at("x"), json.at("y")};
      if (area.contains_pole(pole.at("label"), position)) return true;
    }
    if (is_complete) return false;
    progress.show_text("Sent. Checking that the area has a pole");
  }
}

void send_announcement(const SafetyAnnounceOptions& options) {
  RecordSession session(options);
  const Announcement announcement{
      static_cast<AnnouncementId>(SystemRandom().draw_bits()),
      choose_issue_time(read_wall_clock(), list_issue_times(session.client)), options.text,
      resolve_area(options, session.signer)};
  // It is sent before the checks, which can take a minute on a large site.
  session.publish_record(sign_announcement(announcement, session.signer));
  const std::string id = format_id(announcement.id);
  if (!announcement.area.is_whole_site() &&
      !has_reachable_pole(session.client, announcement.area)) {
    throw Failure(ErrorCode::not_found,
                  fmt::format("no reachable pole is in the area ({0}), so no page shows "
                              "announcement {1}; it stays until 'ridgecast safety clear {1}'",
                              announcement.area.format_text(), id));
  }
  session.print_result(announcement,
                       fmt::format("Announced to {}. To end it, run 'ridgecast safety clear {}'.",
                                   announcement.area.format_text(), id));
}

void clear_announcements(const SafetyClearOptions& options) {
  if (options.ids.empty() && !options.should_clear_all) throw_invalid_input("give an ID or --all");
  RecordSession session(options);
  std::vector<std::string> known_ids;
  for (const Json& announcement : fetch_announcements(session.client))
    known_ids.push_back(announcement.at("id"));
  for (const std::string& id : options.ids) {
    if (std::ranges::count(known_ids, id) == 0)
      throw_invalid_input("no announcement in force has ID '{}'; see 'ridgecast safety list'", id);
  }
  const std::vector<std::string>& ids = options.should_clear_all ? known_ids : options.ids;
  for (const std::string& id : ids) {
    session.publish_record(
        sign_clearance({static_cast<AnnouncementId>(std::stoul(id, nullptr, 16))}, session.signer));
  }
  session.print_result({{"cleared", ids}}, ids.empty()
                                               ? "No announcement is in force."
                                               : fmt::format("Cleared {}.", fmt::join(ids, ", ")));
}

void print_announcements(const SafetyListOptions& options) {
  control::Client client(options.socket_path);
  client.wait_until_ready();
  const Json announcements = fetch_announcements(client);
  TableRows rows{{"ID", "ISSUED", "AREA", "TEXT"}};
  for (const Json& item : announcements)
    rows.push_back(
        {item.at("id"), format_time(item.at("issued_at")), item.at("area"), item.at("text")});
  options.print_result({{"announcements", announcements}},
                       announcements.empty() ? "No announcement is in force." : format_table(rows));
}

void add_safety_announce_command(CLI::App& parent) {
  auto [command, options] = add_command(
      parent,
      {"announce",
       "Show a short text on every open page, of the whole site or of an area",
       {"ridgecast safety announce 'Lightning: leave the open fields now.'",
        "ridgecast safety announce 'Keep the track clear.' --pole 'Camping South *'",
        "ridgecast safety announce 'Please step back.' --around main-stage-1 --radius 150"}},
      send_announcement);
  command
      .add_option("TEXT", options.text,
                  fmt::format("Plain text of up to {} bytes", kMaxAnnouncementTextSize))
      ->required();
  command
      .add_option("--pole", options.label_patterns,
                  "Add the poles with this label to the area; * and ? are wildcards")
      ->type_name("PATTERN")
      ->allow_extra_args(false);
  CLI::Option* radius =
      command.add_option("--radius", options.radius, "Add the poles within this many metres")
          ->check(CLI::Range(1, 100'000));
  CLI::Option* around = command.add_option("--around", options.center_label, "The circle's centre")
                            ->type_name("LABEL")
                            ->needs(radius);
  command.add_option("--center", options.center, "The centre in metres east and north")
      ->type_name("X Y")
      ->needs(radius)
      ->excludes(around);
  command
      .add_option("--poles", options.poles_directory,
                  "The output of 'ridgecast provision', which has the position for --around")
      ->type_name("DIRECTORY")
      ->default_str(options.poles_directory);
  options.add_record_options(command, "The site key");
}

void add_safety_clear_command(CLI::App& parent) {
  auto [command, options] =
      add_command(parent,
                  {"clear",
                   "Remove announcements from all pages",
                   {"ridgecast safety clear 5f3a09c1", "ridgecast safety clear --all"}},
                  clear_announcements);
  CLI::Option* ids = command.add_option("ID", options.ids, "As 'ridgecast safety list' shows it");
  command.add_flag("--all", options.should_clear_all, "Clear every announcement")->excludes(ids);
  options.add_record_options(command, "The site key");
}

}  // namespace

void add_safety_command(CLI::App& app) {
  CLI::App& group =
      add_command_group(app, {"safety",
                              "Warn the crowd with a text over the video",
                              {"ridgecast safety announce 'Lightning: leave the open fields now.'",
                               "ridgecast safety list", "ridgecast safety clear --all"}});
  group.require_subcommand(1);
  add_safety_announce_command(group);
  add_safety_clear_command(group);
  auto [command, options] =
      add_command(group, {"list", "List the announcements in force", {"ridgecast safety list"}},
                  print_announcements);
  add_socket_option(command, options.socket_path);
}

}  // namespace ridgecast::cli
