#include "media/transfer/download_spool.hpp"

#include <unistd.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "base/checksum.hpp"
#include "control/json.hpp"
#include "custody/segment_keys.hpp"
#include "media/transfer/partial_output.hpp"
#include "runtime/files.hpp"

namespace ridgecast::media {
namespace {

constexpr const char* kSegmentExtension = ".segment";
constexpr const char* kStreamExtension = ".stream";
constexpr const char* kOutputRecordName = "output";

std::string read_damageable_file(const std::filesystem::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return std::move(contents).str();
}

/// Unlike a modification time, the result survives a copy and a FAT disk's change of time zone.
std::uint64_t hash_video_file(const std::filesystem::path& path) {
  std::ifstream file(path);
  Bytes block_digests;
  for (std::string block(1 << 20, '\0'); file;) {
    file.read(block.data(), std::ssize(block));
    const ByteSpan bytes = to_bytes(block).first(file.gcount());
    ByteWriter(block_digests).write_bytes(compute_sha256(bytes));
  }
  if (!file.eof()) {
    throw Failure(ErrorCode::storage_failure,
                  fmt::format("cannot read {}: {}", path.string(), std::strerror(errno)));
  }
  return truncate_digest(compute_sha256(block_digests));
}

}  // namespace

DownloadSpool::DownloadSpool(const std::filesystem::path& output_path)
    : output_path_(output_path),
      directory_(output_path.string() + ".partial"),
      lock_descriptor_(lock_directory(directory_, "download")) {
  if (!is_empty(directory_)) PartialOutput::remove_abandoned_files(output_path);
}

DownloadSpool::~DownloadSpool() {
  rmdir(directory_.c_str());
  close(lock_descriptor_);
}

std::filesystem::path DownloadSpool::get_segment_path(SegmentKey key) const {
  return directory_ / fmt::format("{:016x}-{:06}{}", static_cast<std::uint64_t>(key.stream),
                                  key.segment, kSegmentExtension);
}

std::filesystem::path DownloadSpool::get_stream_path(StreamId id) const {
  return directory_ / fmt::format("{:016x}{}", static_cast<std::uint64_t>(id), kStreamExtension);
}

control::LayerPayloads DownloadSpool::load_segment(SegmentKey key) const {
  const std::string contents = read_damageable_file(get_segment_path(key));
  control::LayerPayloads payloads;
  for (ByteReader reader = verify_checksum(to_bytes(contents)); reader.has_more();) {
    const ByteSpan payload = reader.read_element().value;
    payloads.emplace_back(payload.begin(), payload.end());
  }
  return payloads;
}

void DownloadSpool::save_segment(SegmentKey key, const control::LayerPayloads& payloads) const {
  Bytes body;
  for (std::size_t layer = 0; layer < payloads.size(); ++layer) {
    ByteWriter(body).write_element(layer, payloads[layer]);
  }
  // The checksum detects what a power loss damages, so only a file that replaces a copy with fewer
  // layers needs a sync.
  const std::filesystem::path path = get_segment_path(key);
  const auto write_file = exists(path) ? replace_file_durably : replace_file;
  write_file(path, to_string_view(append_checksum(std::move(body))), FileAccess::world_readable);
}

std::set<SegmentKey> DownloadSpool::list_segments() const {
  std::set<SegmentKey> keys;
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    std::istringstream name(entry.path().stem());
    std::uint64_t stream = 0;
    char separator = 0;
    SegmentNumber segment = 0;
    name >> std::hex >> stream >> separator >> std::dec >> segment;
    const SegmentKey key{StreamId{stream}, segment};
    if (entry.path() == get_segment_path(key)) keys.insert(key);
  }
  return keys;
}

