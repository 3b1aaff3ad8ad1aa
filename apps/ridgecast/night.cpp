#include "control/message.hpp"
#include "lineup/csv/lineup_csv.hpp"
#include "lineup/csv/time_cells.hpp"
#include "lineup_client.hpp"
#include "night/schedule.hpp"
#include "runtime/failure.hpp"
#include "runtime/wall_clock.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

struct NightSetOptions : RecordOptions {
  std::string from;
  std::string until;
  std::string time_zone;
  unsigned night_count = 1;
  double turn_minutes = night::kDefaultTurnLength / 1min;
  std::uint16_t range_m = night::Schedule{}.range_m;

  Duration get_turn_length() const { return from_seconds(60 * turn_minutes); }
};

struct NightShowOptions : CommonOptions {
  std::filesystem::path socket_path;
};

std::chrono::seconds parse_time_of_day(std::string_view option_name, const std::string& text) {
  try {
    const TimeCell cell = parse_time_cell(text);
    if (cell.date_text.empty() && !cell.utc_offset && cell.time <= 24h &&
        cell.notation != TimeNotation::day_fraction)
      return cell.time % 24h;
  } catch (const Failure&) {
    // The message below names the option.
  }
  throw_invalid_input("{} '{}' is not a time of day such as 02:30", option_name, text);
}

/// The first night is the one in progress at Unix time `now`, or else the next.
std::vector<night::Period> list_nights(const NightSetOptions& options, const date::time_zone& zone,
                                       std::chrono::seconds now) {
  const date::local_seconds local_now = zone.to_local(date::sys_seconds(now));
  const date::local_days today = date::floor<date::days>(local_now);
  const auto from =
      options.from == "now" ? local_now - today : parse_time_of_day("--from", options.from);
  const auto length = (parse_time_of_day("--until", options.until) - from + 24h) % 24h;
  if (length < options.get_turn_length()) {
    throw_invalid_input("--from {} and --until {} are less than one turn apart", options.from,
                        options.until);
  }
  const auto to_unix_time = [&](date::local_seconds time) -> Duration {
    return zone.to_sys(time, date::choose::earliest).time_since_epoch();
  };
  std::vector<night::Period> nights;
  for (auto start = today - date::days(1) + from; nights.size() < options.night_count;
       start += 24h) {
    // Each pole can join the first turn only if it was running at that turn's start.
    if (to_unix_time(start + length) > now)
      nights.push_back(
          {std::max<Duration>(to_unix_time(start), now), to_unix_time(start + length)});
  }
  return nights;
}

/// `time` is the Unix time by the schedule's clock.
std::pair<Json, std::string> describe_schedule(const night::Schedule& schedule, Duration time,
                                               const date::time_zone& zone) {
  const auto format_time = [&](Duration unix_time) {
    return date::format("%a %F %R %Z",
                        date::make_zoned(&zone, date::sys_seconds(unix_time / 1s * 1s)));
  };
  Json nights = Json::array();
  std::string text;
  for (const auto& [start, end] : schedule.nights) {
    nights.push_back({{"start", start / 1s}, {"end", end / 1s}});
    text += fmt::format("{} to {}\n", format_time(start), format_time(end));
  }
  return {Json{{"nights", nights},
               {"turn_seconds", schedule.turn_length / 1s},
               {"range_m", schedule.range_m},
               {"time", time / 1s}},
          text + fmt::format("Poles take turns of {:g} min, and keep a pole within {} m of each "
                             "phone. Their time is {}.",
                             to_seconds(schedule.turn_length) / 60, schedule.range_m,
                             format_time(time))};
}

/// Returns "" if the site has no line-up.
std::string fetch_time_zone(control::Client& client) {
  return decode_lineup(fetch_site_document(client, ShowKind::lineup).content)
      .value_or(Lineup{})
      .time_zone;
}

void set_schedule(const NightSetOptions& options) {
  if (!(options.turn_minutes >= night::kMinTurnLength / 1min &&
        options.turn_minutes <= night::kMaxTurnLength / 1min)) {
    throw_invalid_input("--turn-minutes must be from {} to {}", night::kMinTurnLength / 1min,
                        night::kMaxTurnLength / 1min);
  }
  RecordSession session(options);
  const std::string zone_name =
      options.time_zone.empty() ? fetch_time_zone(session.client) : options.time_zone;
  if (zone_name.empty())
    throw_invalid_input("--time-zone, such as Europe/London, is required without a line-up");
  const date::time_zone& zone = locate_time_zone(zone_name);
  const std::chrono::seconds now = read_wall_clock();
  const night::Schedule schedule{now, options.get_turn_length(), options.range_m,
                                 list_nights(options, zone, now)};
  for (const Buffer& record :
       sign_site_document(session, ShowKind::night, night::encode_schedule(schedule)))
    session.publish_record(record);
  const auto [json, text] = describe_schedule(schedule, now, zone);
  session.print_result(json, text);
}

void print_schedule(const NightShowOptions& options) {
  control::Client client(options.socket_path);
  client.wait_until_ready();
  const ShowDocument document = fetch_site_document(client, ShowKind::night);
  const auto schedule = night::decode_schedule(document.content);
  if (!schedule)
    throw Failure(ErrorCode::not_found,
                  "the site has no night schedule; run 'ridgecast night set'");
  const std::string zone_name = fetch_time_zone(client);
  const auto [json, text] =
      describe_schedule(*schedule, schedule->signed_at + document.age,
                        locate_time_zone(zone_name.empty() ? "UTC" : zone_name));
  options.print_result(json, text);
}

void clear_schedule(const RecordOptions& options) {
  RecordSession session(options);
  for (const Buffer& record : sign_site_document(session, ShowKind::night, {}))
    session.publish_record(record);
  session.print_result(
      Json::object(),
      "The site has no night schedule now. Sleeping poles wake at the end of their turn.");
}

}  // namespace

void add_night_command(CLI::App& app) {
  const CommandHelp set_help{
      "set",
      "Publish the hours in which poles take turns to sleep",
      {"ridgecast night set --from 02:00 --until 09:00 --nights 3 --time-zone Europe/London"}};
  CLI::App& group = add_command_group(app, {"night",
                                            "Save the batteries while nobody watches",
                                            {set_help.examples[0], "ridgecast night show"}});
  group.require_subcommand(1);
  auto [command, options] = add_command(group, set_help, set_schedule);
  command.add_option("--from", options.from, "Time of day on the 24-hour clock, or 'now'")
      ->required();
  command.add_option("--until", options.until, "Time of day at which all poles are awake again")
      ->required();
  command.add_option("--nights", options.night_count, "How many nights in a row")
      ->capture_default_str()
      ->check(CLI::Range(std::size_t{1}, night::kMaxNightCount));
  command.add_option("--time-zone", options.time_zone, "By default the line-up's")
      ->type_name("ZONE");
  command.add_option("--turn-minutes", options.turn_minutes, "The longest sleep")
      ->capture_default_str();
  command.add_option("--range", options.range_m, "Metres at which a phone still reaches a pole")
      ->capture_default_str()
      ->check(CLI::Range(1, 1000));
  options.add_record_options(command, "The site key");
  auto [show_command, show_options] =
      add_command(group, {"show", "Print the schedule", {"ridgecast night show"}}, print_schedule);
  add_socket_option(show_command, show_options.socket_path);
  auto [clear_command, clear_options] = add_command(
      group, {"clear", "Remove the schedule", {"ridgecast night clear"}}, clear_schedule);
  clear_options.add_record_options(clear_command, "The site key");
}

}  // namespace ridgecast::cli
