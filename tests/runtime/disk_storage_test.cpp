#include "runtime/disk_storage.hpp"

#include <gmock/gmock.h>
#include <sqlite3.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include "base/memory_storage.hpp"
#include "base/random.hpp"
#include "runtime/failure.hpp"
#include "runtime/loop_fixture.hpp"
#include "support/test_seed.hpp"

namespace ridgecast {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using Strings = std::vector<std::string>;

Storage::Value make_value(std::size_t size, std::uint8_t fill = 'x') {
  return {Buffer(Bytes(size, fill)), Buffer(), Buffer(to_bytes("end"))};
}

Strings to_strings(const std::optional<Storage::Value>& value) {
  if (!value) return {"absent"};
  Strings strings;
  for (const Buffer& buffer : *value) strings.emplace_back(to_string_view(buffer));
  return strings;
}

std::vector<std::pair<std::string, Strings>> list_entries(Storage& storage,
                                                          std::string_view prefix) {
  std::vector<std::pair<std::string, Strings>> entries;
  storage.scan_prefix(prefix, [&](std::string_view key, const Storage::Value& value) {
    entries.emplace_back(key, to_strings(value));
  });
  return entries;
}

class DiskStorageTest : public LoopFixture {
 protected:
  void reopen_storage() { storage.emplace(loop, directory); }

  Result<> sync_writes() {
    std::optional<Result<>> result;
    storage->sync_writes([&](const Result<>& outcome) { result = outcome; });
    run_until([&] { return result.has_value(); });
    return result.value();
  }

  void overwrite_database(std::uint64_t offset, std::size_t size) {
    storage.reset();
    std::fstream(directory / "store.db").seekp(offset) << std::string(size, '\xa5');
  }

