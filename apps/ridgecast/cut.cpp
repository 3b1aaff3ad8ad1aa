#include "control/json.hpp"
#include "media/transfer/clip_publisher.hpp"
#include "media/transfer/selection.hpp"
#include "name_lookup.hpp"
#include "publication_options.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

struct CutOptions : PublicationOptions {
  std::string source;
  media::TimeRange range;
};

PublicationStatus publish_cut(const CutOptions& options, const ndn::Name& name,
                              const media::Selection& source) {
  if (name == source.stream->name && !source.stream->segment_count) {
    throw_invalid_input("NAME {} would replace the running feed; choose another", name.to_uri());
  }
  StreamDescription description = media::describe_cut(*source.stream, source.segments);
  description.name = name;
  description.title = options.title;
  Progress progress;
  media::PublisherConnection connection(options.load_settings(progress), description);
  return media::publish_clip(connection, description, nullptr);
}

void run_cut(const CutOptions& options) {
  if (options.range.start == 0s && !options.range.last && !options.range.duration) {
    throw_invalid_input("--last, --duration or a --start above 0 is required");
  }
  const ndn::Name name = get_or_throw(ndn::Name::parse_uri(options.name));
  const ndn::Name source_name = get_or_throw(ndn::Name::parse_uri(options.source));
  control::Client client(options.socket_path);
  const media::Selection version =
      media::select_version(client, wait_for_name(client, source_name));
  media::Selection source = media::apply_range({version}, options.range).front();
  const auto [start, end] = options.range.get_interval(version.segments.get_end_time());
  const Duration requested_duration = end - start;
  // Poles could never take custody of a segment that no node has.
  if (const Inventory inventory = client.take_inventory(*source.stream); inventory.is_complete()) {
    source = trim_to_stored_segments(source, inventory);
  }
  const bool is_shortened =
      source.segments.get_start_time() > start || source.segments.get_end_time() < end;
  if (is_shortened) {
    // Whole segments can be as long as the range, and still lack one end of it.
    print_notice(fmt::format(
        "warning: the cut is {:.1f} s long, {} the {:.1f} s requested: {} has no more in that "
        "range",
        to_seconds(source.segments.duration),
        source.segments.duration < requested_duration ? "shorter than" : "but lacks a part of",
        to_seconds(requested_duration), source.stream->versioned_name.to_uri()));
  }
  if (source.is_end_unknown) {
    print_notice("warning: unreachable poles may have later segments of " + options.source);
  }
  options.print_publication(
      publish_cut(options, name, source),
      {{"requested_duration", requested_duration}, {"is_shortened", is_shortened}});
}

}  // namespace

void add_cut_command(CLI::App& app) {
  const CommandHelp help{
      "cut",
      "Publish part of a feed or clip as a replay, without re-encoding",
      {"ridgecast cut /hartwell/live/main /hartwell/replay/encore --last 20 --title Encore",
       "ridgecast cut /hartwell/live/main /hartwell/replay/solo --start 1:12:30 --duration 2m"}};
  auto [command, options] = add_command(app, help, run_cut);
  command.add_option("SOURCE", options.source, "Name of the feed or clip")->required();
  command.add_option("NAME", options.name, "Name of the replay")->required();
  add_range_options(command, options.range);
  options.add_publication_options(command);
}

}  // namespace ridgecast::cli
