#include "set_export.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "control/json.hpp"
#include "lineup/csv/lineup_csv.hpp"
#include "lineup_client.hpp"
#include "media/codec/video_file_writer.hpp"
#include "runtime/wall_clock.hpp"

namespace ridgecast::cli {
namespace {

/// A version's date has a resolution of a second, and its last segment takes time to publish.
constexpr Duration kRecordingTolerance = 3 * kSegmentDuration;

/// Returns `text` as part of a file name that Linux, macOS and Windows accept.
std::string to_file_name_part(std::string text, std::size_t max_size) {
  std::ranges::replace_if(
      text,
      [](unsigned char byte) {
        return byte < ' ' || std::string_view(R"(/\:*?"<>|)").find(byte) != std::string_view::npos;
      },
      '_');
  constexpr unsigned kContinuationMask = 0xc0, kContinuationBits = 0x80;
  while (max_size < text.size() && max_size > 0 &&
         (static_cast<unsigned char>(text[max_size]) & kContinuationMask) == kContinuationBits)
    --max_size;
  return text.substr(0, max_size);
}

/// Returns a name that is not in `used_names`, also on a file system that ignores case.
std::string choose_file_name(const LineupSet& set, const LineupStage& stage,
                             const date::time_zone& zone, std::set<std::string>& used_names) {
  const std::string stem =
      fmt::format("{} {} ({})", format_local_time(set.start, zone, "%F %H%M"),
                  to_file_name_part(set.act, 140), to_file_name_part(stage.title, 60));
  std::string name = stem;
  for (int number = 2; !used_names.insert(boost::to_lower_copy(name)).second; ++number)
    name = fmt::format("{} {}", stem, number);
  return name;
}

Duration get_unrecorded_time(const LineupSet& set, const media::NameSelection& selection) {
  return set.end - set.start - media::sum_durations(selection.parts);
}

/// Selects the sets of one feed. It takes each version's inventory only once.
class SetSelector {
 public:
  SetSelector(control::Client& client, ndn::Name feed, std::optional<std::string> coverage_error)
      : client_(client), feed_(std::move(feed)), coverage_error_(std::move(coverage_error)) {}

  /// Includes what has expired since an earlier attempt to write `path` fetched it. The result has
  /// no parts if no recording is available.
  media::NameSelection select_set(const LineupSet& set, const std::filesystem::path& path) {
    const std::vector<StreamPtr> served_versions = media::list_feed_versions(client_, feed_);
    media::NameSelection whole_feed{.whole_feed_name = feed_};
    for (const StreamPtr& stream : served_versions) whole_feed.parts.push_back({stream});
    std::set<SegmentKey> spooled_keys;
    if (std::filesystem::is_directory(path.string() + ".partial")) {
      const media::DownloadSpool spool(path);
      media::add_expired_versions(client_, spool, whole_feed);
      spooled_keys = spool.list_segments();
    }
    std::vector<StreamPtr> versions;
    std::map<StreamId, media::Selection> whole_versions;
    for (const media::Selection& version : whole_feed.parts) {
      versions.push_back(version.stream);
      whole_versions[version.stream->id] = version;
    }

    media::NameSelection selection{.withdrawn_versions = whole_feed.withdrawn_versions,
                                   .unknown_streams = whole_feed.unknown_streams};
    for (const SetRecording& recording : locate_set(set, versions)) {
      const StreamId id = recording.stream->id;
      const SegmentNumber first = recording.start / kSegmentDuration;
      const SegmentNumber end = (recording.end + kSegmentDuration - 1us) / kSegmentDuration;
      const bool is_served = std::ranges::count(served_versions, recording.stream) > 0;
      media::Selection part =
          is_served ? select_version(recording.stream, end) : whole_versions.at(id);
      // A feed that is behind this host's clock has yet to publish the end of the set.
      part.is_end_unknown |=
          is_served && recording.stream == served_versions.back() && part.stream->is_running_feed();
      part.is_end_unknown &= end > part.segments.get_end();
      const SegmentNumber expired_end = std::min(part.segments.first, end);
      part.expired_count = expired_end - std::min(expired_end, first);
      part.requested_end = std::min(part.requested_end, end);
      part.segments = part.segments.select_subrange(first, end);
      if (part.expired_count > 0) part.segments.first = expired_end;
      const bool is_spooled =
          spooled_keys.lower_bound({id, first}) != spooled_keys.lower_bound({id, end});
      if (part.segments.count > 0 || part.is_end_unknown || is_spooled)
        selection.parts.push_back(std::move(part));
    }
    if (get_unrecorded_time(set, selection) > kRecordingTolerance) {
      // The rest may be in a version that is not listed.
      selection.coverage_error = coverage_error_;
      selection.skipped_versions = media::list_untrusted_feed_versions(client_, feed_, 0);
    }
    return selection;
  }

