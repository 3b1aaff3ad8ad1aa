#include <gtest/gtest.h>
#include <sqlite3.h>
#include <unistd.h>

#include <boost/scope_exit.hpp>
#include <csignal>
#include <fstream>
#include <sstream>

#include "base/random.hpp"
#include "runtime/disk_storage.hpp"
#include "runtime/free_list.hpp"
#include "runtime/loop_fixture.hpp"
#include "runtime/sqlite_faults.hpp"
#include "runtime/table_page.hpp"

namespace ridgecast {
namespace {

constexpr unsigned kStoredValueCount = 120;
/// Values below it are erased, so that the free list has pages.
constexpr unsigned kFirstKeptValue = 20;

class PageChecksumsTest : public LoopFixture {
 protected:
  PageChecksumsTest() {
    write_values(0, kStoredValueCount);
    erase_values(0, kFirstKeptValue);
    storage.reset();
  }

  /// Long keys give the index an interior page.
  static std::string make_key(unsigned index) { return fmt::format("{:0200}", index); }

  static Storage::Value make_random_value(unsigned index) {
    SeededRandom random(index);
    Bytes bytes(35'000);
    for (std::uint8_t& byte : bytes) byte = random.draw_index(256);
    return {Buffer(std::move(bytes))};
  }

  void open_storage() { storage.emplace(loop, directory); }

  /// A write that meets damage fails once, and starts the repair.
  void commit_changes(const std::function<void()>& change) {
    std::optional<Result<>> result;
    for (int attempt = 0; attempt < 2 && !(result && *result); ++attempt) {
      result.reset();
      change();
      storage->sync_writes([&](const Result<>& outcome) { result = outcome; });
      run_until([&] { return result.has_value(); });
    }
    EXPECT_TRUE(result.value());
  }

  void write_values(unsigned first, unsigned end) {
    commit_changes([&] {
      for (unsigned index = first; index < end; ++index)
        storage->write_value(make_key(index), make_random_value(index));
    });
  }

  void erase_values(unsigned first, unsigned end) {
    commit_changes([&] {
      for (unsigned index = first; index < end; ++index) storage->erase_value(make_key(index));
    });
  }

  std::vector<unsigned> list_lost_values(unsigned first, unsigned end) {
    std::vector<unsigned> indices;
    for (unsigned index = first; index < end; ++index) {
      const auto value = storage->read_value(make_key(index));
      if (!value || !std::ranges::equal(value->at(0), make_random_value(index).at(0)))
        indices.push_back(index);
    }
    return indices;
  }

  /// Writes more than the free list holds, and expects no loss among the values from `first` on.
  void expect_values_survive_writes(unsigned first = kFirstKeptValue) {
    write_values(kStoredValueCount, 2 * kStoredValueCount);
    open_storage();
    EXPECT_EQ(list_lost_values(first, 2 * kStoredValueCount), std::vector<unsigned>());
  }

  Bytes read_page(std::uint32_t number) {
    Bytes page(PageFile::kPageSize);
    std::ifstream(path)
        .seekg(static_cast<std::streamoff>((number - 1) * page.size()))
        .read(reinterpret_cast<char*>(page.data()), std::ssize(page));
    return page;
  }

  std::uint32_t read_page_number(std::uint32_t page, std::size_t offset) {
    return boost::endian::load_big_u32(&read_page(page)[offset]);
  }

  void write_page_number(std::uint32_t page, std::size_t offset, std::uint32_t number) {
    Bytes bytes;
    ByteWriter(bytes).write_integer(number);
    std::fstream(path).seekp(static_cast<std::streamoff>((page - 1) * PageFile::kPageSize + offset))
        << to_string_view(bytes);
  }

  std::size_t get_cell_offset(std::uint32_t interior_page, unsigned index) {
    return boost::endian::load_big_u16(&read_page(interior_page)[12 + 2 * index]);
  }

  /// Returns the leaf that has value `index`, and the first overflow page of that value.
  std::pair<std::uint32_t, std::uint32_t> locate_value(unsigned index) {
    const TablePage root = parse_table_page(3, read_page(3)).value();
    for (const std::uint32_t number : root.children) {
      const TablePage leaf = parse_table_page(number, read_page(number)).value();
      const auto id = std::ranges::find(leaf.ids, index + 1);
      if (id != leaf.ids.end())
        return {number, leaf.overflow_chains.at(id - leaf.ids.begin()).first_page};
    }
    throw std::out_of_range("no leaf has the value");
  }

  void redirect_overflow_chain(unsigned index, unsigned target_index) {
    const auto [leaf, first_page] = locate_value(index);
    Bytes pattern;
    ByteWriter(pattern).write_integer(first_page);
    const std::size_t offset = to_string_view(read_page(leaf)).rfind(to_string_view(pattern));
    write_page_number(leaf, offset, locate_value(target_index).second);
  }

  void damage_free_list() {
    write_page_number(read_page_number(1, kFreeListOffset), 8, locate_value(60).second);
  }

  /// Makes the entry of value `index` name the row of value `target_index`.
  void redirect_entry(unsigned index, unsigned target_index) {
    const std::string contents = read_database();
    const std::string entry = make_key(index) + static_cast<char>(index + 1);
    ASSERT_NE(contents.find(entry), std::string::npos);
    for (auto offset = contents.find(entry); offset != std::string::npos;
         offset = contents.find(entry, offset + 1)) {
      std::fstream(path)
          .seekp(static_cast<std::streamoff>(offset + entry.size() - 1))
          .put(static_cast<char>(target_index + 1));
    }
  }

  void damage_checksum(std::uint32_t page, std::uint8_t mask) {
    std::fstream file(path.string() + "-checksums");
    const std::streamoff offset = std::streamoff{4} * page;
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ mask));
  }

