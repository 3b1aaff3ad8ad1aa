#include "site_archive.hpp"

#include <fstream>

#include "content/naming.hpp"
#include "control/json.hpp"
#include "runtime/files.hpp"

namespace ridgecast::cli {
namespace {

constexpr std::size_t kCatalogPageSize = 500;
/// Leaves room for the version and the suffixes within a file name of 255 bytes.
constexpr std::size_t kMaxStemSize = 160;

/// Returns the latest version of each name. Pages shift when the catalogue changes, so each one
/// starts at the last entry of the one before, or farther back if that entry has moved out of it.
std::map<ndn::Name, StreamPtr> list_names(control::Client& client, const ndn::Name& prefix) {
  std::map<ndn::Name, StreamPtr> streams;
  for (CatalogQuery query{.prefix = prefix, .limit = kCatalogPageSize};;) {
    const CatalogPage page = client.list_catalog(query);
    if (query.offset > 0 && (page.streams.empty() || !streams.contains(page.streams[0]->name))) {
      --query.offset;
      continue;
    }
    for (const StreamPtr& stream : page.streams) streams[stream->name] = stream;
    if (query.offset + page.streams.size() >= page.total_count) return streams;
    if (page.streams.size() < 2) {
      throw Failure(ErrorCode::not_ready, "cannot list the whole catalogue from this node");
    }
    query.offset += page.streams.size() - 1;
  }
}

struct ArchivePlan {
  std::vector<StreamPtr> streams;
  std::vector<media::SkippedVersion> skipped_versions;
  std::optional<std::string> coverage_error;
};

/// Plans from the history, because the catalogue hides video that is in custody.
ArchivePlan plan_from_history(control::Client& client, const ndn::Name& prefix) {
  ArchivePlan plan;
  client.wait_until_ready();
  client.visit_history(prefix, [&](const NameHistory& history, Duration /*now*/) {
    for (const VersionHistory& version : media::list_archivable_versions(history)) {
      try {
        plan.streams.push_back(
            client.resolve_name(make_versioned_name(history.name, version.version)));
      } catch (const Failure& failure) {
        const ErrorCode code = failure.get_code();
        if (code != ErrorCode::withdrawn && code != ErrorCode::not_found) throw;
        plan.skipped_versions.push_back(media::describe_unserved_version(history.name, version));
      }
    }
  });
  return plan;
}

ArchivePlan plan_from_catalog(control::Client& client, const ndn::Name& prefix) {
  fmt::print(stderr,
             "warning: a phone archives only the names in the catalogue; a pole or a publisher "
             "may find more\n");
  ArchivePlan plan;
  for (const auto& [name, latest] : list_names(client, prefix)) {
    if (latest->kind == StreamKind::clip) plan.streams.push_back(latest);
    std::ranges::copy(media::list_feed_versions(client, name), std::back_inserter(plan.streams));
  }
  return plan;
}

/// Returns why the node's list of names may lack acknowledged video, or nothing if it cannot.
/// An inventory of any `stream` counts the poles that do not answer.
std::optional<std::string> check_pole_coverage(control::Client& client, const Stream& stream) {
  try {
    const Inventory inventory = client.take_inventory(stream);
    if (inventory.is_complete()) return std::nullopt;
    return fmt::format("{} poles did not answer, and may hold video that this node does not list",
                       inventory.unreachable_pole_count);
  } catch (const Failure& failure) {
    return fmt::format("cannot tell whether this node lists all video: {}", failure.what());
  }
}

ArchivePlan plan_archive(control::Client& client, const ndn::Name& prefix) {
  ArchivePlan plan = client.get_status().at("role") == "phone" ? plan_from_catalog(client, prefix)
                                                               : plan_from_history(client, prefix);
  if (plan.streams.empty() && plan.skipped_versions.empty()) {
    throw Failure(ErrorCode::not_found,
                  fmt::format("the catalogue has no video under {}", prefix.to_uri()));
  }
  if (!plan.streams.empty()) plan.coverage_error = check_pole_coverage(client, *plan.streams[0]);
  return plan;
}

/// Returns a file name that is valid on FAT and NTFS. The version's random bits make it unique.
std::string make_file_name(const media::Selection& selection) {
  std::string stem = selection.stream->name.to_uri().substr(1, kMaxStemSize);
  std::ranges::replace_if(
      stem,
      [](unsigned char byte) { return std::isalnum(byte) == 0 && byte != '-' && byte != '%'; },
      '_');
  return fmt::format("{}.{}.{:06}.mkv", stem, selection.stream->version, selection.segments.first);
}

/// The video files in a directory, each with a JSON file that describes it.
class Archive {
 public:
  explicit Archive(const DownloadOptions& options)
      : options_(options), downloader_(options.make_download_settings()) {
    if (exists(options.video_path) && !is_directory(options.video_path)) {
      throw_invalid_input("with --all, {} must be a directory", options.video_path.string());
    }
    create_directories(options.video_path);
    for (const auto& entry : std::filesystem::directory_iterator(options.video_path)) {
      if (entry.path().extension() == ".mkv") load_description(entry.path());
    }
  }

