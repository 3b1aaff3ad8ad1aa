#pragma once

#include <set>

#include "base/environment.hpp"
#include "directory/messages.hpp"

namespace ridgecast::directory {

struct ArchivedRecord : SignedRecord {
  SiteTime signer_not_after{};
};

/// Holds the packets of verified records. Each stays in memory until the disk has confirmed it, so
/// a full or failing disk loses none while the node runs.
class RecordArchive {
 public:
  /// Unless `is_persistent` is true, the archive never touches the disk.
  RecordArchive(Environment& environment, bool is_persistent);

  /// Visits the intact records on the disk.
  void scan_records(const std::function<void(const ArchivedRecord&)>& visit);
  /// Fails with storage_failure if the disk returns nothing, and invalid_input for wrong bytes.
  Result<ArchivedRecord> load_record(Fingerprint fingerprint) const;
  void save_record(const ArchivedRecord& record);
  void erase_record(Fingerprint fingerprint);
  /// See Directory::sync_records().
  [[nodiscard]] OperationHandle sync_records(Callback<> on_synced);

 private:
  void mark_dirty(Fingerprint fingerprint);
  void flush_changes(std::weak_ptr<Callback<>> on_synced = {});
  void finish_flush(const std::set<Fingerprint>& flushed, const Result<>& result);

  Environment& environment_;
  bool is_persistent_;
  std::map<Fingerprint, ArchivedRecord> unsynced_records_;
  std::set<Fingerprint> dirty_fingerprints_;
  std::uint64_t failed_sync_count_ = 0;
  Error last_sync_error_;
  Timer flush_timer_;
};

}  // namespace ridgecast::directory
