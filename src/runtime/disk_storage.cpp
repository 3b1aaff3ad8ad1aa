#include "runtime/disk_storage.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <fstream>
#include <future>
#include <thread>

#include "runtime/bad_sectors.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"

namespace ridgecast {
namespace {

constexpr const char* kDatabaseName = "store.db";
/// Holds SqliteDatabase::Header. It is written after each commit, so it is never ahead.
constexpr const char* kCommitCountName = "commit-count";
constexpr Duration kMaxCheckInterval = 1h;

SqliteDatabase::Header read_header(const std::filesystem::path& directory) {
  SqliteDatabase::Header header;
  std::ifstream(directory / kCommitCountName) >> header.commit_count >> header.index_root_page;
  return header;
}

SqliteDatabase open_database(const std::filesystem::path& path) {
  SqliteDatabase::check_first_page(path);
  SqliteDatabase database(path, SqliteDatabase::Role::writer);
  database.check_tables();
  return database;
}

/// SQLite cannot open a database without its first page and its whole log. Once their unreadable
/// sectors are zeros, they are repaired like any other damage.
void clear_blocking_sectors(const std::filesystem::path& path) {
  for (const auto& [suffix, byte_count] :
       {std::pair("-wal", SIZE_MAX), std::pair("", PageFile::kPageSize)}) {
    const std::string file_path = path.string() + suffix;
    if (const std::size_t count = clear_bad_sectors(file_path, byte_count))
      spdlog::error("{}: overwrote {} unreadable sectors with zeros", file_path, count);
  }
}

SqliteDatabase open_or_recover_database(const std::filesystem::path& path) {
  try {
    return open_database(path);
  } catch (const std::runtime_error&) {
    clear_blocking_sectors(path);
  }
  // SQLite reports a failed read as corruption, so the fault must persist.
  for (auto retry_count = kReadRetryTimeout / kReadRetryInterval;; --retry_count) {
    try {
      return open_database(path);
    } catch (const CorruptDatabase& error) {
      if (retry_count > 0) {
        std::this_thread::sleep_for(kReadRetryInterval);
        continue;
      }
      spdlog::error("{}", error.what());
      break;
    }
  }
  if (SqliteDatabase::replace_first_page(path, read_header(path.parent_path()))) {
    spdlog::error("replaced the damaged first page of {}", path.string());
    return open_database(path);
  }
  const auto kept_path = fmt::format("{}.corrupt-{}", path.string(),
                                     std::chrono::system_clock::now().time_since_epoch().count());
  spdlog::error(
      "no entry can be recovered; keeping the file as {} and starting with an empty store",
      kept_path);
  for (const char* suffix : {"-wal", "-shm", ""}) {
    const std::string damaged_path = path.string() + suffix;
    if (std::filesystem::exists(damaged_path)) {
      std::filesystem::rename(damaged_path, kept_path + suffix);
    }
  }
  return SqliteDatabase(path, SqliteDatabase::Role::writer);
}

}  // namespace

DiskStorage::DiskStorage(EventLoop& loop, const std::filesystem::path& directory,
                         const DeferredCheck& deferred_check)
    : loop_(loop),
      directory_(directory),
      directory_lock_(loop.get_io_context(), lock_directory(directory, "node")),
      writer_(open_or_recover_database(directory / kDatabaseName)),
      reader_(directory / kDatabaseName) {
  report_lost_commits();
  // It is not truncated, so that a power loss cannot empty it.
  std::ofstream(directory / kCommitCountName, std::ios::app).close();
  commit_count_file_.open(directory / kCommitCountName, std::ios::in | std::ios::out);
  is_check_pending_ = !deferred_check.key_prefixes.empty() &&
                      file_size(directory / kDatabaseName) >= deferred_check.min_database_bytes &&
                      writer_.is_intact_outside(deferred_check.key_prefixes);
  is_structure_intact_ =
      is_check_pending_ || try_repair_database(CheckDepth::interior_pages, /*is_starting=*/true);
  if (!is_check_pending_) {
    save_header();
    schedule_overwrite();
  }
  boost::asio::post(loop.get_io_context(), loop.bind_handler(lifetime_, [this] {
    is_loading_ = false;
    // Earlier, it would compete with the start's reads, and its checkpoint would wait for them.
    if (is_check_pending_) start_deferred_check();
  }));
}

void DiskStorage::start_deferred_check() {
  boost::asio::post(writer_thread_, [this] {
    std::packaged_task<bool()> check(
        [this] { return try_repair_database(CheckDepth::interior_pages, /*is_starting=*/true); });
    const std::shared_future<bool> result = check.get_future();
    check();
    boost::asio::post(loop_.get_io_context(), loop_.bind_handler(lifetime_, [this, result] {
      finish_deferred_check(result.get());
    }));
  });
}

void DiskStorage::finish_deferred_check(bool is_intact) {
  is_structure_intact_ = is_intact;
  is_check_pending_ = false;
  boost::asio::post(writer_thread_, [this] { save_header(); });
  schedule_overwrite();
  start_commit();
  is_loading_ = true;
  if (load_after_check_) std::exchange(load_after_check_, nullptr)();
  is_loading_ = false;
}

void DiskStorage::run_after_check(std::function<void()> load) {
  if (!is_check_pending_) return load();
  load_after_check_ = std::move(load);
}

void DiskStorage::report_lost_commits() {
  // SQLite silently discards its write-ahead log from the first damaged frame on.
  const std::uint32_t expected_count = read_header(directory_).commit_count;
  const auto lost_count = static_cast<std::int32_t>(expected_count - writer_.get_commit_count());
  if (expected_count != 0 && lost_count > 0) {
    spdlog::error("{} lost its last {} synced transactions: it is damaged or is an older copy",
                  (directory_ / kDatabaseName).string(), lost_count);
  }
}

void DiskStorage::save_header() {
  commit_count_file_.clear();
  commit_count_file_.seekp(0) << fmt::format("{:10}\n{:10}\n", writer_.get_commit_count(),
                                             index_root_page_)
                              << std::flush;
}

bool DiskStorage::try_repair_database(CheckDepth depth, bool is_starting) {
  try {
    index_root_page_ = writer_.get_index_root_page();
    writer_.repair_database(depth, [this](const std::string& repair) {
      spdlog::error("{}: {}", (directory_ / kDatabaseName).string(), repair);
      index_root_page_ = writer_.get_index_root_page();
      save_header();
    });
    has_destroyed_values_ = true;  // A damaged free list may have suspended their overwrite.
    return true;
  } catch (const std::runtime_error& error) {
    if (is_starting && dynamic_cast<const UnreadableDisk*>(&error)) throw;
    spdlog::error("cannot check or repair the database: {}", error.what());
    return false;
  }
}

bool DiskStorage::try_read(const std::function<void()>& read) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    try {
      read();
      // A wrong page number in an interior page hides entries, but fails no read.
      if (is_check_due() && reader_.take_checksum_mismatch()) schedule_check();
      return true;
    } catch (const UnreadableDisk&) {
      throw;
    } catch (const std::runtime_error& error) {
      if (is_first_attempt) continue;
      if (is_loading_ && remaining_retry_count_-- > 0) {
        std::this_thread::sleep_for(kReadRetryInterval);
        continue;
      }
      const TimePoint now = EventLoop::read_clock();
      if (read_error_log_limit_.try_consume(now)) spdlog::error("read failed: {}", error.what());
      if (is_check_due()) schedule_check();
      return false;
    }
  }
}

