#include <fstream>

#include "runtime/disk_storage.hpp"
#include "runtime/loop_fixture.hpp"

namespace ridgecast {
namespace {

constexpr int kEntryCount = 300;

/// A store whose "bulk/" keys lie between those that a start reads at once.
class DeferredCheckTest : public LoopFixture {
 protected:
  DeferredCheckTest() {
    DiskStorage writer(loop, directory);
    for (const char* prefix : {"ages/", "bulk/", "records/"}) {
      for (int index = 0; index < kEntryCount; ++index)
        writer.write_value(make_key(prefix, index), {Buffer(Bytes(200, 'x'))});
    }
    writer.write_value("records/large", {Buffer(Bytes(20'000, 'x'))});
  }

  static std::string make_key(std::string_view prefix, int index) {
    return fmt::format("{}{:04}", prefix, index);
  }

  void open_storage() {
    storage.emplace(loop, directory,
                    DeferredCheck{.key_prefixes = {"bulk/"}, .min_database_bytes = 0});
  }

  int count_keys(std::string_view prefix) {
    int key_count = 0;
    storage->scan_keys(prefix, [&](std::string_view) { ++key_count; });
    return key_count;
  }

  /// Replaces the first byte of each copy of `key` in the file.
  void damage_key(std::string_view key, char first_byte) const {
    std::fstream file(directory / "store.db");
    const std::string contents(std::istreambuf_iterator<char>(file), {});
    ASSERT_NE(contents.find(key), std::string::npos);
    for (auto offset = contents.find(key); offset != std::string::npos;
         offset = contents.find(key, offset + 1))
      file.seekp(static_cast<std::streamoff>(offset)).put(first_byte);
  }

  std::optional<DiskStorage> storage;
};

TEST_F(DeferredCheckTest, OtherEntriesAreReadableAtOnceAndCommitsWaitForTheCheck) {
  open_storage();
  ASSERT_TRUE(storage->is_check_pending());
  EXPECT_EQ(count_keys("ages/"), kEntryCount);
  EXPECT_TRUE(storage->read_value("records/large"));
  std::vector<std::string> events;
  storage->write_value("records/new", {});
  storage->sync_writes(
      [&](const Result<>& result) { events.emplace_back(result ? "synced" : ""); });
  storage->run_after_check([&] { events.push_back(std::to_string(count_keys("bulk/"))); });
  EXPECT_TRUE(events.empty());
  run_until([&] { return events.size() == 2; });
  EXPECT_EQ(events, (std::vector<std::string>{"300", "synced"}));
}

TEST_F(DeferredCheckTest, DeferredEntriesAreRepairedBeforeTheyAreLoaded) {
  damage_key(make_key("bulk/", kEntryCount / 2), 'z');
  open_storage();
  ASSERT_TRUE(storage->is_check_pending());
  std::optional<int> key_count;
  storage->run_after_check([&] { key_count = count_keys("bulk/"); });
  run_until([&] { return key_count.has_value(); });
  EXPECT_EQ(key_count, kEntryCount - 1);
}

TEST_F(DeferredCheckTest, NoDamagedKeyHidesAnotherEntryFromTheStart) {
  const auto intact_path = directory / "intact";
  std::filesystem::create_directory(intact_path);
  const auto copy_store = [](const auto& source, const auto& destination) {
    for (const char* name : {"store.db", "store.db-checksums", "commit-count"}) {
      copy_file(source / name, destination / name,
                std::filesystem::copy_options::overwrite_existing);
    }
  };
  copy_store(directory, intact_path);
  for (const char* prefix : {"ages/", "bulk/", "records/"}) {
    for (const int index : {0, 1, 2, 3, 150, kEntryCount - 3, kEntryCount - 2, kEntryCount - 1}) {
      for (const char first_byte : {'A', 'z'}) {
        const std::string damaged_key = make_key(prefix, index);
        SCOPED_TRACE(damaged_key + first_byte);
        damage_key(damaged_key, first_byte);
        open_storage();
        for (const std::string_view early_prefix : {"ages/", "records/0"})
          EXPECT_EQ(count_keys(early_prefix), kEntryCount - damaged_key.starts_with(early_prefix));
        storage.reset();
        copy_store(intact_path, directory);
      }
    }
  }
}

TEST_F(DeferredCheckTest, WritesSurviveAStopBeforeTheCheck) {
  open_storage();
  storage->write_value("records/new", {});
  open_storage();
  EXPECT_TRUE(storage->read_value("records/new"));
}

}  // namespace
}  // namespace ridgecast