 private:
  const media::Selection& select_version(const StreamPtr& stream, SegmentNumber end) {
    media::Selection& selection = version_selections_[stream->id];
    if (!selection.stream || (stream->is_running_feed() && selection.segments.get_end() < end))
      selection = media::select_version(client_, stream);
    return selection;
  }

  control::Client& client_;
  ndn::Name feed_;
  std::optional<std::string> coverage_error_;
  std::map<StreamId, media::Selection> version_selections_;
};

/// A set grows when its end is corrected, or when a camera delivers a version late.
void check_finished_file(const std::filesystem::path& path, const media::NameSelection& selection) {
  const Duration file_duration = media::read_file_duration(path);
  const Duration recorded_duration = media::sum_durations(selection.parts);
  if (file_duration + kSegmentDuration / 2 >= recorded_duration) return;
  throw_invalid_input("the file has {:.0f} s of the set's {:.0f} s; delete it, or pass --force",
                      to_seconds(file_duration), to_seconds(recorded_duration));
}

}  // namespace

void export_sets(const DownloadOptions& options) {
  control::Client client(options.socket_path);
  const auto coverage_error = client.check_directory_coverage(options.spare_pole_count);
  const Lineup lineup = fetch_lineup(client);
  const date::time_zone& zone = locate_time_zone(lineup.time_zone);
  const ndn::Name prefix =
      get_or_throw(ndn::Name::parse_uri(options.name.empty() ? "/" : options.name));
  const std::vector<StreamPtr> feeds = fetch_feeds(client);
  media::Downloader downloader(options.make_download_settings());
  std::set<std::string> used_names;
  Json files = Json::array();
  Json failures = Json::array();
  bool is_complete = !coverage_error;
  for (const LineupStage& stage : lineup.stages) {
    const auto feed = find_stage_feed(stage, feeds);
    if (!feed && prefix.empty())
      fmt::print(stderr, "Skipped {:?}: no feed matches it\n", stage.title);
    SetSelector selector(client, feed.value_or(ndn::Name()), coverage_error);
    for (const LineupSet& set : stage.sets) {
      DownloadOptions file_options = options;
      file_options.video_path /=
          choose_file_name(set, stage, zone, used_names) +
          (options.encoding == media::VideoEncoding::stored ? ".mkv" : ".mp4");
      const std::filesystem::path& path = file_options.video_path;
      if (!feed || !prefix.is_prefix_of(*feed) || set.end + kRecordingTolerance > read_wall_clock())
        continue;
      try {
        const media::NameSelection selection = selector.select_set(set, path);
        if (exists(path) && !std::filesystem::exists(path.string() + ".partial") &&
            options.replacement != media::Replacement::any_file) {
          check_finished_file(path, selection);
          files.push_back({{"path", path}, {"act", set.act}, {"is_kept", true}});
          continue;
        }
        std::ranges::for_each(selection.skipped_versions, print_skipped_version);
        if (selection.parts.empty())
          throw Failure(ErrorCode::not_found, "no recording is available");
        create_directories(options.video_path);
        const media::DownloadReport report = write_selections(selection, file_options, downloader);
        fmt::print(stderr, "{}\n", report.format_text(path));
        // The file may also have expired segments, from its spool.
        const Duration unrecorded_time = std::min<Duration>(
            get_unrecorded_time(set, selection),
            set.end - set.start - kSegmentDuration * std::ssize(report.get_contents()));
        if (unrecorded_time > kRecordingTolerance)
          fmt::print(stderr, "warning: no recording covers {} s of that set\n",
                     unrecorded_time / 1s);
        const bool is_file_complete = report.is_complete() && selection.has_all_versions();
        files.push_back(report.to_json());
        files.back().update({{"path", path},
                             {"act", set.act},
                             {"is_kept", false},
                             {"is_complete", is_file_complete}});
        is_complete &= is_file_complete;
      } catch (const Failure& failure) {
        if (failure.get_code() == ErrorCode::storage_failure) throw;
        fmt::print(stderr, "Skipped {}: {}\n", path.filename().string(), failure.what());
        failures.push_back({{"path", path}, {"act", set.act}, {"message", failure.what()}});
        is_complete = false;
      }
    }
  }
  if (files.empty() && failures.empty())
    throw Failure(ErrorCode::not_found,
                  "no set with a feed has ended; see 'ridgecast lineup show'");
  if (coverage_error) fmt::print(stderr, "warning: {}\n", *coverage_error);
  options.print_result({{"files", files}, {"failures", failures}, {"is_complete", is_complete}},
                       fmt::format("{} has {} sets; {} were skipped.", options.video_path.string(),
                                   files.size(), failures.size()));
  if (!is_complete) throw CLI::RuntimeError(kExitIncomplete);
}

}  // namespace ridgecast::cli
