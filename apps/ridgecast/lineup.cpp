#include <fmt/format.h>
#include <iconv.h>

#include "base/utf8.hpp"
#include "content/naming.hpp"
#include "directory/records.hpp"
#include "lineup/csv/lineup_csv.hpp"
#include "lineup_client.hpp"
#include "progress.hpp"
#include "record_options.hpp"
#include "runtime/files.hpp"
#include "runtime/wall_clock.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

struct LineupImportOptions : RecordOptions {
  std::filesystem::path csv_path;
  std::optional<std::string> festival;
  std::optional<std::string> time_zone;
  std::optional<std::filesystem::path> logo_path;
  std::string date_order;
  std::string encoding;
  bool is_dry_run = false;
};

struct LineupShowOptions : CommonOptions {
  std::filesystem::path socket_path;
};

std::string convert_to_utf8(std::string text, const std::string& encoding) {
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1)
    throw_invalid_input("--encoding '{}' is unknown; see 'iconv --list'", encoding);
  std::string converted(4 * text.size(), '\0');
  char* input = text.data();
  char* output = converted.data();
  std::size_t input_size = text.size();
  std::size_t free_size = converted.size();
  iconv(converter, &input, &input_size, &output, &free_size);
  iconv_close(converter);
  if (input_size > 0) throw_invalid_input("byte {} is not {}", text.size() - input_size, encoding);
  converted.resize(converted.size() - free_size);
  return converted;
}

std::vector<LineupStage> read_stages(const LineupImportOptions& options,
                                     const date::time_zone& zone) {
  DateContext dates{
      .today = date::floor<date::days>(zone.to_local(date::sys_seconds(read_wall_clock())))};
  if (!options.date_order.empty())
    dates.order = options.date_order == "dmy" ? DateOrder::dmy : DateOrder::mdy;
  std::string text = read_small_file(options.csv_path);
  try {
    if (!options.encoding.empty()) text = convert_to_utf8(text, options.encoding);
    if (text.find('\0') != std::string::npos)
      throw_invalid_input(
          "the file is not UTF-8 text; save it as 'CSV UTF-8', or pass --encoding utf-16");
    ParsedLineup parsed = parse_lineup_csv(text, zone, dates);
    print_warnings(parsed.warnings);
    return std::move(parsed.stages);
  } catch (const Failure& failure) {
    throw_invalid_input("{}: {}", options.csv_path.string(), failure.what());
  }
}

std::string read_logo(const std::filesystem::path& path) {
  if (path.empty()) return {};
  std::string logo = read_small_file(path, 64 << 20);
  if (get_logo_type(to_bytes(logo)).empty())
    throw_invalid_input("--logo {} is not a PNG, JPEG, WebP or SVG file", path.string());
  if (logo.size() > kMaxLogoSize) {
    throw_invalid_input(
        "--logo {} has {} bytes; every phone downloads it, so the limit is {}. To shrink it, run "
        "'ffmpeg -i FILE -vf scale=-1:72 logo.webp'",
        path.string(), logo.size(), kMaxLogoSize);
  }
  if (logo.size() > kMaxFirstLoadLogoSize) {
    fmt::print(stderr,
               "--logo {} has over {} bytes, so a phone shows it only after its first video\n",
               path.string(), kMaxFirstLoadLogoSize);
  }
  return logo;
}

/// Returns the JSON and the table of `lineup`.
std::pair<Json, std::string> describe_lineup(const Lineup& lineup,
                                             std::span<const StreamPtr> feeds) {
  const date::time_zone& zone = locate_time_zone(lineup.time_zone);
  Json sets = Json::array();
  TableRows rows{{"STAGE", "FEED", "START", "END", "ACT"}};
  for (const LineupStage& stage : lineup.stages) {
    const std::optional<ndn::Name> feed = find_stage_feed(stage, feeds);
    for (const LineupSet& set : stage.sets) {
      sets.push_back({{"stage", stage.title},
                      {"feed", feed},
                      {"act", set.act},
                      {"start", set.start},
                      {"end", set.end}});
      rows.push_back({stage.title, feed ? feed->to_uri() : "-",
                      format_local_time(set.start, zone, "%a %F %R"),
                      format_local_time(set.end, zone, "%R"), set.act});
    }
  }
  return {Json{{"festival", lineup.festival}, {"time_zone", lineup.time_zone}, {"sets", sets}},
          fmt::format("{}\n{} sets on {} stages, in the time of {}.", format_table(rows),
                      sets.size(), lineup.stages.size(), lineup.time_zone)};
}