  std::optional<DiskStorage> storage{std::in_place, loop, directory};
};

TEST_F(DiskStorageTest, PrefetchCompletesLaterUnlessItIsCancelled) {
  storage->write_value("a", make_value(100'000));
  ASSERT_TRUE(sync_writes());
  Strings completions;
  OperationHandle cancelled =
      storage->prefetch_values({"a"}, [&] { completions.emplace_back("cancelled"); });
  OperationHandle kept = storage->prefetch_values({"a", "absent"}, [&] {
    kept.reset();
    completions.emplace_back("kept");
  });
  cancelled.reset();
  storage->write_value("a", make_value(1));
  EXPECT_EQ(completions, Strings());
  run_until([&] { return !kept; });
  EXPECT_EQ(completions, Strings{"kept"});
  EXPECT_EQ(to_strings(storage->read_value("a")), to_strings(make_value(1)));
}

TEST_F(DiskStorageTest, MatchesMemoryStorageWhileCommitsAreInFlight) {
  Scheduler scheduler;
  MemoryStorage expected(scheduler);
  SeededRandom random(get_test_seed());
  const auto draw_key = [&] {
    std::string key(random.draw_index(4), '\0');
    for (char& byte : key) byte = "\0a\xff"[random.draw_index(3)];
    return key;
  };
  for (int step = 0; step < 1500; ++step) {
    const std::string written_key = draw_key(), erased_key = draw_key(), read_key = draw_key();
    const auto value = step % 7 == 0 ? Storage::Value() : make_value(random.draw_index(4000), step);
    for (Storage* target : std::array<Storage*, 2>{&*storage, &expected}) {
      target->write_value(written_key, value);
      target->erase_value(erased_key);
    }
    if (step % 3 == 0) storage->sync_writes([](const Result<>& result) { EXPECT_TRUE(result); });
    if (step % 200 == 100) reopen_storage();
    loop.get_io_context().restart();
    loop.get_io_context().poll();
    ASSERT_EQ(to_strings(storage->read_value(read_key)), to_strings(expected.read_value(read_key)));
    ASSERT_EQ(list_entries(*storage, read_key), list_entries(expected, read_key));
  }
}

TEST_F(DiskStorageTest, KilledProcessKeepsExactlyTheSyncedWrites) {
  storage.reset();
  const auto write_and_die = [&] {
    loop.get_io_context().notify_fork(boost::asio::io_context::fork_child);
    reopen_storage();
    storage->write_value("synced", make_value(300'000));
    if (!sync_writes()) return;
    storage->erase_value("synced");
    storage->write_value("unsynced", make_value(1));
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(write_and_die(), ::testing::KilledBySignal(SIGKILL), "");
  reopen_storage();
  EXPECT_EQ(to_strings(storage->read_value("synced")), to_strings(make_value(300'000)));
  EXPECT_FALSE(storage->read_value("unsynced"));
}

TEST_F(DiskStorageTest, FailedWriteIsUndoneAndLaterWritesSucceed) {
  storage->write_value("kept", make_value(100));
  ASSERT_TRUE(sync_writes());
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit small_limit{1 << 20, original_limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small_limit);
  storage->erase_value("kept");
  storage->write_value("large", make_value(2 << 20));
  const Result<> result = sync_writes();
  setrlimit(RLIMIT_FSIZE, &original_limit);

  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::storage_failure);
  EXPECT_TRUE(storage->read_value("kept"));
  EXPECT_FALSE(storage->read_value("large"));
  storage->write_value("large", make_value(2 << 20));
  EXPECT_TRUE(sync_writes());
}

TEST_F(DiskStorageTest, DestroyedValuesLeaveTheFilesAlsoAcrossARestart) {
  for (int index = 0; index < 200; ++index) {
    storage->write_value(std::to_string(index),
                         make_value(index * std::size_t{500}, index % 2 ? 'D' : 'k'));
  }
  ASSERT_TRUE(sync_writes());
  for (int index = 1; index < 200; index += 2) storage->destroy_value(std::to_string(index));
  reopen_storage();
  EXPECT_FALSE(storage->read_value("199"));
  // The storage has entries of its own until it has cleared the free pages too.
  run_until([&] { return list_entries(*storage, "").size() == 100; });
  run_until([&] {
    return std::ranges::none_of(std::filesystem::directory_iterator(directory), [](auto& entry) {
      std::ostringstream contents;
      contents << std::ifstream(entry.path()).rdbuf();
      return contents.str().find(std::string(32, 'D')) != std::string::npos;
    });
  });
  EXPECT_EQ(to_strings(storage->read_value("198")), to_strings(make_value(99'000, 'k')));
}

TEST_F(DiskStorageTest, DamagedPageLosesOnlyTheValueThatUsesIt) {
  for (int index = 0; index < 20; ++index) {
    storage->write_value(std::to_string(index), make_value(100'000));
  }
  reopen_storage();
  overwrite_database(100 * 8192, 8192);
  reopen_storage();
  EXPECT_EQ(list_entries(*storage, "").size(), 19);
  for (int index = 0; index < 20; ++index) {
    storage->write_value(std::to_string(index), make_value(100'000));
  }
  EXPECT_TRUE(sync_writes());
  EXPECT_EQ(list_entries(*storage, "").size(), 20);
}

/// A store whose index has three levels, and free pages that hold erased entries.
class DamagedIndexTest : public DiskStorageTest {
 protected:
  static constexpr std::size_t kPageSize = 8192;
  static constexpr std::size_t kEntryCount = 1500;

  struct Page {
    std::size_t offset = 0;
    std::size_t entry_count = 0;
  };

  void SetUp() override {
    write_entries("key/");
    expected_entries = list_entries(*storage, "");
    write_entries("old/");
    for (const auto& entry : list_entries(*storage, "old/")) storage->erase_value(entry.first);
    reopen_storage();
  }

  Result<> write_entries(const std::string& prefix) {
    for (std::size_t index = 0; index < kEntryCount; ++index) {
      storage->write_value(prefix + std::to_string(index),
                           make_value(index % 5 == 0 ? 2000 : 400, index));
    }
    return sync_writes();
  }

  /// Returns the page that `selection`, the end of a query of the dbstat table, selects.
  Page find_page(const std::string& selection) {
    storage.reset();
    sqlite3* connection = nullptr;
    sqlite3_open((directory / "store.db").c_str(), &connection);
    Page page;
    sqlite3_exec(
        connection, ("SELECT pgoffset, ncell FROM dbstat WHERE " + selection).c_str(),
        [](void* result, int, char** columns, char**) {
          *static_cast<Page*>(result) = {std::stoul(columns[0]), std::stoul(columns[1])};
          return 0;
        },
        &page, nullptr);
    sqlite3_close(connection);
    EXPECT_GT(page.entry_count, 0) << selection;
    return page;
  }

  Page find_index_page(const std::string& path) {
    return find_page("name = 'entries' AND path = '" + path + "'");
  }

  /// Checks that `lost_count` entries are unreadable, and that they can be written again.
  void expect_recovery(std::size_t lost_count) {
    reopen_storage();
    const auto entries = list_entries(*storage, "key/");
    EXPECT_EQ(entries.size(), kEntryCount - lost_count);
    EXPECT_TRUE(std::ranges::includes(expected_entries, entries));
    EXPECT_EQ(list_entries(*storage, "old/").size(), 0);
    expect_recovery_of_all_keys();
  }

  void expect_recovery_of_all_keys() {
    EXPECT_TRUE(write_entries("key/"));
    reopen_storage();
    EXPECT_TRUE(list_entries(*storage, "key/") == expected_entries);
  }

  /// Returns the first column of the last row.
  std::string run_query(const std::string& sql) {
    sqlite3* connection = nullptr;
    sqlite3_open((directory / "store.db").c_str(), &connection);
    std::string text;
    sqlite3_exec(
        connection, sql.c_str(),
        [](void* result, int, char** columns, char**) {
          *static_cast<std::string*>(result) = columns[0];
          return 0;
        },
        &text, nullptr);
    sqlite3_close(connection);
    return text;
  }

  std::vector<std::pair<std::string, Strings>> expected_entries;
};

/// The parameter is the dbstat path of the root, an interior page or a leaf.
class DamagedIndexPageTest : public DamagedIndexTest,
                             public ::testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Levels, DamagedIndexPageTest,
                         ::testing::Values("/", "/001/", "/001/002/"));

TEST_P(DamagedIndexPageTest, WrongPageTypeLosesNothing) {
  overwrite_database(find_index_page(GetParam()).offset, 1);
  expect_recovery(0);
}

TEST_P(DamagedIndexPageTest, DestroyedPageLosesOnlyItsOwnEntries) {
  const Page page = find_index_page(GetParam());
  overwrite_database(page.offset, kPageSize);
  expect_recovery(page.entry_count);
}

TEST_P(DamagedIndexPageTest, KeyOutOfOrderLosesOnlyItsEntry) {
  const Page page = find_index_page(GetParam());
  std::string bytes(kPageSize, '\0');
  std::ifstream(directory / "store.db").seekg(page.offset).read(bytes.data(), kPageSize);
  overwrite_database(page.offset + bytes.rfind("key/"), 1);
  expect_recovery(1);
}

TEST_F(DamagedIndexTest, DamageWhileOpenIsRepairedAfterOneFailedWrite) {
  const Page page = find_index_page("/000/001/");
  reopen_storage();
  std::fstream(directory / "store.db").seekp(page.offset) << std::string(kPageSize, '\0');
  EXPECT_FALSE(write_entries("key/"));
  EXPECT_TRUE(write_entries("key/"));
  EXPECT_TRUE(list_entries(*storage, "") == expected_entries);
}

TEST_F(DamagedIndexTest, DamagedLastPageOfLargeValuesDoesNotBlockWrites) {
  const Page page = find_page("name = 'large_values' ORDER BY path DESC LIMIT 1");
  overwrite_database(page.offset, kPageSize);
  expect_recovery(page.entry_count);
}

TEST_F(DamagedIndexTest, DamagedFirstPageLosesNothingAndKeepsTheFreePages) {
  storage.reset();
  const auto file_size = std::filesystem::file_size(directory / "store.db");
  overwrite_database(0, kPageSize);
  expect_recovery(0);
  EXPECT_EQ(run_query("PRAGMA integrity_check"), "ok");
  EXPECT_EQ(std::filesystem::file_size(directory / "store.db"), file_size);
}

class DamagedHeaderTest : public DamagedIndexTest, public ::testing::WithParamInterface<int> {};
/// The write version, the reserved size, the page count, the vacuum mode and the text encoding.
INSTANTIATE_TEST_SUITE_P(Offsets, DamagedHeaderTest, ::testing::Values(18, 20, 30, 55, 59));

TEST_P(DamagedHeaderTest, FieldThatSqliteAcceptsLosesNothing) {
  storage.reset();
  std::fstream(directory / "store.db").seekp(GetParam()).put(GetParam() == 30 ? '\0' : '\3');
  expect_recovery(0);
}

TEST_F(DamagedIndexTest, DamagedFirstPageAfterARebuildOfTheIndexLosesNothing) {
  overwrite_database(find_index_page("/").offset, 1);
  expect_recovery(0);
  storage->write_value("key/0", make_value(7));
  overwrite_database(0, kPageSize);
  reopen_storage();
  EXPECT_EQ(to_strings(storage->read_value("key/0")), to_strings(make_value(7)));
  expect_recovery_of_all_keys();
}

TEST_F(DamagedIndexTest, DamagedFreeListIsRebuilt) {
  storage.reset();
  const std::string free_count = run_query("PRAGMA freelist_count");
  std::array<unsigned char, 4> trunk{};
  std::ifstream(directory / "store.db").seekg(32).read(reinterpret_cast<char*>(trunk.data()), 4);
  overwrite_database((boost::endian::load_big_u32(trunk.data()) - 1) * kPageSize, kPageSize);
  reopen_storage();
  EXPECT_EQ(run_query("PRAGMA freelist_count"), free_count);
  expect_recovery(0);
  EXPECT_EQ(run_query("PRAGMA integrity_check"), "ok");
}

TEST_F(DamagedIndexTest, DamagedLeavesOfLargeValuesLoseOnlyTheirValues) {
  std::vector<Page> pages;
  for (const char* order : {"ASC LIMIT 1", "DESC LIMIT 1", "DESC LIMIT 1 OFFSET 1"}) {
    pages.push_back(find_page(
        std::string("name = 'large_values' AND pagetype = 'leaf' ORDER BY path ") + order));
  }
  for (const Page& page : pages) overwrite_database(page.offset, kPageSize);
  reopen_storage();
  // The entries of the lost rows must not get these rows, nor erase them.
  storage->write_value("new", make_value(5000));
  expect_recovery(pages[0].entry_count + pages[1].entry_count + pages[2].entry_count);
  EXPECT_EQ(to_strings(storage->read_value("new")), to_strings(make_value(5000)));
}

/// A store whose table of large values has three levels. The parameter is an interior page's path.
class DamagedTablePageTest : public DamagedIndexTest,
                             public ::testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Levels, DamagedTablePageTest, ::testing::Values("/", "/001/"));

TEST_P(DamagedTablePageTest, DestroyedInteriorPageLosesNothing) {
  for (int index = 0; index < 3000; ++index) {
    storage->write_value("video/" + std::to_string(index), make_value(5000, index));
  }
  ASSERT_TRUE(sync_writes());
  const auto video = list_entries(*storage, "video/");
  const Page page = find_page(
      fmt::format("name = 'large_values' AND pagetype = 'internal' AND path = '{}'", GetParam()));
  overwrite_database(page.offset, kPageSize);
  expect_recovery(0);
  EXPECT_TRUE(list_entries(*storage, "video/") == video);
  EXPECT_EQ(run_query("PRAGMA integrity_check(large_values)"), "ok");
}

TEST_F(DamagedIndexTest, DestroyedFirstThreePagesLoseOnlyTheEntriesOfTheIndexRoot) {
  const Page root = find_index_page("/");
  overwrite_database(0, 3 * kPageSize);
  reopen_storage();
  const auto entries = list_entries(*storage, "key/");
  EXPECT_EQ(entries.size(), kEntryCount - root.entry_count);
  EXPECT_TRUE(std::ranges::includes(expected_entries, entries));
  expect_recovery_of_all_keys();
}

/// Makes SQLite's reads fail with EIO, from read `first_index` on, `count` times.
class ReadFault {
 public:
  ReadFault(int first_index, int count) {
    next_index = -first_index;
    failure_count = count;
    set_read_function(reinterpret_cast<sqlite3_syscall_ptr>(&read_or_fail));
  }
  ReadFault(const ReadFault&) = delete;
  ~ReadFault() { set_read_function(nullptr); }

  bool has_failed() const { return next_index > 0; }

 private:
  static void set_read_function(sqlite3_syscall_ptr function) {
    sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
    for (const char* name : {"pread", "pread64"}) vfs->xSetSystemCall(vfs, name, function);
  }
  static ssize_t read_or_fail(int descriptor, void* buffer, std::size_t size, off_t offset) {
    const int index = next_index++;
    if (index < 0 || index >= failure_count) return pread(descriptor, buffer, size, offset);
    errno = EIO;
    return -1;
  }

  static inline std::atomic<int> next_index;
  static inline std::atomic<int> failure_count;
};

TEST_F(DamagedIndexTest, ReadErrorsAtTheStartNeverHideAnEntry) {
  // Each start either fails or loads every entry.
  for (const int count : {1, 3}) {
    for (int first_index = 0;; first_index += 1 + first_index / 8) {
      storage.reset();
      const ReadFault fault(first_index, count);
      try {
        reopen_storage();
        ASSERT_TRUE(list_entries(*storage, "") == expected_entries) << first_index;
      } catch (const std::runtime_error&) {
        ASSERT_TRUE(fault.has_failed());
      }
      if (!fault.has_failed()) break;
    }
  }
  expect_recovery(0);
}

TEST_F(DamagedIndexTest, DiskThatFailsDuringTheCheckIsLeftUnchanged) {
  storage.reset();
  {
    const ReadFault fault(20, std::numeric_limits<int>::max());
    EXPECT_THROW(reopen_storage(), std::runtime_error);
  }
  expect_recovery(0);
}

TEST_F(DiskStorageTest, UnreadableDatabaseIsKeptAndReplaced) {
  storage->write_value("key", make_value(100'000));
  storage.reset();
  overwrite_database(0, std::filesystem::file_size(directory / "store.db"));
  reopen_storage();
  EXPECT_FALSE(storage->read_value("key"));
  storage->write_value("key", make_value(1));
  EXPECT_TRUE(sync_writes());
  EXPECT_TRUE(std::ranges::any_of(std::filesystem::directory_iterator(directory), [](auto& entry) {
    return entry.path().extension().string().starts_with(".corrupt") && entry.file_size() > 100'000;
  }));
}

TEST_F(DiskStorageTest, RefusesAnotherFormatVersion) {
  storage.reset();
  sqlite3* connection = nullptr;
  sqlite3_open((directory / "store.db").c_str(), &connection);
  sqlite3_exec(connection, "PRAGMA user_version = 99", nullptr, nullptr, nullptr);
  sqlite3_close(connection);
  EXPECT_THAT([&] { reopen_storage(); }, ThrowsMessage<Failure>(HasSubstr("format version 99")));
}

}  // namespace
}  // namespace ridgecast
