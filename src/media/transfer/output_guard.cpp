#include "media/transfer/output_guard.hpp"

namespace ridgecast::media {
namespace {

bool is_selected(const std::vector<Selection>& selections, SegmentKey key) {
  return std::ranges::any_of(selections, [&](const Selection& selection) {
    return key.stream == selection.stream->id && key.segment >= selection.get_requested_first() &&
           key.segment < selection.segments.get_end();
  });
}

bool includes_contents(const OutputContents& contents, const OutputContents& subset) {
  return std::ranges::all_of(subset, [&](const auto& item) {
    const auto found = contents.find(item.first);
    return found != contents.end() && found->second >= item.second;
  });
}

}  // namespace

OutputGuard::OutputGuard(std::filesystem::path path, Replacement replacement,
                         const DownloadSpool* spool, const std::vector<Selection>& selections,
                         unsigned layer_count,
                         const std::map<StreamId, ndn::Name>& withdrawn_versions)
    : path_(std::move(path)), replacement_(replacement) {
  if (replacement == Replacement::any_file || !initial_state_) return;
  if (spool) contents_ = spool->find_output_contents(layer_count);
  if (!contents_) {
    if (replacement == Replacement::own_or_unrecorded_output) return;
    throw_invalid_input("{} exists; pass --force to replace it", path_.string());
  }
  std::erase_if(*contents_,
                [&](const auto& item) { return withdrawn_versions.contains(item.first.stream); });
  for (const auto& [key, saved_layer_count] : *contents_) {
    if (is_selected(selections, key) && saved_layer_count <= layer_count) continue;
    throw_invalid_input(
        "{} exists, and has segments or layers that are not selected now; pass --force to "
        "replace it",
        path_.string());
  }
}

OutputGuard::FileState OutputGuard::get_file_state() const {
  if (!exists(path_)) return std::nullopt;
  return std::pair(file_size(path_), last_write_time(path_));
}

void OutputGuard::check_new_output(const std::filesystem::path& new_path,
                                   const DownloadReport& report) const {
  const FileState state = get_file_state();
  if (replacement_ == Replacement::any_file || !state) return;
  if (state != initial_state_) {
    throw_invalid_input("{} was created or changed during the download; pass --force to replace it",
                        path_.string());
  }
  if (contents_ ? includes_contents(report.get_contents(), *contents_)
                : report.is_complete() && !report.has_expired_gaps() &&
                      file_size(new_path) >= file_size(path_)) {
    return;
  }
  throw Failure(ErrorCode::not_found,
                fmt::format("{} was kept, because it may have video that cannot be fetched now; "
                            "repeat the command later, or pass --force to replace it",
                            path_.string()));
}

}  // namespace ridgecast::media