void DownloadSpool::extend_selection(Selection& selection) const {
  SegmentRange& segments = selection.segments;
  if (selection.requested_end <= segments.get_end()) return;
  for (const auto [stream, number] : list_segments()) {
    if (stream != selection.stream->id || number < segments.get_end() ||
        number >= selection.requested_end) {
      continue;
    }
    segments.count = number + 1 - segments.first;
    segments.duration = kSegmentDuration * segments.count;
  }
}

void DownloadSpool::save_stream(const StreamPtr& stream) const {
  const std::string text = format_json(stream);
  replace_file_durably(get_stream_path(stream->id),
                       to_string_view(append_checksum(Bytes(text.begin(), text.end()))),
                       FileAccess::world_readable);
}

std::vector<StreamPtr> DownloadSpool::load_streams() const {
  std::vector<StreamPtr> streams;
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    if (entry.path().extension() != kStreamExtension) continue;
    const std::string contents = read_damageable_file(entry.path());
    const ByteSpan text = verify_checksum(to_bytes(contents)).get_remaining();
    if (!text.empty()) streams.push_back(Json::parse(to_string_view(text)).get<StreamPtr>());
  }
  return streams;
}

void DownloadSpool::sync_segments() const { sync_file_system(directory_); }

std::filesystem::path DownloadSpool::get_record_path(
    const std::filesystem::path& video_path) const {
  return directory_ / fmt::format("{}.{:016x}", kOutputRecordName, hash_video_file(video_path));
}

void DownloadSpool::record_output(const std::filesystem::path& new_path,
                                  const OutputContents& contents) const {
  Bytes body;
  ByteWriter writer(body);
  for (const auto& [key, layer_count] : contents) {
    writer.write_integer(key.stream);
    writer.write_integer(key.segment);
    writer.write_integer<std::uint8_t>(layer_count);
  }
  replace_file_durably(get_record_path(new_path), to_string_view(append_checksum(std::move(body))),
                       FileAccess::world_readable);
}

std::optional<OutputContents> DownloadSpool::find_output_contents(unsigned layer_count) const {
  if (is_empty(directory_)) return std::nullopt;
  const std::string record = read_damageable_file(get_record_path(output_path_));
  ByteReader reader = verify_checksum(to_bytes(record));
  OutputContents contents;
  while (reader.has_more()) {
    const SegmentKey key = custody::read_segment_key(reader);
    contents[key] = reader.read_integer<std::uint8_t>();
  }
  return reader.is_complete() ? contents : migrate_timestamp_record(layer_count);
}

// Release 82b5ee6 recorded only the output's size and time; its contents were the spool's.
std::optional<OutputContents> DownloadSpool::migrate_timestamp_record(unsigned layer_count) const {
  if (read_damageable_file(directory_ / kOutputRecordName) !=
      fmt::format("{} {}\n", file_size(output_path_),
                  last_write_time(output_path_).time_since_epoch().count())) {
    return std::nullopt;
  }
  OutputContents contents;
  for (const SegmentKey key : list_segments()) {
    const unsigned saved_count = load_segment(key).size();
    contents[key] = saved_count == 0 ? layer_count : saved_count;
  }
  record_output(output_path_, contents);
  return contents;
}

void DownloadSpool::remove_stream(StreamId id) const {
  for (const SegmentKey key : list_segments()) {
    if (key.stream == id) remove(get_segment_path(key));
  }
  remove(get_stream_path(id));
}

std::size_t DownloadSpool::remove_if_saved(const OutputContents& contents) const {
  const std::size_t unsaved_count = std::ranges::count_if(list_segments(), [&](SegmentKey key) {
    const auto saved = contents.find(key);
    return saved == contents.end() ||
           (saved->second < kMaxLayerCount && load_segment(key).size() > saved->second);
  });
  if (unsaved_count > 0) return unsaved_count;
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kOutputRecordName) || name.find(kSegmentExtension) != std::string::npos ||
        name.find(kStreamExtension) != std::string::npos) {
      remove(entry);
    }
  }
  return 0;
}

}  // namespace ridgecast::media
