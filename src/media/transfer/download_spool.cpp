#include "media/transfer/download_spool.hpp"

#include <unistd.h>

#include <fstream>

#include "base/checksum.hpp"
#include "media/transfer/partial_output.hpp"
#include "runtime/files.hpp"

namespace ridgecast::media {
namespace {

constexpr const char* kSegmentExtension = ".segment";
constexpr const char* kOutputRecordName = "output";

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

control::LayerPayloads DownloadSpool::load_segment(SegmentKey key) const {
  std::ostringstream contents;
  contents << std::ifstream(get_segment_path(key)).rdbuf();
  control::LayerPayloads payloads;
  for (ByteReader reader = verify_checksum(to_bytes(contents.view())); reader.has_more();) {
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
  // The checksum detects what a power loss damages, so the file needs no sync.
  replace_file(get_segment_path(key), to_string_view(append_checksum(std::move(body))),
               FileAccess::world_readable);
}

std::vector<std::filesystem::path> DownloadSpool::list_segment_paths() const {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    if (entry.path().extension() == kSegmentExtension) paths.push_back(entry.path());
  }
  return paths;
}

std::string DownloadSpool::describe_output() const {
  return fmt::format("{} {}\n", file_size(output_path_),
                     last_write_time(output_path_).time_since_epoch().count());
}

void DownloadSpool::record_output() const {
  replace_file(directory_ / kOutputRecordName, describe_output(), FileAccess::world_readable);
}

bool DownloadSpool::can_replace_output(const std::vector<Selection>& selections) const {
  const auto record_path = directory_ / kOutputRecordName;
  if (!exists(record_path) || read_small_file(record_path) != describe_output()) return false;
  std::size_t selected_count = 0;
  for (const Selection& selection : selections) {
    for (auto number = selection.segments.first; number < selection.segments.get_end(); ++number) {
      selected_count += exists(get_segment_path({selection.stream->id, number})) ? 1 : 0;
    }
  }
  return selected_count == list_segment_paths().size();
}

void DownloadSpool::remove_contents() const {
  remove(directory_ / kOutputRecordName);
  for (const auto& path : list_segment_paths()) remove(path);
}

}  // namespace ridgecast::media
