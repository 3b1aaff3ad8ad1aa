#include <thread>

#include "content/encoding_margin.hpp"
#include "control/json.hpp"
#include "media/transfer/clip_publisher.hpp"
#include "media/transfer/selection.hpp"
#include "name_lookup.hpp"
#include "publication_options.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

/// Each inventory queries all poles.
constexpr Duration kInventoryRetryDelay = 2s;
/// Longer than the time between two segments of a feed that is on time.
constexpr Duration kEdgeTimeout = 3s;
constexpr Duration kEdgePollInterval = 100ms;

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

std::optional<SegmentNumber> find_missing_segment(const media::Selection& source,
                                                  const Inventory& inventory) {
  for (SegmentNumber number = source.segments.first; number < source.segments.get_end(); ++number) {
    if (!media::is_segment_stored(*source.stream, number, inventory)) return number;
  }
  return std::nullopt;
}

/// Takes inventories for as long as all custodians of a segment of `source` may be out of range.
/// They would not learn of the cut, so an erasure could destroy its segments without listing it.
Inventory wait_for_custodians(control::Client& client, const media::Selection& source,
                              std::optional<Duration> timeout) {
  const auto started_at = std::chrono::steady_clock::now();
  for (bool is_first = true;; is_first = false) {
    Inventory inventory = client.take_inventory(*source.stream);
    if (inventory.unreachable_pole_count + inventory.unseen_pole_count < kCustodyCopyCount ||
        source.is_end_unknown || !find_missing_segment(source, inventory) ||
        (timeout && std::chrono::steady_clock::now() - started_at >= *timeout)) {
      return inventory;
    }
    if (is_first) print_notice("waiting for a pole that stores the segments");
    std::this_thread::sleep_for(kInventoryRetryDelay);
  }
}

/// Returns `source` without the segments at its ends that no node has, of which poles could never
/// take custody. Throws Failure (not_ready) rather than omit what a silent pole may store.
media::Selection check_stored_segments(control::Client& client, const media::Selection& source,
                                       const CutOptions& options) {
  const Inventory inventory = wait_for_custodians(client, source, options.custody_timeout);
  const auto throw_not_ready = [&](std::string_view subject) {
    throw Failure(ErrorCode::not_ready,
                  fmt::format("nothing was published: {} poles did not answer, and may have {} of "
                              "{}; repeat the command when they are back, revoke their keys, or "
                              "select a range within the reachable segments with --start and "
                              "--duration",
                              inventory.unreachable_pole_count + inventory.unseen_pole_count,
                              subject, source.stream->versioned_name.to_uri()));
  };
  // With --last the cut has its full length, so a warning is enough for unacknowledged segments.
  if (source.is_end_unknown && (!options.range.last || !inventory.is_complete()))
    throw_not_ready(fmt::format("segment {} and later ones", source.segments.get_end()));
  if (inventory.has_all_poles()) return trim_to_stored_segments(source, inventory);
  if (const auto segment = find_missing_segment(source, inventory))
    throw_not_ready(fmt::format("the only copy of segment {}", *segment));
  return source;
}

/// Waits until the running feed `stream` has published the picture that its camera captures now.
/// Returns the end of that segment, or nothing if the feed is not delivering.
std::optional<SegmentNumber> wait_for_present_segment(control::Client& client, const Stream& stream,
                                                      Duration cut_duration) {
  const auto started_at = std::chrono::steady_clock::now();
  try {
    const SegmentNumber first_edge = client.find_live_edge(stream, kEdgeTimeout);
    // A segment that appears soon after the start may have been captured before it.
    const Duration margin = cut_duration >= 2 * kSegmentDuration ? kEncodingMargin : 0s;
    SegmentNumber past_edge = first_edge;
    for (Duration elapsed{}; elapsed < kEdgeTimeout + margin;) {
      std::this_thread::sleep_for(kEdgePollInterval);
      const SegmentNumber edge = client.find_live_edge(stream, kEdgeTimeout);
      elapsed = std::chrono::ceil<Duration>(std::chrono::steady_clock::now() - started_at);
      if (elapsed < margin) past_edge = std::min(edge, first_edge + 1);
      if (edge > past_edge) return past_edge + 2;
    }
  } catch (const Failure&) {
    return std::nullopt;  // The inventory then tells what the feed has.
  }
  return std::nullopt;
}

void run_cut(const CutOptions& options) {
  if (options.range.start == 0s && !options.range.last && !options.range.duration) {
    throw_invalid_input("--last, --duration or a --start above 0 is required");
  }
  const ndn::Name name = get_or_throw(ndn::Name::parse_uri(options.name));
  const ndn::Name source_name = get_or_throw(ndn::Name::parse_uri(options.source));
  control::Client client(options.socket_path);
  const StreamPtr stream = wait_for_name(client, source_name);
  const auto present_end =
      options.range.last && stream->kind == StreamKind::live && stream->is_running_feed()
          ? wait_for_present_segment(client, *stream, *options.range.last)
          : std::nullopt;
  // The feed may have ended during the wait.
  media::Selection version = media::select_version(
      client, stream->is_running_feed() ? wait_for_name(client, stream->versioned_name) : stream);
  if (present_end) version.segments = version.segments.select_subrange(0, *present_end);
  media::Selection source = media::apply_range({version}, options.range).front();
  const auto [start, end] = options.range.get_interval(version.segments.get_end_time());
  const Duration requested_duration = end - start;
  source = check_stored_segments(client, source, options);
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
