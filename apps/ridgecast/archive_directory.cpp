#include "archive_directory.hpp"

#include <unistd.h>

#include <fstream>

#include "control/json.hpp"
#include "runtime/files.hpp"

namespace ridgecast::cli {
namespace {

/// Leaves room for the version and the suffixes within a file name of 255 bytes.
constexpr std::size_t kMaxStemSize = 160;

/// Returns `name` in a form that is valid on FAT and NTFS.
std::string make_file_stem(const ndn::Name& name) {
  std::string stem = name.to_uri().substr(1, kMaxStemSize);
  std::ranges::replace_if(
      stem,
      [](unsigned char byte) { return std::isalnum(byte) == 0 && byte != '-' && byte != '%'; },
      '_');
  return stem;
}

/// Returns the start of the names of the files of `stream`. The version's random bits make it
/// unique.
std::string make_file_prefix(const Stream& stream) {
  return fmt::format("{}.{}.", make_file_stem(stream.name), stream.version);
}

/// Returns the description of `video_path` if it says that the file was complete, or else null.
Json read_complete_description(const std::filesystem::path& video_path) {
  const Json description = Json::parse(std::ifstream(video_path.string() + ".json"), nullptr,
                                       /*allow_exceptions=*/false);
  return description.is_object() && description.value("is_complete", false) ? description : Json();
}

SegmentNumber get_end_segment(const Json& description) {
  const SegmentNumber first = description.at("first_segment");
  const SegmentNumber count = description.at("segment_count");
  // Without `end_segment`, the file has no expired gaps.
  return description.value("end_segment", first + count);
}

/// Returns the segments of a complete file. It includes expired gaps, which its spool lacks too.
media::OutputContents list_described_contents(const Json& description) {
  const auto id = description.at("streams").at(0).at("id").get<StreamId>();
  const SegmentNumber end = get_end_segment(description);
  media::OutputContents contents;
  for (SegmentNumber number = description.at("first_segment"); number < end; ++number)
    contents[{id, number}] = description.at("layer_count");
  return contents;
}

int lock_archive(const std::filesystem::path& directory) {
  if (exists(directory) && !is_directory(directory)) {
    throw_invalid_input("with --all, {} must be a directory", directory.string());
  }
  create_directories(directory);
  return lock_directory(directory, "export");
}

}  // namespace

ArchiveDirectory::ArchiveDirectory(const DownloadOptions& options,
                                   std::optional<std::string> expiry_error)
    : options_(options),
      expiry_error_(std::move(expiry_error)),
      lock_descriptor_(lock_archive(options.video_path)) {
  for (const auto& entry : std::filesystem::directory_iterator(options.video_path)) {
    // macOS adds a regular file "._NAME" beside each spool on a FAT disk.
    if (entry.is_directory()) entry_names_.insert(entry.path().filename());
    if (entry.path().extension() == ".mkv") load_description(entry.path());
  }
}

ArchiveDirectory::~ArchiveDirectory() { close(lock_descriptor_); }

Json ArchiveDirectory::describe_settings() const {
  return {{"layers", options_.layer_count},
          {"copy", options_.encoding == media::VideoEncoding::stored}};
}

void ArchiveDirectory::load_description(const std::filesystem::path& video_path) {
  const Json description = read_complete_description(video_path);
  if (description.is_null() || description.value("size", Json()) != file_size(video_path)) return;
  if (const Json settings = description.value("settings", Json());
      settings != describe_settings()) {
    throw_invalid_input(
        "{} was written with {}; use the same --copy and --layers, or another directory",
        video_path.string(), format_json(settings));
  }
  complete_files_[{description.at("streams").at(0).at("id").get<StreamId>(),
                   description.at("first_segment")}] = description;
  // A crash came before the removal of the spool, or a power loss undid it.
  if (std::filesystem::exists(video_path.string() + ".partial"))
    media::DownloadSpool(video_path).remove_if_saved(list_described_contents(description));
}

std::filesystem::path ArchiveDirectory::get_video_path(const Stream& stream,
                                                       SegmentNumber first) const {
  return options_.video_path / fmt::format("{}{:06}.mkv", make_file_prefix(stream), first);
}

std::vector<ArchiveDirectory::Part> ArchiveDirectory::list_parts(
    const media::Selection& selection) const {
  std::vector<Part> parts;
  SegmentNumber saved_end = 0;
  const StreamId id = selection.stream->id;
  for (auto file = complete_files_.lower_bound({id, 0});
       file != complete_files_.end() && file->first.stream == id; ++file) {
    const auto& [key, description] = *file;
    add_missing_parts(selection, saved_end, key.segment, parts);
    parts.push_back({selection, &description});
    saved_end = std::max(saved_end, get_end_segment(description));
  }
  add_missing_parts(selection, saved_end, kAnySegment, parts);
  return parts;
}

void ArchiveDirectory::add_missing_parts(const media::Selection& selection, SegmentNumber first,
                                         SegmentNumber end, std::vector<Part>& parts) const {
  media::SegmentRange segments = selection.segments.select_subrange(first, end);
  const bool is_end_unknown = selection.is_end_unknown && end == kAnySegment;
  const std::set<SegmentNumber> spool_starts = list_spool_starts(*selection.stream);
  const auto first_spool = spool_starts.lower_bound(first);
  // An unfinished file keeps its name, and so its spool, when its first segments expire.
  const SegmentNumber resumed_first =
      first_spool != spool_starts.end() && *first_spool < segments.get_end() ? *first_spool
                                                                             : kAnySegment;
  if (segments.count == 0 && !is_end_unknown) {
    // A feed with no end stays active after its last segment has expired.
    for (auto start = first_spool; start != spool_starts.end() && *start < end; ++start)
      add_spooled_part(selection.stream, *start, parts);
    return;
  }
  if (resumed_first != kAnySegment && resumed_first > segments.first) {
    parts.push_back({{selection.stream, segments.select_subrange(0, resumed_first)}});
    segments = segments.select_subrange(resumed_first, kAnySegment);
  }
  const SegmentNumber expired_count = segments.first - std::min(resumed_first, segments.first);
  parts.push_back({{selection.stream, segments, is_end_unknown, expired_count,
                    std::min(selection.requested_end, end)}});
}

std::set<SegmentNumber> ArchiveDirectory::list_spool_starts(const Stream& stream) const {
  std::set<SegmentNumber> starts;
  const std::string prefix = make_file_prefix(stream);
  for (auto name = entry_names_.lower_bound(prefix);
       name != entry_names_.end() && name->starts_with(prefix); ++name) {
    if (name->ends_with(".mkv.partial"))
      starts.insert(std::strtoul(name->substr(prefix.size()).c_str(), nullptr, 10));
  }
  return starts;
}

void ArchiveDirectory::add_spooled_part(const StreamPtr& stream, SegmentNumber first,
                                        std::vector<Part>& parts) const {
  const std::set<SegmentKey> keys =
      media::DownloadSpool(get_video_path(*stream, first)).list_segments();
  if (keys.empty()) return;
  // A revocation's cutoff may have shortened the stream since the spool was written.
  const SegmentNumber end =
      std::min(keys.rbegin()->segment + 1, stream->segment_count.value_or(kAnySegment));
  if (end <= first) return;
  const SegmentNumber count = end - first;
  // Without a retention period, a gap in the spool is a loss and not an expiry.
  parts.push_back(
      {stream->retain_until
           ? media::Selection{.stream = stream, .segments = {first + count}, .expired_count = count}
           : media::Selection{stream, {first, count, kSegmentDuration * count}}});
}

Json ArchiveDirectory::save_part(const Part& part, media::Downloader& downloader) const {
  if (part.description) return *part.description;
  const media::Selection& selection = part.selection;
  DownloadOptions options = options_;
  options.video_path = get_video_path(*selection.stream, selection.get_requested_first());
  // A file that was once complete has been changed since. Any other is an earlier attempt.
  if (options.replacement == media::Replacement::own_output &&
      read_complete_description(options.video_path).is_null()) {
    options.replacement = media::Replacement::own_or_unrecorded_output;
  }
  Json description;
  const auto write_description = [&](const media::DownloadReport& report) {
    description = report.to_json();
    // The report lists no expired gap before the first segment that it has.
    const bool lacks_expired_segments =
        report.has_expired_gaps() ||
        report.get_contents().begin()->first.segment > selection.get_requested_first();
    if (expiry_error_ && lacks_expired_segments) description["is_complete"] = false;
    description["file"] = options.video_path.filename();
    description["first_segment"] = selection.get_requested_first();
    description["end_segment"] = report.get_contents().rbegin()->first.segment + 1;
    description["settings"] = describe_settings();
    description["size"] = file_size(options.video_path);
    replace_file_durably(options.video_path.string() + ".json", format_json(description, 2),
                         FileAccess::world_readable);
  };
  const media::DownloadReport report =
      write_selections({.parts = {selection}, .coverage_error = expiry_error_}, options, downloader,
                       write_description);
  // A `coverage_error` keeps the spool even if the file has no gap.
  if (expiry_error_ && description.at("is_complete") == true)
    media::DownloadSpool(options.video_path).remove_if_saved(report.get_contents());
  fmt::print(stderr, "{}\n", report.format_text(options.video_path));
  return description;
}

std::map<std::filesystem::path, SegmentNumber> ArchiveDirectory::list_unfinished_files(
    const ndn::Name& prefix) const {
  std::map<std::filesystem::path, SegmentNumber> files;
  const std::string prefix_stem = make_file_stem(prefix);
  for (const std::string& name : entry_names_) {
    const bool is_under_prefix = prefix_stem.empty() || name.starts_with(prefix_stem + '_') ||
                                 name.starts_with(prefix_stem + '.');
    if (!is_under_prefix || !name.ends_with(".mkv.partial")) continue;
    const std::filesystem::path video_name = std::filesystem::path(name).stem();
    const std::string stem = video_name.stem();
    files[options_.video_path / video_name] =
        std::strtoul(stem.substr(stem.rfind('.') + 1).c_str(), nullptr, 10);
  }
  return files;
}

void ArchiveDirectory::sync_files() const { sync_file_system(options_.video_path); }

}  // namespace ridgecast::cli