bool DiskStorage::is_check_due() const {
  return !is_loading_ && EventLoop::read_clock() >= next_check_time_;
}

void DiskStorage::schedule_check() {
  next_check_time_ = EventLoop::read_clock() + check_interval_;
  check_interval_ = std::min(2 * check_interval_, kMaxCheckInterval);
  boost::asio::post(writer_thread_, [this] { try_repair_database(CheckDepth::interior_pages); });
}

DiskStorage::~DiskStorage() {
  is_closing_ = true;
  writer_thread_.join();
  if (is_check_pending_) try_repair_database(CheckDepth::interior_pages);
  batches_.erase(batches_.begin(), std::next(batches_.begin(), committing_count_));
  batches_.emplace_back();
  commit_batches(list_closed_batches());
  try {
    writer_.reserve_empty_log();
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot empty the write-ahead log: {}", error.what());
  }
}

std::optional<Storage::Value> DiskStorage::read_value(std::string_view key) {
  for (auto batch = batches_.rbegin(); batch != batches_.rend(); ++batch) {
    const auto found = batch->changes.find(key);
    if (found != batch->changes.end()) return found->second;
  }
  std::optional<Value> value;
  if (!try_read([&] { value = reader_.read_value(key); }) && is_loading_) {
    scan_keys(key, [](std::string_view) {});  // It throws unless the error is in a large value.
  }
  return value;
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

void DiskStorage::destroy_value(std::string_view key) {
  erase_value(key);
  batches_.back().destroyed_keys.emplace(key);
  batches_.back().should_clear_free_pages = true;
}

void DiskStorage::overwrite_free_space() {
  batches_.back().should_clear_free_pages = true;
  sync_writes([](const Result<>&) {});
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
  std::string next_key(prefix);
  const bool is_complete = try_read([&] {
    reader_.scan_index(prefix, std::string(next_key),
                       [&](std::string_view key, std::optional<Value> value) {
                         visit_changes_until(changes.upper_bound(key));
                         if (!changes.contains(key)) visit(key, std::move(value));
                         next_key.assign(key).push_back('\0');
                       });
  });
  if (!is_complete && is_loading_ && is_structure_intact_) {
    throw UnreadableDisk(fmt::format("cannot read {}", (directory_ / kDatabaseName).string()));
  }
  visit_changes_until(changes.end());
}

void DiskStorage::sync_writes(Callback<> on_synced) {
  batches_.back().on_synced = std::move(on_synced);
  batches_.emplace_back();
  if (committing_count_ == 0 && !is_check_pending_) start_commit();
}

std::uint64_t DiskStorage::get_missing_bytes(std::uint64_t write_bytes) {
  try {
    return compute_missing_bytes(write_bytes, write_bytes, 0, reader_.get_reusable_bytes());
  } catch (const std::runtime_error& error) {
    spdlog::error("cannot measure the free space: {}", error.what());
    return 0;
  }
}

std::uint64_t DiskStorage::compute_missing_bytes(std::uint64_t batch_bytes,
                                                 std::uint64_t max_value_bytes,
                                                 std::uint64_t pending_bytes,
                                                 std::uint64_t reusable_bytes) const {
  if (batch_bytes == 0) return 0;
  // SQLite needs room for its log even to erase, and small records such as withdrawals must fit
  // when video does not, however many of them have waited.
  const bool is_small = batch_bytes < (16 << 10) || max_value_bytes <= (4 << 10);
  const std::uint64_t required_bytes =
      pending_bytes + batch_bytes + (is_small ? record_reserve_bytes_ : 24 << 20);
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
      for (Batch* batch : batches) batch->result = apply_changes(*batch, transaction_bytes);
    });
    save_header();
    is_database_checked_ = false;
    // The damage may be in the free list or an interior page, and not in the erased value.
    if (writer_.has_damaged_keys()) try_repair_database(CheckDepth::interior_pages);
    if (has_destroyed_values_ || is_log_outdated_) schedule_overwrite();
  } catch (const std::runtime_error& error) {
    spdlog::error("write failed: {}", error.what());
    // Callers repeat failed writes, which then find an intact database.
    if (dynamic_cast<const CorruptDatabase*>(&error) && !is_database_checked_) {
      is_database_checked_ = try_repair_database(CheckDepth::all_leaves);
    }
    for (Batch* batch : batches) {
      batch->result = make_error(ErrorCode::storage_failure, error.what());
    }
  }
}

