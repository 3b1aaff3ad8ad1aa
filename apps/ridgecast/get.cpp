#include "download_options.hpp"
#include "name_lookup.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

struct GetOptions : DownloadOptions {
  media::TimeRange range;
};

void run_get(const GetOptions& options) {
  if (options.video_path.empty() && options.raw_directory.empty()) {
    throw_invalid_input("--output FILE or --raw DIRECTORY is required");
  }
  const ndn::Name name = get_or_throw(ndn::Name::parse_uri(options.name));
  control::Client client(options.socket_path);
  const StreamPtr stream = wait_for_name(client, name, options.spare_pole_count);
  const media::TimeRange& range = options.range;
  // Segment numbers and times from the start refer to one version.
  const bool is_one_version = stream->name != name || !options.raw_directory.empty() ||
                              (!range.last && (range.start > 0s || range.duration));
  save_selections(
      is_one_version ? media::NameSelection{{media::select_range(client, stream, range)}}
                     : media::select_across_versions(client, name, range, options.spare_pole_count),
      options);
}

}  // namespace

void add_get_command(CLI::App& app) {
  const CommandHelp help{"get",
                         "Save a clip, or part of a feed, as a video file",
                         {"ridgecast get /hartwell/replay/goal -o saved.mp4",
                          "ridgecast get /hartwell/live/main --last 45m -o headliner.mp4",
                          "ridgecast get /hartwell/replay/goal --raw layers --layers 2"}};
  auto [command, options] = add_command(app, help, run_get);
  options.add_download_options(command);
  command
      .add_option("--raw", options.raw_directory, "New directory for layer payloads and digests")
      ->type_name("DIRECTORY");
  add_range_options(command, options.range);
}

}  // namespace ridgecast::cli