  std::string read_database() const {
    std::ostringstream contents;
    contents << std::ifstream(path).rdbuf();
    return contents.str();
  }

  void wait_for_overwrites() {
    // The storage has entries of its own until it has overwritten the values and the free pages.
    run_until([&] {
      bool has_entry = false;
      for (const char* prefix : {"destroyed/", "uncleared-pages/"})
        storage->scan_prefix(prefix, [&](const auto&...) { has_entry = true; });
      return !has_entry;
    });
  }

  /// Destroys the values from `first` to `end`, and waits until no page of the file has their
  /// bytes.
  void expect_values_are_overwritten(unsigned first, unsigned end) {
    commit_changes([&] {
      for (unsigned index = first; index < end; ++index) storage->destroy_value(make_key(index));
    });
    wait_for_overwrites();
    storage.reset();
    const std::string contents = read_database();
    for (unsigned index = first; index < end; ++index) {
      const Storage::Value value = make_random_value(index);
      for (const std::size_t offset : {0, 20'000, 34'000})
        EXPECT_EQ(contents.find(to_string_view(value[0]).substr(offset, 32)), std::string::npos)
            << index;
    }
    open_storage();
  }

  /// Makes the root at `root_page` name its first child in place of its last.
  void expect_repair_of_root_while_open(std::uint32_t root_page) {
    open_storage();
    write_values(kStoredValueCount, 2 * kStoredValueCount);
    open_storage();
    write_page_number(root_page, 8, read_page_number(root_page, get_cell_offset(root_page, 0)));
    // Any commit empties the reader's cache. An empty one leaves the writer's unchanged.
    commit_changes([] {});
    EXPECT_FALSE(storage->read_value(make_key(2 * kStoredValueCount - 1)));
    commit_changes([] {});
    EXPECT_EQ(list_lost_values(kFirstKeptValue, 2 * kStoredValueCount), std::vector<unsigned>());
  }

