#include "daemon/fallback_store.hpp"

#include <boost/scope_exit.hpp>

#include "base/memory_storage.hpp"
#include "daemon/site_binding.hpp"
#include "directory/record_store.hpp"
#include "fleet/file_store.hpp"
#include "runtime/disk_storage.hpp"
#include "runtime/failure.hpp"
#include "runtime/loop_fixture.hpp"
#include "runtime/sqlite_faults.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast {
namespace {

constexpr NodeId kRevokedKey{7};
constexpr directory::Age kRevocationAge = 1h;

/// The stores of a pole. Its destructor commits their writes.
struct PoleStores {
  PoleStores(const std::filesystem::path& directory, test::TestMesh& mesh)
      : storage(loop, directory),
        environment{loop.get_scheduler(), mesh.random, storage, observer},
        trust(mesh.site.certificate),
        records(environment, trust, NodeRole::relay),
        files(environment, mesh.site.certificate, [](std::uint64_t) {}) {}

  void add_record(const Buffer& packet) {
    loop.call_node([&] { records.add_records({{packet, {}, kRevocationAge}}, KeyRole::pole); });
  }

  EventLoop loop;
  NodeObserver observer;
  DiskStorage storage;
  Environment environment;
  TrustStore trust;
  directory::RecordStore records;
  fleet::FileStore files;
};

class FallbackMergeTest : public LoopFixture {
 protected:
  void add_order(PoleStores& stores, std::uint32_t sequence) {
    const fleet::Order order{.sequence = sequence,
                             .newest = {sequence, get_package_id(), get_config_id()}};
    ASSERT_TRUE(stores.files.accept_order(fleet::sign_order(order, mesh.site)));
    for (const Bytes& contents : {package, config}) {
      const fleet::FileId file = fleet::compute_file_id(contents);
      stores.files.store_block(file, 0, fleet::sign_block(contents, file, 0, mesh.site));
    }
  }

  void fill_fallback_store() {
    PoleStores fallback(fallback_directory, mesh);
    fallback.add_record(revocation);
    add_order(fallback, 2);
  }

  void expect_revocation(PoleStores& stores) {
    const auto record = stores.records.load_record(directory::get_fingerprint(revocation));
    ASSERT_TRUE(record);
    EXPECT_GE(record->age, kRevocationAge);
  }

  fleet::FileId get_package_id() const { return fleet::compute_file_id(package); }
  fleet::FileId get_config_id() const { return fleet::compute_file_id(config); }

  test::TestMesh mesh;
  const Bytes package = Bytes(5000, 1);
  const Bytes config = Bytes(10, 2);
  const Buffer revocation = *sign_revocation({.key_id = kRevokedKey}, mesh.site);
  const std::filesystem::path fallback_directory = get_fallback_directory(directory);
};

TEST_F(FallbackMergeTest, ThePolesStoreGetsTheRecordsOrderAndFiles) {
  fill_fallback_store();
  merge_fallback_store(directory, mesh.site.certificate);
  EXPECT_FALSE(exists(fallback_directory));
  PoleStores stores(directory, mesh);
  expect_revocation(stores);
  EXPECT_EQ(stores.files.get_order().sequence, 2);
  EXPECT_EQ(stores.files.get_block_count(get_package_id()), 1);
  EXPECT_EQ(stores.files.get_block_count(get_config_id()), 1);
}

TEST_F(FallbackMergeTest, ANewerOrderInThePolesStoreStays) {
  fill_fallback_store();
  {
    PoleStores stores(directory, mesh);
    add_order(stores, 3);
  }
  merge_fallback_store(directory, mesh.site.certificate);
  PoleStores stores(directory, mesh);
  expect_revocation(stores);
  EXPECT_EQ(stores.files.get_order().sequence, 3);
}

TEST_F(FallbackMergeTest, AnotherSitesCertificateRemovesNothing) {
  fill_fallback_store();
  {
    PoleStores stores(directory, mesh);
    bind_to_site(directory, stores.environment, *mesh.site.certificate);
  }
  const Identity other_site = create_site_identity(mesh.site.certificate->prefix, 0s, mesh.random);
  EXPECT_THROW(merge_fallback_store(directory, other_site.certificate), Failure);
  merge_fallback_store(directory, mesh.site.certificate);
  PoleStores stores(directory, mesh);
  expect_revocation(stores);
}

TEST_F(FallbackMergeTest, AFallbackStoreThatCannotBeOpenedStays) {
  const PoleStores locked_store(fallback_directory, mesh);
  merge_fallback_store(directory, mesh.site.certificate);
  EXPECT_TRUE(exists(fallback_directory / "store.db"));
}

TEST_F(FallbackMergeTest, AFallbackStoreStartsWithRevocationsAndTheOrder) {
  {
    PoleStores stores(directory, mesh);
    stores.add_record(revocation);
    add_order(stores, 1);
    save_fallback_seed(directory, stores.environment, mesh.site.certificate);
  }
  for (int start_count = 0; start_count < 2; ++start_count) {
    apply_fallback_seed(directory, mesh.site.certificate);
    PoleStores fallback(fallback_directory, mesh);
    expect_revocation(fallback);
    EXPECT_FALSE(fallback.records.has_site_records());
    EXPECT_EQ(fallback.files.get_order().sequence, 1);
    EXPECT_EQ(fallback.files.get_block_count(get_config_id()), 1);
    EXPECT_EQ(fallback.files.get_block_count(get_package_id()), 0);
  }
}

TEST_F(FallbackMergeTest, ASeedThatCannotBeSavedTakesNoDiskSpace) {
  MemoryStorage storage(loop.get_scheduler());
  NodeObserver observer;
  Environment source{loop.get_scheduler(), mesh.random, storage, observer};
  BOOST_SCOPE_EXIT_ALL() { test::set_sqlite_write_function(nullptr); };
  test::set_sqlite_write_function([](int, const void*, std::size_t, off_t) -> ssize_t {
    errno = ENOSPC;
    return -1;
  });
  save_fallback_seed(directory, source, mesh.site.certificate);
  EXPECT_FALSE(exists(directory / "fallback-seed"));
}

}  // namespace
}  // namespace ridgecast