  /// Saves the parts of `selection` that no complete file has, and adds all its files to `files`.
  void save_version(media::Selection selection, Json& files) {
    media::SegmentRange& remaining = selection.segments;
    const bool is_end_unknown = std::exchange(selection.is_end_unknown, false);
    for (const auto& [first, description] : complete_files_[selection.stream->id]) {
      save_part({selection.stream, remaining.select_subrange(0, first)}, files);
      files.push_back(description);
      remaining = remaining.select_subrange(
          first + description.at("segment_count").get<SegmentNumber>(), kAnySegment);
    }
    save_part({selection.stream, remaining, is_end_unknown}, files);
  }

 private:
  Json describe_settings() const {
    return {{"layers", options_.layer_count},
            {"copy", options_.encoding == media::VideoEncoding::stored}};
  }

  void load_description(const std::filesystem::path& video_path) {
    const Json description = Json::parse(std::ifstream(video_path.string() + ".json"), nullptr,
                                         /*allow_exceptions=*/false);
    if (description.is_object() && description.value("is_complete", false) &&
        description.value("size", Json()) == file_size(video_path)) {
      if (const Json settings = description.value("settings", Json());
          settings != describe_settings()) {
        throw_invalid_input(
            "{} was written with {}; use the same --copy and --layers, or another directory",
            video_path.string(), format_json(settings));
      }
      complete_files_[description.at("streams").at(0).at("id").get<StreamId>()]
                     [description.at("first_segment")] = description;
    }
  }

  void save_part(const media::Selection& part, Json& files) {
    if (part.segments.count == 0 && !part.is_end_unknown) return;
    DownloadOptions options = options_;
    options.video_path /= make_file_name(part);
    // A crash can leave a video file without its description.
    const std::filesystem::path description_path = options.video_path.string() + ".json";
    options.should_replace |= !exists(description_path);
    const media::DownloadReport report = write_selections({part}, options, downloader_);
    Json description = report.to_json();
    description["file"] = options.video_path.filename();
    description["first_segment"] = part.segments.first;
    description["settings"] = describe_settings();
    description["size"] = file_size(options.video_path);
    replace_file(description_path, format_json(description, 2), FileAccess::world_readable);
    files.push_back(std::move(description));
    fmt::print(stderr, "{}\n", report.format_text(options.video_path));
  }

  const DownloadOptions& options_;
  media::Downloader downloader_;
  /// The descriptions, by stream and first segment.
  std::map<StreamId, std::map<SegmentNumber, Json>> complete_files_;
};

}  // namespace

void archive_site(const DownloadOptions& options) {
  control::Client client(options.socket_path);
  const ArchivePlan plan = plan_archive(
      client, get_or_throw(ndn::Name::parse_uri(options.name.empty() ? "/" : options.name)));
  Archive archive(options);
  Json files = Json::array();
  std::vector<media::SkippedVersion> failures = plan.skipped_versions;
  std::ranges::for_each(failures, print_skipped_version);
  for (const StreamPtr& stream : plan.streams) {
    try {
      archive.save_version(media::select_version(client, stream), files);
    } catch (const Failure& failure) {
      if (failure.get_code() == ErrorCode::storage_failure) throw;
      failures.push_back({stream->versioned_name, failure.what()});
      print_skipped_version(failures.back());
    }
  }
  const auto incomplete_count = std::count_if(
      files.begin(), files.end(), [](const Json& file) { return file.at("is_complete") == false; });
  const bool is_complete = incomplete_count == 0 && failures.empty() && !plan.coverage_error;
  if (plan.coverage_error) fmt::print(stderr, "warning: {}\n", *plan.coverage_error);
  options.print_result(
      {{"files", files},
       {"failures", failures},
       {"is_list_complete", !plan.coverage_error},
       {"is_complete", is_complete}},
      fmt::format("{} has {} video files, {} of them with gaps; {} versions were skipped.",
                  options.video_path.string(), files.size(), incomplete_count, failures.size()));
  if (!is_complete) throw CLI::RuntimeError(kExitIncomplete);
}

}  // namespace ridgecast::cli
