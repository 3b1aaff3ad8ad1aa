#pragma once

#include <atomic>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/thread_pool.hpp>
#include <fstream>
#include <list>
#include <map>

#include "base/token_bucket.hpp"
#include "runtime/disk_prefetcher.hpp"

namespace ridgecast {

/// The entries that a start may leave to a check in the background, during which commits wait.
struct DeferredCheck {
  /// In ascending order, each ending with '/'. No entry under them may be read or written before
  /// DiskStorage::run_after_check() has run its function.
  std::vector<std::string_view> key_prefixes;
  /// A smaller database is checked at once, which takes under 0.1 s on a card of 15 MB/s.
  std::uint64_t min_database_bytes = 256 << 20;
};

/// Storage in `directory`/store.db. Writes stay in memory until sync_writes() hands them to a
/// writer thread, which commits all waiting batches with one fsync. A value that cannot be read is
/// logged and treated as absent. Until the event loop runs, the node is loading its state and would
/// take an absent value for a deleted one, so reads are repeated, and throw UnreadableDisk unless
/// the error is confined to one large value.
class DiskStorage final : public Storage {
 public:
  /// Throws Failure if `directory` is in use, unreadable, unwritable or of another format version.
  /// A damaged database is repaired. A file with no entry to recover is renamed and kept, and the
  /// node starts with an empty store. Each such loss is logged as an error.
  DiskStorage(EventLoop& loop, const std::filesystem::path& directory,
              const DeferredCheck& deferred_check = {});
  /// Commits the remaining writes without running their callbacks.
  ~DiskStorage() override;

  std::optional<Value> read_value(std::string_view key) override;
  OperationHandle prefetch_values(const std::vector<std::string>& keys,
                                  const std::function<void()>& on_ready) override;
  void write_value(std::string_view key, Value value) override;
  void erase_value(std::string_view key) override;
  void destroy_value(std::string_view key) override;
  void overwrite_free_space() override;
  void scan_prefix(std::string_view prefix,
                   const std::function<void(std::string_view, const Value&)>& visit) override;
  void scan_keys(std::string_view prefix,
                 const std::function<void(std::string_view)>& visit) override;
  void sync_writes(Callback<> on_synced) override;
  std::uint64_t get_missing_bytes(std::uint64_t write_bytes) override;
  /// Calls `load` once all entries are checked: now, or from the event loop, which throws
  /// UnreadableDisk if the check or `load` cannot read the disk. It takes one function.
  void run_after_check(std::function<void()> load);
  bool is_check_pending() const { return is_check_pending_; }
  /// Lets small records use the space that is otherwise kept free. It must precede the first write.
  void disable_record_reserve() { record_reserve_bytes_ = 0; }

 private:
  /// An absent value erases its key.
  using Changes = std::map<std::string, std::optional<Value>, std::less<>>;
  struct Batch {
    Changes changes;
    std::set<std::string> destroyed_keys;
    bool should_clear_free_pages = false;
    Callback<> on_synced;
    Result<> result;  ///< Set by the writer thread.
  };

  void report_lost_commits();
  void save_header();
  void start_deferred_check();
  void finish_deferred_check(bool is_intact);
  /// Returns false if the repair fails. At the start it throws UnreadableDisk, and later it runs on
  /// the writer thread.
  bool try_repair_database(CheckDepth depth, bool is_starting = false);
  bool is_check_due() const;
  void schedule_check();
  /// Returns false if `read` keeps throwing.
  bool try_read(const std::function<void()>& read);
  /// `visit` gets no value for a key whose value is outside the index.
  void scan_index(std::string_view prefix,
                  const std::function<void(std::string_view, std::optional<Value>)>& visit);
  Changes collect_uncommitted_changes(std::string_view prefix) const;
  std::vector<Batch*> list_closed_batches();
  void start_commit();
  void commit_batches(const std::vector<Batch*>& batches);
  Result<> apply_changes(const Batch& batch, std::uint64_t& transaction_bytes);
  /// The transaction has `pending_bytes` before the batch of `batch_bytes`.
  std::uint64_t compute_missing_bytes(std::uint64_t batch_bytes, std::uint64_t max_value_bytes,
                                      std::uint64_t pending_bytes,
                                      std::uint64_t reusable_bytes) const;
  void finish_commit();
  /// Queues one step on the writer thread, so that commits take turns with it.
  void schedule_overwrite();
  void overwrite_destroyed_values();

  EventLoop& loop_;
  std::filesystem::path directory_;
  boost::asio::posix::stream_descriptor directory_lock_;
  SqliteDatabase writer_;
  SqliteDatabase reader_;
  /// A batch of small records is refused unless it leaves this much space.
  std::uint64_t record_reserve_bytes_ = 8 << 20;
  std::ofstream commit_count_file_;
  std::uint32_t index_root_page_ = SqliteDatabase::Header().index_root_page;
  bool is_database_checked_ = false;  ///< Since the last successful commit.
  /// These two belong to the writer thread. A failed overwrite is repeated after the next commit.
  bool has_destroyed_values_ = true;
  bool is_log_outdated_ = false;
  std::atomic<bool> is_overwrite_queued_ = false;
  std::atomic<bool> is_closing_ = false;
  bool is_loading_ = true;
  bool is_check_pending_ = false;
  std::function<void()> load_after_check_;
  /// False if the start found damage that it could not repair.
  bool is_structure_intact_ = false;
  /// All the reads that fail while loading share kReadRetryTimeout.
  std::int64_t remaining_retry_count_ = kReadRetryTimeout / kReadRetryInterval;
  /// A failed read or a wrong checksum starts a check of the database, at intervals that double.
  TimePoint next_check_time_;
  Duration check_interval_ = kReadRetryTimeout;
  TokenBucket read_error_log_limit_{10s, 10};
  std::optional<DiskPrefetcher> prefetcher_;  ///< Started on first use.
  /// Oldest first. The last one is open for writes.
  std::list<Batch> batches_{1};
  std::size_t committing_count_ = 0;
  Lifetime lifetime_;
  boost::asio::thread_pool writer_thread_{1};
};

}  // namespace ridgecast
