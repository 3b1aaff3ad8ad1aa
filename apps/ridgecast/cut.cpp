#include "control/json.hpp"
#include "media/transfer/clip_publisher.hpp"
#include "media/transfer/selection.hpp"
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

Duration get_requested_duration(const media::TimeRange& range,
                                const media::SegmentRange& selected) {
  if (range.last) return std::min(*range.last, range.duration.value_or(*range.last));
  return range.duration.value_or(kSegmentDuration * selected.first + selected.duration -
                                 range.start);
}

void run_cut(const CutOptions& options) {
  if (options.range.start == 0s && !options.range.last && !options.range.duration) {
    throw_invalid_input("--last, --duration or a --start above 0 is required");
  }
  const ndn::Name name = get_or_throw(ndn::Name::parse_uri(options.name));
  const ndn::Name source_name = get_or_throw(ndn::Name::parse_uri(options.source));
  control::Client client(options.socket_path);
  media::Selection source =
      media::select_range(client, client.resolve_name(source_name), options.range);
  const Duration requested_duration = get_requested_duration(options.range, source.segments);
  // Poles could never take custody of a segment that no node has.
  if (const Inventory inventory = client.take_inventory(*source.stream); inventory.is_complete()) {
    source = trim_to_stored_segments(source, inventory);
  }
  const bool is_shortened = source.segments.duration < requested_duration;
  if (is_shortened) {
    print_notice(fmt::format(
        "warning: the cut is {:.1f} s long, shorter than the {:.1f} s requested: {} has no more "
        "in that range",
        to_seconds(source.segments.duration), to_seconds(requested_duration),
        source.stream->versioned_name.to_uri()));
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