/// Applies `options` to the line-up in force.
Lineup read_lineup(const LineupImportOptions& options, Lineup lineup) {
  lineup.festival = options.festival.value_or(lineup.festival);
  if (lineup.festival.size() > kMaxTitleSize || !is_valid_utf8(lineup.festival))
    throw_invalid_input("--festival must be UTF-8 of up to {} bytes", kMaxTitleSize);
  if (!options.time_zone && lineup.time_zone.empty())
    throw_invalid_input("--time-zone is required, such as Europe/London");
  const date::time_zone& zone = locate_time_zone(options.time_zone.value_or(lineup.time_zone));
  lineup.time_zone = zone.name();
  lineup.stages = read_stages(options, zone);
  return lineup;
}

void import_lineup(const LineupImportOptions& options) {
  const std::string logo = read_logo(options.logo_path.value_or(""));
  if (options.is_dry_run) {
    const auto [json, text] = describe_lineup(read_lineup(options, {}), {});
    return options.print_result(json, text);
  }
  RecordSession session(options);
  const Lineup lineup = read_lineup(
      options, decode_lineup(fetch_site_document(session.client, ShowKind::lineup).content)
                   .value_or(Lineup{}));
  std::vector<Buffer> records =
      sign_site_document(session, ShowKind::lineup, get_or_throw(encode_lineup(lineup)));
  if (options.logo_path) {
    std::ranges::copy(sign_site_document(session, ShowKind::logo, to_bytes(logo)),
                      std::back_inserter(records));
  }
  for (const Buffer& record : records) session.publish_record(record);
  const auto [json, text] = describe_lineup(lineup, fetch_feeds(session.client));
  session.print_result(json, text);
}

void print_lineup(const LineupShowOptions& options) {
  control::Client client(options.socket_path);
  const Lineup lineup = fetch_lineup(client);
  const auto [json, text] = describe_lineup(lineup, fetch_feeds(client));
  options.print_result(json, text);
}

void clear_lineup(const RecordOptions& options) {
  RecordSession session(options);
  for (const ShowKind kind : {ShowKind::lineup, ShowKind::logo}) {
    for (const Buffer& record : sign_site_document(session, kind, {}))
      session.publish_record(record);
  }
  session.print_result(Json::object(), "The site has no line-up now.");
}

void add_lineup_import_command(CLI::App& parent, const CommandHelp& help) {
  auto [command, options] = add_command(parent, help, import_lineup);
  command.add_option("CSV", options.csv_path, "With the columns stage, act, date, start and end")
      ->required();
  command
      .add_option("--time-zone", options.time_zone,
                  "That of the file's times; later imports keep it")
      ->type_name("ZONE");
  command.add_option("--festival", options.festival, "The name on the page; later imports keep it")
      ->type_name("NAME");
  command
      .add_option("--logo", options.logo_path,
                  "PNG, JPEG, WebP or SVG of up to 8 kB; later imports keep it, and '' removes it")
      ->type_name("FILE");
  command.add_option("--date-order", options.date_order, "For dates such as 3/7/2027")
      ->check(CLI::IsMember({"dmy", "mdy"}));
  command.add_option("--encoding", options.encoding,
                     "If the file is not UTF-8, such as windows-1252");
  command.add_flag("--dry-run", options.is_dry_run,
                   "Only print the sets; needs no daemon and no key");
  options.add_record_options(command, "The site key");
}

}  // namespace

void add_lineup_command(CLI::App& app) {
  const CommandHelp import_help{
      "import",
      "Publish a line-up, or replace it with a corrected one",
      {"ridgecast lineup import sets.csv --time-zone Europe/London --festival 'Hartwell Ridge'",
       "ridgecast lineup import sets.csv"}};
  CLI::App& group = add_command_group(app, {"lineup",
                                            "Show the stages' acts and times on the page",
                                            {import_help.examples[0], "ridgecast lineup show"}});
  group.require_subcommand(1);
  add_lineup_import_command(group, import_help);
  auto [show_command, show_options] =
      add_command(group, {"show", "List the sets and each stage's feed", {"ridgecast lineup show"}},
                  print_lineup);
  add_socket_option(show_command, show_options.socket_path);
  auto [clear_command, clear_options] = add_command(
      group, {"clear", "Remove the line-up, the name and the logo", {"ridgecast lineup clear"}},
      clear_lineup);
  clear_options.add_record_options(clear_command, "The site key");
}

}  // namespace ridgecast::cli
