#pragma once

#include "fleet/file_store.hpp"
#include "fleet/release_host.hpp"

namespace ridgecast::fleet {

/// Reads the files of one downloaded release at a time from the store, and has the host stage them.
class Stager {
 public:
  Stager(Scheduler& scheduler, FileStore& store, ReleaseHost& host);

  /// Returns how much of `release` the store has, rounded down.
  unsigned get_download_percent(const Release& release) const;
  /// Returns why `release` could not be staged; empty if nothing has failed.
  std::string get_error(const Release& release) const;
  /// Starts to stage `release` if that is needed and possible now. The host keeps `retained`.
  void try_stage_release(const Release& release, std::vector<ReleaseId> retained);

 private:
  struct StagingFailure {
    std::string message;
    TimePoint retry_at;
  };

  void read_file(FileId file, Bytes& contents, std::function<void()> on_read);
  void finish_staging(const Result<>& result);

  Scheduler& scheduler_;
  FileStore& store_;
  ReleaseHost& host_;
  std::map<ReleaseId, StagingFailure> failures_;
  Release release_;
  std::vector<ReleaseId> retained_;
  ReleaseFiles files_;
  OperationHandle operation_;
};

}  // namespace ridgecast::fleet
