#include "runtime/disk_storage.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <fstream>

#include "runtime/failure.hpp"
#include "runtime/files.hpp"

namespace ridgecast {
namespace {

constexpr const char* kDatabaseName = "store.db";
/// Holds the database's commit count. It is written after each commit, so it is never ahead.
constexpr const char* kCommitCountName = "commit-count";

void try_repair_index(SqliteDatabase& database) {
  try {
    if (const auto fault = database.repair_index()) {
      spdlog::error("the index of {} is damaged ({}); rebuilt it from its readable entries",
                    kDatabaseName, *fault);
    }
  } catch (const std::runtime_error& error) {
    spdlog::error("cannot rebuild the damaged index: {}", error.what());
  }
}

SqliteDatabase open_or_replace_database(const std::filesystem::path& path) {
  try {
    SqliteDatabase database(path);
    database.check_tables();
    return database;
  } catch (const CorruptDatabase& error) {
    const auto kept_path = fmt::format("{}.corrupt-{}", path.string(),
                                       std::chrono::system_clock::now().time_since_epoch().count());
    spdlog::error("{}; keeping it as {} and starting with an empty store", error.what(), kept_path);
    for (const char* suffix : {"-wal", "-shm", ""}) {
      const std::string damaged_path = path.string() + suffix;
      if (std::filesystem::exists(damaged_path)) {
        std::filesystem::rename(damaged_path, kept_path + suffix);
      }
    }
    return SqliteDatabase(path);
  }
}

}  // namespace

DiskStorage::DiskStorage(EventLoop& loop, const std::filesystem::path& directory)
    : loop_(loop),
      directory_(directory),
      directory_lock_(loop.get_io_context(), lock_directory(directory, "node")),
      writer_(open_or_replace_database(directory / kDatabaseName)),
      reader_(directory / kDatabaseName) {
  try_repair_index(writer_);
  report_lost_commits();
}

void DiskStorage::report_lost_commits() {
  // SQLite silently discards its write-ahead log from the first damaged frame on.
  std::uint32_t expected_count = 0;
  if (std::ifstream(directory_ / kCommitCountName) >> expected_count) {
    const auto lost_count = static_cast<std::int32_t>(expected_count - writer_.get_commit_count());
    if (lost_count > 0) {
      spdlog::error("{} lost its last {} synced transactions: it is damaged or is an older copy",
                    (directory_ / kDatabaseName).string(), lost_count);
    }
  }
  commit_count_file_.open(directory_ / kCommitCountName);
  save_commit_count();
}

void DiskStorage::save_commit_count() {
  commit_count_file_.seekp(0) << fmt::format("{:10}\n", writer_.get_commit_count()) << std::flush;
}

DiskStorage::~DiskStorage() {
  writer_thread_.join();
  batches_.erase(batches_.begin(), std::next(batches_.begin(), committing_count_));
  batches_.emplace_back();
  commit_batches(list_closed_batches());
}

std::optional<Storage::Value> DiskStorage::read_value(std::string_view key) {
  for (auto batch = batches_.rbegin(); batch != batches_.rend(); ++batch) {
    const auto found = batch->changes.find(key);
    if (found != batch->changes.end()) return found->second;
  }
  try {
    return reader_.read_value(key);
  } catch (const std::runtime_error& error) {
    spdlog::error("read failed: {}", error.what());
    return std::nullopt;
  }
}

OperationHandle DiskStorage::prefetch_values(const std::vector<std::string>& keys,
                                             const std::function<void()>& on_ready) {
  if (!prefetcher_) prefetcher_.emplace(loop_, directory_ / kDatabaseName);
  return prefetcher_->prefetch_values(keys, on_ready);
}

void DiskStorage::write_value(std::string_view key, Value value) {
  batches_.back().changes[std::string(key)] = std::move(value);
}

void DiskStorage::erase_value(std::string_view key) {
  batches_.back().changes[std::string(key)].reset();
}

void DiskStorage::scan_prefix(std::string_view prefix,
                              const std::function<void(std::string_view, const Value&)>& visit) {
  scan_index(prefix, [&](std::string_view key, std::optional<Value> value) {
    if (!value) value = read_value(key);
    if (value) visit(key, *value);
  });
}

void DiskStorage::scan_keys(std::string_view prefix,
                            const std::function<void(std::string_view)>& visit) {
  scan_index(prefix, [&](std::string_view key, const std::optional<Value>&) { visit(key); });
}

void DiskStorage::scan_index(
    std::string_view prefix,
    const std::function<void(std::string_view, std::optional<Value>)>& visit) {
  const Changes changes = collect_uncommitted_changes(prefix);
  auto next_change = changes.begin();
  const auto visit_changes_until = [&](Changes::const_iterator end) {
    for (; next_change != end && next_change != changes.end(); ++next_change) {
      if (next_change->second) visit(next_change->first, *next_change->second);
    }
  };
  try {
    reader_.scan_index(prefix, [&](std::string_view key, std::optional<Value> value) {
      visit_changes_until(changes.upper_bound(key));
      if (!changes.contains(key)) visit(key, std::move(value));
    });
  } catch (const std::runtime_error& error) {
    spdlog::error("scan failed: {}", error.what());
  }
  visit_changes_until(changes.end());
}

void DiskStorage::sync_writes(Callback<> on_synced) {
  batches_.back().on_synced = std::move(on_synced);
  batches_.emplace_back();
  if (committing_count_ == 0) start_commit();
}

std::uint64_t DiskStorage::get_missing_bytes(std::uint64_t write_bytes) {
  try {
    return compute_missing_bytes(write_bytes, 0, reader_.get_reusable_bytes());
  } catch (const std::runtime_error& error) {
    spdlog::error("cannot measure the free space: {}", error.what());
    return 0;
  }
}

std::uint64_t DiskStorage::compute_missing_bytes(std::uint64_t batch_bytes,
                                                 std::uint64_t pending_bytes,
                                                 std::uint64_t reusable_bytes) const {
  if (batch_bytes == 0) return 0;
  // SQLite needs room for its log even to erase, and small records such as withdrawals must fit
  // when video does not.
  const bool is_small = batch_bytes < (16 << 10);
  const std::uint64_t required_bytes =
      pending_bytes + batch_bytes + (is_small ? 8 << 20 : 24 << 20);
  // The database never shrinks, so erasing video cannot make room for unpacking a fleet release.
  const std::filesystem::space_info space = std::filesystem::space(directory_);
  const std::uint64_t release_bytes =
      is_small ? 0 : std::min<std::uint64_t>({space.capacity / 64, 128 << 20, space.available});
  const std::uint64_t free_bytes = space.available - release_bytes + reusable_bytes;
  return required_bytes - std::min(required_bytes, free_bytes);
}

DiskStorage::Changes DiskStorage::collect_uncommitted_changes(std::string_view prefix) const {
  Changes changes;
  for (const Batch& batch : batches_) {
    for (auto change = batch.changes.lower_bound(prefix);
         change != batch.changes.end() && change->first.starts_with(prefix); ++change) {
      changes[change->first] = change->second;
    }
  }
  return changes;
}

std::vector<DiskStorage::Batch*> DiskStorage::list_closed_batches() {
  std::vector<Batch*> batches;
  for (Batch& batch : batches_) batches.push_back(&batch);
  batches.pop_back();
  return batches;
}

void DiskStorage::start_commit() {
  std::vector<Batch*> batches = list_closed_batches();
  committing_count_ = batches.size();
  if (batches.empty()) return;
  boost::asio::post(writer_thread_, [this, batches = std::move(batches)] {
    commit_batches(batches);
    boost::asio::post(loop_.get_io_context(),
                      loop_.bind_handler(lifetime_, [this] { finish_commit(); }));
  });
}

void DiskStorage::commit_batches(const std::vector<Batch*>& batches) {
  try {
    writer_.run_transaction([&] {
      std::uint64_t transaction_bytes = 0;
      for (Batch* batch : batches) batch->result = apply_changes(batch->changes, transaction_bytes);
    });
    save_commit_count();
    is_index_checked_ = false;
  } catch (const std::runtime_error& error) {
    spdlog::error("write failed: {}", error.what());
    // Callers repeat failed writes, which then find an intact index.
    if (dynamic_cast<const CorruptDatabase*>(&error) && !std::exchange(is_index_checked_, true)) {
      try_repair_index(writer_);
    }
    for (Batch* batch : batches) {
      batch->result = make_error(ErrorCode::storage_failure, error.what());
    }
  }
}

Result<> DiskStorage::apply_changes(const Changes& changes, std::uint64_t& transaction_bytes) {
  std::uint64_t batch_bytes = 0;
  for (const auto& [key, value] : changes) {
    if (!value) continue;
    for (const Buffer& buffer : *value) batch_bytes += buffer.size();
  }
  if (compute_missing_bytes(batch_bytes, transaction_bytes, writer_.get_reusable_bytes()) > 0) {
    return make_error(ErrorCode::storage_failure,
                      fmt::format("the disk of {} is full", directory_.string()));
  }
  transaction_bytes += batch_bytes;
  for (const auto& [key, value] : changes) {
    value ? writer_.write_value(key, *value) : writer_.erase_value(key);
  }
  return {};
}

void DiskStorage::finish_commit() {
  std::list<Batch> finished;
  finished.splice(finished.end(), batches_, batches_.begin(),
                  std::next(batches_.begin(), committing_count_));
  start_commit();
  for (const Batch& batch : finished) batch.on_synced(batch.result);
}

}  // namespace ridgecast
