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
  read_file(release.config, files_.config, [this] {
    read_file(release_.package, files_.package, [this] {
      operation_ = host_.stage_release(release_.get_id(), std::exchange(files_, {}), retained_,
                                       std::bind_front(&Stager::finish_staging, this));
    });
  });
}

void Stager::read_file(FileId file, Bytes& contents, std::function<void()> on_read) {
  operation_ =
      store_.read_file(file, [this, &contents, on_read = std::move(on_read)](Result<Bytes> result) {
        if (!result) return finish_staging({});  // The download resumes at the damaged block.
        contents = std::move(*result);
        on_read();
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