  std::filesystem::path path = directory / "store.db";
  std::optional<DiskStorage> storage{std::in_place, loop, directory};
};

TEST_F(PageChecksumsTest, FreeListEntryThatNamesAUsedPageLosesNothing) {
  damage_free_list();
  open_storage();
  expect_values_survive_writes();
}

TEST_F(PageChecksumsTest, FreeListThatIsDamagedWhileTheStoreIsOpenLosesNothing) {
  open_storage();
  damage_free_list();
  expect_values_survive_writes();
}

TEST_F(PageChecksumsTest, ChecksumsSurviveAKillBetweenCheckpoints) {
  const auto write_and_die = [&] {
    loop.get_io_context().notify_fork(boost::asio::io_context::fork_child);
    open_storage();
    commit_changes([&] { storage->write_value("small", {}); });
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(write_and_die(), ::testing::KilledBySignal(SIGKILL), "");
  write_page_number(3, get_cell_offset(3, 2), locate_value(60).second);
  open_storage();
  expect_values_survive_writes();
}

TEST_F(PageChecksumsTest, InteriorPageThatNamesAPageOfAValueLosesNothing) {
  write_page_number(3, get_cell_offset(3, 2), locate_value(60).second);
  open_storage();
  EXPECT_EQ(list_lost_values(kFirstKeptValue, kStoredValueCount), std::vector<unsigned>());
  expect_values_survive_writes();
}

TEST_F(PageChecksumsTest, IndexPageThatNamesAnotherLeafWhileTheStoreIsOpenLosesNothing) {
  open_storage();
  write_values(kStoredValueCount, 4 * kStoredValueCount);
  open_storage();
  write_page_number(2, 8, read_page_number(2, get_cell_offset(2, 0)));
  // This transaction displaces the root from the writer's cache.
  commit_changes([&] { storage->write_value("!", {Buffer(Bytes(2'000'000, 'x'))}); });
  write_values(4 * kStoredValueCount, 5 * kStoredValueCount);
  open_storage();
  EXPECT_EQ(list_lost_values(kFirstKeptValue, 5 * kStoredValueCount), std::vector<unsigned>());
}

TEST_F(PageChecksumsTest, ErasingAValueWhoseChainJoinsAnotherKeepsTheOther) {
  write_page_number(locate_value(kFirstKeptValue).second, 0, locate_value(60).second);
  open_storage();
  erase_values(kFirstKeptValue, kFirstKeptValue + 1);
  EXPECT_FALSE(storage->read_value(make_key(kFirstKeptValue)));
  expect_values_survive_writes(kFirstKeptValue + 1);
}

TEST_F(PageChecksumsTest, ErasingAValueWhoseLeafNamesAnotherChainKeepsTheOther) {
  redirect_overflow_chain(kFirstKeptValue, 60);
  open_storage();
  erase_values(kFirstKeptValue, kFirstKeptValue + 1);
  expect_values_survive_writes(kFirstKeptValue + 1);
}

TEST_F(PageChecksumsTest, DamagedLastLeafTakesNewRowsAndFreesNoOtherChain) {
  redirect_overflow_chain(kStoredValueCount - 1, 60);
  open_storage();
  write_values(kStoredValueCount - 1, kStoredValueCount);
  expect_values_survive_writes();
}

TEST_F(PageChecksumsTest, DamagedLastPageThatResemblesATrunkBlocksNoWrite) {
  open_storage();
  erase_values(0, kStoredValueCount);
  const auto write_zeros = [&] {
    storage->write_value("zeros", {Buffer(Bytes(kStoredValueCount * 40'000, 0))});
  };
  commit_changes(write_zeros);
  storage.reset();
  std::uint32_t number = parse_table_page(3, read_page(3)).value().overflow_chains.at(0).first_page;
  while (read_page_number(number, 0) != 0) number = read_page_number(number, 0);
  write_page_number(number, 4, 1);
  open_storage();
  commit_changes(write_zeros);
}

TEST_F(PageChecksumsTest, SeveralDamagedLeavesBlockNoWrite) {
  const std::vector<std::uint32_t> leaves = parse_table_page(3, read_page(3)).value().children;
  for (const std::size_t index : {std::size_t{0}, leaves.size() - 3, leaves.size() - 2})
    write_page_number(leaves[index], 0, 0);
  open_storage();
  erase_values(0, kStoredValueCount);
  write_values(0, kStoredValueCount);
  expect_values_survive_writes(0);
}

TEST_F(PageChecksumsTest, WrongChecksumsLoseNothing) {
  const std::string checksum_path = path.string() + "-checksums";
  const std::string wrong_slots(std::filesystem::file_size(checksum_path) - 8, 'x');
  std::fstream(checksum_path).seekp(8) << wrong_slots;
  open_storage();
  erase_values(kFirstKeptValue, 2 * kFirstKeptValue);
  expect_values_survive_writes(2 * kFirstKeptValue);
}

TEST_F(PageChecksumsTest, ErasingAnEntryThatNamesAnotherRowKeepsTheOther) {
  redirect_entry(kFirstKeptValue, kFirstKeptValue + 2);
  redirect_entry(kFirstKeptValue + 1, 100);
  open_storage();
  erase_values(kFirstKeptValue, kFirstKeptValue + 2);
  expect_values_survive_writes(kFirstKeptValue + 2);
  expect_values_are_overwritten(100, 101);
}

TEST_F(PageChecksumsTest, EntryThatNamesAnotherRowIsFoundWithoutChecksums) {
  redirect_entry(kFirstKeptValue, 100);
  std::filesystem::remove(path.string() + "-checksums");
  open_storage();
  write_values(kFirstKeptValue, kFirstKeptValue + 1);
  expect_values_survive_writes();
}

TEST_F(PageChecksumsTest, EntryThatIsDamagedWhileTheStoreIsOpenDeletesNoOtherRow) {
  open_storage();
  redirect_entry(kFirstKeptValue, 100);
  // This transaction displaces the entry from the writer's cache.
  commit_changes([&] { storage->write_value("z", {Buffer(Bytes(2'000'000, 'x'))}); });
  erase_values(kFirstKeptValue, kFirstKeptValue + 1);
  expect_values_survive_writes(kFirstKeptValue + 1);
}

TEST_F(PageChecksumsTest, ReadThroughADamagedTableRootStartsARepair) {
  expect_repair_of_root_while_open(3);
}

TEST_F(PageChecksumsTest, ReadThroughADamagedIndexRootStartsARepair) {
  expect_repair_of_root_while_open(2);
}

TEST_F(PageChecksumsTest, WrongChecksumsKeepNoDestroyedValue) {
  // The last leaf is checked at the start, and the other pages when a value is overwritten.
  damage_checksum(locate_value(kStoredValueCount - 1).first, 0xff);
  open_storage();
  expect_values_are_overwritten(100, kStoredValueCount);
  damage_checksum(locate_value(80).first, 0xff);
  expect_values_are_overwritten(70, 100);
  damage_checksum(locate_value(60).second, 0xff);
  expect_values_are_overwritten(2 * kFirstKeptValue, 70);
}

TEST_F(PageChecksumsTest, FlippedBitInAChecksumKeepsNoPagesOfAnErasedValue) {
  damage_checksum(locate_value(60).first, 4);
  damage_checksum(locate_value(80).second, 4);
  const auto file_size = std::filesystem::file_size(path);
  open_storage();
  erase_values(kFirstKeptValue, kStoredValueCount);
  write_values(0, kStoredValueCount - 1);
  storage.reset();
  EXPECT_EQ(std::filesystem::file_size(path), file_size);
}

TEST_F(PageChecksumsTest, DestroyingValuesWithJoinedChainsKeepsTheOthers) {
  redirect_overflow_chain(kFirstKeptValue, 60);
  write_page_number(locate_value(kFirstKeptValue + 1).second, 0, locate_value(80).second);
  write_page_number(locate_value(kFirstKeptValue + 2).second, 0, 2);
  open_storage();
  commit_changes([&] {
    for (unsigned index = 0; index < 3; ++index)
      storage->destroy_value(make_key(kFirstKeptValue + index));
  });
  expect_values_are_overwritten(110, kStoredValueCount);
  write_values(110, kStoredValueCount);
  expect_values_survive_writes(kFirstKeptValue + 3);
}

TEST_F(PageChecksumsTest, RepairThatFollowsAFailedOneRebuildsTheFreeList) {
  damage_checksum(read_page_number(1, kFreeListOffset), 0xff);
  damage_checksum(3, 0xff);
  SqliteDatabase database(path, SqliteDatabase::Role::writer);
  const std::uint64_t free_bytes = database.get_reusable_bytes();
  const auto fail_repair = [](const std::string& repair) { throw std::runtime_error(repair); };
  EXPECT_THROW(database.repair_database(CheckDepth::interior_pages, fail_repair),
               std::runtime_error);
  database.repair_database(CheckDepth::interior_pages, [](const std::string&) {});
  EXPECT_EQ(database.get_reusable_bytes(), free_bytes);
}

// The fixture's erasures have moved these rows.
TEST_F(PageChecksumsTest, DestroyedValueLeavesNoCopyInAFreedLeaf) {
  open_storage();
  expect_values_are_overwritten(kFirstKeptValue, 2 * kFirstKeptValue);
}

TEST_F(PageChecksumsTest, OverwriteOfFreeSpaceClearsEvictedValuesAlsoAcrossARestart) {
  // Their pages take several steps, and fill more than one trunk of the free list.
  constexpr unsigned kEvictedEnd = 700;
  open_storage();
  write_values(kStoredValueCount, kEvictedEnd);
  erase_values(kStoredValueCount, kEvictedEnd);
  storage->overwrite_free_space();
  open_storage();
  wait_for_overwrites();
  storage.reset();
  const std::string contents = read_database();
  for (unsigned index = kStoredValueCount; index < kEvictedEnd; index += 7) {
    const Storage::Value value = make_random_value(index);
    for (const std::size_t offset : {0, 20'000, 34'000})
      EXPECT_EQ(contents.find(to_string_view(value[0]).substr(offset, 32)), std::string::npos)
          << index;
  }
  open_storage();
  expect_values_survive_writes();
}

TEST_F(PageChecksumsTest, OverwriteOfFreeSpaceClearsRowsThatAnOldReleaseLeftInTheRoot) {
  Bytes root = read_page(3);
  const std::size_t first_offset = 12 + 2 * parse_table_page(3, root).value().ids.size();
  const std::size_t end_offset = boost::endian::load_big_u16(&root[5]);
  for (const std::size_t offset : {first_offset, end_offset - 4})
    write_page_number(3, offset, UINT32_MAX);
  std::filesystem::remove(path.string() + "-checksums");
  {
    SqliteDatabase database(path, SqliteDatabase::Role::writer);
    database.run_transaction([&] { database.request_page_clearing(); });
    EXPECT_TRUE(database.clear_next_free_pages());
  }
  std::ranges::fill(std::span(root).first(end_offset).subspan(first_offset), 0);
  EXPECT_EQ(read_page(3), root);
  open_storage();
  expect_values_survive_writes();
}

TEST_F(PageChecksumsTest, OverwriteOfFreeSpaceSparesAPageThatADamagedFreeListNames) {
  open_storage();
  damage_free_list();
  storage->overwrite_free_space();
  for (int step = 0; step < 3; ++step) commit_changes([] {});
  open_storage();
  EXPECT_EQ(list_lost_values(kFirstKeptValue, kStoredValueCount), std::vector<unsigned>());
}

TEST_F(PageChecksumsTest, UnreadableFreePagesAreReadOnceAndOverwritten) {
  static std::map<std::uint32_t, unsigned> failed_read_counts;
  failed_read_counts.clear();
  const std::uint32_t trunk = read_page_number(1, kFreeListOffset);
  for (std::size_t index = 0; index < 2 * kMaxUnreadablePageCount; ++index)
    failed_read_counts[read_page_number(trunk, 8 + 4 * index)] = 0;
  SqliteDatabase database(path, SqliteDatabase::Role::writer);
  database.run_transaction([&] { database.request_page_clearing(); });

  const auto set_read_function = [](decltype(&pread) function) {
    sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
    for (const char* name : {"pread", "pread64"})
      vfs->xSetSystemCall(vfs, name, reinterpret_cast<sqlite3_syscall_ptr>(function));
  };
  BOOST_SCOPE_EXIT_ALL(&) { set_read_function(nullptr); };
  set_read_function([](int descriptor, void* buffer, std::size_t size, off_t offset) -> ssize_t {
    const auto entry = failed_read_counts.find(offset / PageFile::kPageSize + 1);
    if (entry == failed_read_counts.end() || offset % PageFile::kPageSize != 0)
      return pread(descriptor, buffer, size, offset);
    ++entry->second;
    errno = EIO;
    return -1;
  });
  EXPECT_TRUE(database.clear_next_free_pages());
  EXPECT_FALSE(database.clear_next_free_pages());
  for (const auto& [number, count] : failed_read_counts) {
    EXPECT_EQ(count, 1) << number;
    EXPECT_TRUE(is_zero(read_page(number))) << number;
  }
}

TEST_F(PageChecksumsTest, PageClearingRepeatsAFailedWrite) {
  static off_t failing_offset;
  const std::uint32_t leaf = read_page_number(read_page_number(1, kFreeListOffset), 8);
  write_page_number(leaf, 100, 1);
  failing_offset = static_cast<off_t>((leaf - 1) * PageFile::kPageSize);
  SqliteDatabase database(path, SqliteDatabase::Role::writer);
  database.run_transaction([&] { database.request_page_clearing(); });
  {
    BOOST_SCOPE_EXIT_ALL() { test::set_sqlite_write_function(nullptr); };
    test::set_sqlite_write_function(
        [](int descriptor, const void* buffer, std::size_t size, off_t offset) -> ssize_t {
          if (offset != failing_offset) return pwrite(descriptor, buffer, size, offset);
          errno = EIO;
          return -1;
        });
    EXPECT_THROW(database.clear_next_free_pages(), Failure);
  }
  EXPECT_TRUE(database.clear_next_free_pages());
  EXPECT_TRUE(is_zero(read_page(leaf)));
}

// Expected to fail: see tests/open_bugs.cmake.
TEST_F(PageChecksumsTest, OverwriteOfFreeSpaceSparesAPageThatAnOldStoresFreeListNames) {
  damage_free_list();
  std::filesystem::remove(path.string() + "-checksums");
  {
    SqliteDatabase database(path, SqliteDatabase::Role::writer);
    database.run_transaction([&] { database.request_page_clearing(); });
    EXPECT_TRUE(database.clear_next_free_pages());
  }
  open_storage();
  EXPECT_EQ(list_lost_values(kFirstKeptValue, kStoredValueCount), std::vector<unsigned>());
}

TEST_F(PageChecksumsTest, DamagedFreeListSuspendsPageClearingUntilARequestOrARepair) {
  damage_free_list();
  SqliteDatabase database(path, SqliteDatabase::Role::writer);
  for (int request = 0; request < 2; ++request) {
    database.run_transaction([&] { database.request_page_clearing(); });
    EXPECT_THROW(database.clear_next_free_pages(), CorruptDatabase);
    EXPECT_FALSE(database.clear_next_free_pages());
  }
  database.repair_database(CheckDepth::interior_pages, [](const std::string&) {});
  EXPECT_TRUE(database.clear_next_free_pages());
  EXPECT_FALSE(database.read_value("uncleared-pages/1"));
}

TEST_F(PageChecksumsTest, FileThatAnInterruptedCheckpointHasExtendedIsNotDamaged) {
  SqliteDatabase database(path, SqliteDatabase::Role::writer);
  database.run_transaction([&] {
    for (unsigned index = 0; index < 2 * kFirstKeptValue; ++index)
      database.write_value(make_key(kStoredValueCount + index), make_random_value(index));
  });
  std::filesystem::resize_file(path, std::filesystem::file_size(path) + PageFile::kPageSize);
  EXPECT_NO_THROW(SqliteDatabase::check_first_page(path));
  EXPECT_NO_THROW(SqliteDatabase(path).check_tables());
}

TEST_F(PageChecksumsTest, WritesOfAReleaseWithoutChecksumsCauseNoRepair) {
  {
    SqliteDatabase database(path);
    database.run_transaction([&] {
      for (unsigned index = 0; index < kFirstKeptValue; ++index)
        database.write_value(make_key(index), make_random_value(index));
    });
  }
  const auto file_size = std::filesystem::file_size(path);
  open_storage();
  erase_values(0, kFirstKeptValue);
  write_values(0, kFirstKeptValue - 1);
  storage.reset();
  EXPECT_EQ(std::filesystem::file_size(path), file_size);
}

}  // namespace
}  // namespace ridgecast
