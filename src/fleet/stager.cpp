#include "fleet/stager.hpp"

namespace ridgecast::fleet {
namespace {

constexpr Duration kStagingRetryInterval = 60s;

}  // namespace

Stager::Stager(Scheduler& scheduler, FileStore& store, ReleaseHost& host)
    : scheduler_(scheduler), store_(store), host_(host) {}

unsigned Stager::get_download_percent(const Release& release) const {
  const std::size_t total = release.package.get_block_count() + release.config.get_block_count();
  const std::size_t stored =
      store_.get_block_count(release.package) + store_.get_block_count(release.config);
  return total == 0 ? 100 : 100 * stored / total;
}

std::string Stager::get_error(const Release& release) const {
  const auto found = failures_.find(release.get_id());
  return found == failures_.end() ? store_.get_write_error() : found->second.message;
}

void Stager::try_stage_release(const Release& release, std::vector<ReleaseId> retained) {
  std::erase_if(failures_,
                [&](const auto& entry) { return std::ranges::count(retained, entry.first) == 0; });
  const auto failure = failures_.find(release.get_id());
  if (operation_ || release.number == 0 || get_download_percent(release) < 100 ||
      (failure != failures_.end() && failure->second.retry_at > scheduler_.now()) ||
      host_.is_staged(release.get_id()))
    return;
  release_ = release;
  retained_ = std::move(retained);
  files_.package.reserve(release.package.size);
  read_next_block();
}

void Stager::read_next_block() {
  const bool has_config = files_.config.size() >= release_.config.size;
  const FileId file = has_config ? release_.package : release_.config;
  Bytes& contents = has_config ? files_.package : files_.config;
  if (contents.size() >= file.size) {
    operation_ = host_.stage_release(release_.get_id(), std::exchange(files_, {}), retained_,
                                     std::bind_front(&Stager::finish_staging, this));
    return;
  }
  const std::size_t block = contents.size() / (kChunkSize * kChunksPerBlock);
  operation_ = store_.read_block(file, block, [this, &contents](const auto& packets) {
    if (!packets) return finish_staging({});  // The download resumes at this block.
    for (const Buffer& packet : *packets)
      ByteWriter(contents).write_bytes(ndn::get_data_content(packet));
    read_next_block();
  });
}

void Stager::finish_staging(const Result<>& result) {
  failures_.erase(release_.get_id());
  if (!result) {
    const bool is_final = result.error().code == ErrorCode::invalid_input;
    failures_[release_.get_id()] = {
        result.error().message,
        is_final ? TimePoint::max() : scheduler_.now() + kStagingRetryInterval};
  }
  files_ = {};
  operation_.reset();
}

}  // namespace ridgecast::fleet
