#include "directory/record_archive.hpp"

#include <utility>

#include "base/storage_codec.hpp"

namespace ridgecast::directory {
namespace {

/// The number is the format version. Keys of other versions are neither read nor erased.
constexpr std::string_view kKeyPrefix = "directory/1/";
constexpr Duration kFlushRetryInterval = 5s;

Storage::Value encode_value(const ArchivedRecord& record) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer<std::int64_t>(record.signer_not_after.count());
  writer.write_var_number(record.packet.size());
  writer.write_bytes(record.packet);
  writer.write_bytes(record.certificate);
  return encode_checked_value(std::move(body));
}

std::optional<ArchivedRecord> decode_value(const Storage::Value& value) {
  ByteReader reader = decode_checked_value(value);
  ArchivedRecord record;
  record.signer_not_after = SiteTime(reader.read_integer<std::int64_t>());
  record.packet = Buffer(reader.read_bytes(reader.read_var_number()));
  record.certificate = Buffer(reader.get_remaining());
  if (!reader.is_valid()) return std::nullopt;
  return record;
}

}  // namespace

RecordArchive::RecordArchive(Environment& environment, bool is_persistent)
    : environment_(environment),
      is_persistent_(is_persistent),
      flush_timer_(environment.scheduler, [this] { flush_changes(); }) {}

void RecordArchive::scan_records(const std::function<void(const ArchivedRecord&)>& visit) {
  if (!is_persistent_) return;
  environment_.storage.scan_prefix(kKeyPrefix, [&](std::string_view, const Storage::Value& value) {
    const auto record = decode_value(value);
    if (!record) return environment_.counters.increment("drop.record_corrupt_on_disk");
    visit(*record);
  });
}

Result<ArchivedRecord> RecordArchive::load_record(Fingerprint fingerprint) const {
  const auto unsynced = unsynced_records_.find(fingerprint);
  if (unsynced != unsynced_records_.end()) return unsynced->second;
  const auto value = environment_.storage.read_value(make_storage_key(kKeyPrefix, fingerprint));
  if (!value) return make_error(ErrorCode::storage_failure, "the stored record cannot be read");
  auto record = decode_value(*value);
  if (record && get_fingerprint(record->packet) == fingerprint) return std::move(*record);
  return make_error(ErrorCode::invalid_input, "the stored record is corrupt");
}

void RecordArchive::save_record(const ArchivedRecord& record) {
  const Fingerprint fingerprint = get_fingerprint(record.packet);
  unsynced_records_[fingerprint] = record;
  mark_dirty(fingerprint);
}

void RecordArchive::erase_record(Fingerprint fingerprint) {
  unsynced_records_.erase(fingerprint);
  mark_dirty(fingerprint);
}

OperationHandle RecordArchive::sync_records(Callback<> on_synced) {
  struct SyncOperation : Operation {
    std::shared_ptr<Callback<>> on_synced;
  };
  auto operation = std::make_unique<SyncOperation>();
  operation->on_synced = std::make_shared<Callback<>>(std::move(on_synced));
  flush_changes(operation->on_synced);
  return operation;
}

void RecordArchive::mark_dirty(Fingerprint fingerprint) {
  if (!is_persistent_) return;
  dirty_fingerprints_.insert(fingerprint);
  if (!flush_timer_.is_running()) flush_timer_.start_after(0s);
}

void RecordArchive::flush_changes(std::weak_ptr<Callback<>> on_synced) {
  flush_timer_.cancel();
  for (const Fingerprint fingerprint : dirty_fingerprints_) {
    const std::string key = make_storage_key(kKeyPrefix, fingerprint);
    const auto record = unsynced_records_.find(fingerprint);
    if (record == unsynced_records_.end()) {
      environment_.storage.erase_value(key);
    } else {
      environment_.storage.write_value(key, encode_value(record->second));
    }
  }
  environment_.storage.sync_writes([this, flushed = std::exchange(dirty_fingerprints_, {}),
                                    failed_count = failed_sync_count_,
                                    on_synced = std::move(on_synced)](const Result<>& result) {
    finish_flush(flushed, result);
    // A sync that was still running when this one began may have failed too.
    if (const auto callback = on_synced.lock())
      (*callback)(failed_sync_count_ == failed_count ? Result<>()
                                                     : tl::unexpected(last_sync_error_));
  });
}

void RecordArchive::finish_flush(const std::set<Fingerprint>& flushed, const Result<>& result) {
  if (!result) {
    ++failed_sync_count_;
    last_sync_error_ = result.error();
    dirty_fingerprints_.insert(flushed.begin(), flushed.end());
    return flush_timer_.start_after(kFlushRetryInterval);
  }
  for (const Fingerprint fingerprint : flushed) {
    if (!dirty_fingerprints_.contains(fingerprint)) unsynced_records_.erase(fingerprint);
  }
}

}  // namespace ridgecast::directory
