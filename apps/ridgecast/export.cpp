#include "name_lookup.hpp"
#include "set_export.hpp"
#include "site_archive.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

struct ExportOptions : DownloadOptions {
  bool is_whole_site = false;
  bool is_by_set = false;
  bool should_follow = false;
  Duration follow_interval = 10min;
};

void run_export(const ExportOptions& options) {
  if (options.is_by_set) return export_sets(options);
  if (options.should_follow) {
    if (options.follow_interval < 1s) throw_invalid_input("--interval must be at least 1s");
    return follow_site(options, options.follow_interval);
  }
  if (options.is_whole_site) return archive_site(options);
  if (options.name.empty()) throw_invalid_input("NAME or --all is required");
  const ndn::Name name = get_or_throw(ndn::Name::parse_uri(options.name));
  control::Client client(options.socket_path);
  try {
    wait_for_name(client, name, options.spare_pole_count);
  } catch (const Failure& failure) {
    // A feed's earlier versions can outlive its latest.
    if (failure.get_code() != ErrorCode::withdrawn) throw;
  }
  save_selections(media::select_across_versions(client, name, {}, options.spare_pole_count),
                  options);
}

}  // namespace

void add_export_command(CLI::App& app) {
  const CommandHelp help{
      "export",
      "Save a whole feed, across camera restarts, or archive the site",
      {"ridgecast export /hartwell/live/main -o main-stage.mkv",
       "ridgecast export --all -o archive", "ridgecast export --all /hartwell/replay -o replays"}};
  auto [command, options] = add_command(app, help, run_export);
  options.add_download_options(command);
  command.get_option("--output")->required();
  command.get_option("NAME")->required(false);
  CLI::Option* all_flag =
      command.add_flag("--all", options.is_whole_site,
                       "Save all video, or that under the prefix NAME, in the directory --output");
  CLI::Option* follow_flag =
      command
          .add_flag("--follow", options.should_follow, "Keep adding new video until interrupted")
          ->needs(all_flag);
  add_duration_option(command, "--interval", options.follow_interval,
                      "Time from the start of one pass to the next (default: 10m)")
      ->needs(follow_flag);
  command
      .add_flag("--sets", options.is_by_set,
                "Save each past set of the line-up, or of the feed NAME, in the directory --output")
      ->excludes("--all");
}

}  // namespace ridgecast::cli