Result<> DiskStorage::apply_changes(const Batch& batch, std::uint64_t& transaction_bytes) {
  const Changes& changes = batch.changes;
  std::uint64_t batch_bytes = 0;
  std::uint64_t max_value_bytes = 0;
  for (const auto& [key, value] : changes) {
    if (!value) continue;
    std::uint64_t value_bytes = 0;
    for (const Buffer& buffer : *value) value_bytes += buffer.size();
    batch_bytes += value_bytes;
    max_value_bytes = std::max(max_value_bytes, value_bytes);
  }
  if (compute_missing_bytes(batch_bytes, max_value_bytes, transaction_bytes,
                            writer_.get_reusable_bytes()) > 0) {
    return make_error(ErrorCode::storage_failure,
                      fmt::format("the disk of {} is full", directory_.string()));
  }
  transaction_bytes += batch_bytes;
  for (const std::string& key : batch.destroyed_keys) writer_.destroy_value(key);
  if (batch.should_clear_free_pages) {
    writer_.request_page_clearing();
    has_destroyed_values_ = is_log_outdated_ = true;
  }
  for (const auto& [key, value] : changes) {
    if (value) {
      writer_.write_value(key, *value);
    } else {
      writer_.erase_value(key);
    }
  }
  return {};
}

void DiskStorage::schedule_overwrite() {
  if (is_closing_ || is_overwrite_queued_.exchange(true)) return;
  boost::asio::post(writer_thread_, [this] { overwrite_destroyed_values(); });
}

void DiskStorage::overwrite_destroyed_values() {
  is_overwrite_queued_ = false;
  try {
    has_destroyed_values_ = writer_.overwrite_destroyed_value([this] {
      try_repair_database(CheckDepth::overflow_chains);
    }) || writer_.clear_next_free_pages();
    if (has_destroyed_values_) {
      is_log_outdated_ = true;
      schedule_overwrite();
    } else if (is_log_outdated_) {
      writer_.reserve_empty_log();  // It has earlier copies of the pages.
      is_log_outdated_ = false;
    }
  } catch (const std::runtime_error& error) {
    spdlog::error("cannot overwrite erased video: {}", error.what());
  }
}

void DiskStorage::finish_commit() {
  std::list<Batch> finished;
  finished.splice(finished.end(), batches_, batches_.begin(),
                  std::next(batches_.begin(), committing_count_));
  start_commit();
  for (const Batch& batch : finished) batch.on_synced(batch.result);
}

}  // namespace ridgecast
