#include "daemon/fallback_store.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/executor_work_guard.hpp>

#include "daemon/site_binding.hpp"
#include "directory/record_store.hpp"
#include "directory/revocation_relay.hpp"
#include "fleet/file_store.hpp"
#include "runtime/disk_storage.hpp"
#include "runtime/failure.hpp"
#include "runtime/system_random.hpp"
#include "runtime/wall_clock.hpp"

namespace ridgecast {
namespace {

constexpr const char* kFallbackSeedDirectory = "fallback-seed";

/// A store that no node is using.
struct OfflineStore {
  explicit OfflineStore(const std::filesystem::path& directory) : storage(loop, directory) {}

  EventLoop loop;
  SystemRandom random;
  NodeObserver observer;
  DiskStorage storage;
  Environment environment{loop.get_scheduler(), random, storage, observer, read_wall_clock};
};

enum class CopyScope : std::uint8_t { seed, all };

bool is_seed_record(const Buffer& packet) {
  const auto record = decode_record(packet);
  return record && (directory::is_relayed_record(*record) ||
                    std::holds_alternative<TimeSetting>(record->body));
}

directory::Bundle load_aged_records(Environment& source, CopyScope scope) {
  const directory::RecordAges ages(source, /*is_persistent=*/true);
  directory::Bundle records;
  directory::RecordArchive(source, /*is_persistent=*/true).scan_records([&](const auto& record) {
    if (scope == CopyScope::seed && !is_seed_record(record.packet)) return;
    records.push_back(record);
    records.back().set_age_report(ages.get_report(directory::get_fingerprint(record.packet)));
  });
  return records;
}

/// Throws unless the records and the order are durable in `destination`. It verifies them as it
/// would a neighbour's.
void copy_site_state(Environment& source, OfflineStore& destination, const CertificatePtr& site,
                     CopyScope scope) {
  const directory::Bundle records = load_aged_records(source, scope);
  const auto skip_eviction = [](std::uint64_t) {};
  fleet::FileStore source_files(source, site, skip_eviction);
  fleet::FileStore files(destination.environment, site, skip_eviction);
  TrustStore trust(site);
  directory::RecordStore store(destination.environment, trust, NodeRole::relay);
  Result<> result;
  OperationHandle sync;
  destination.loop.call_node([&] {
    if (scope == CopyScope::all) {
      store.add_records(records, KeyRole::pole);
    } else {
      // Like a phone's records, a seed must not make the pole take its directory for the site's.
      for (const auto& record : records) std::ignore = store.add_offered_record(record);
    }
    sync = store.get_archive().sync_records([&](const Result<>& record_result) {
      result = record_result;
      files.merge_store(source_files, /*includes_packages=*/scope == CopyScope::all);
      destination.storage.sync_writes(
          [&](const Result<>&) { destination.loop.get_io_context().stop(); });
    });
  });
  const auto work = boost::asio::make_work_guard(destination.loop.get_io_context());
  destination.loop.run_until_stopped(/*wakeup_interval=*/1ms);
  get_or_throw(result);
  if (fleet::FileStore(destination.environment, site, skip_eviction).get_order_rank() <
      source_files.get_order_rank())
    throw Failure(ErrorCode::storage_failure, "the fleet order could not be written");
}

void try_store_action(std::string_view description, const std::function<void()>& action) {
  try {
    action();
  } catch (const std::runtime_error& error) {
    spdlog::error("fleet: cannot {}: {}", description, error.what());
  }
}

}  // namespace

std::filesystem::path get_fallback_directory(const std::filesystem::path& data_directory) {
  return data_directory / "fallback";
}

void save_fallback_seed(const std::filesystem::path& data_directory, Environment& source,
                        const CertificatePtr& site) {
  try_store_action("save the seed of the fallback store", [&] {
    // Another release may have written it in a format that this one cannot read.
    remove_all(data_directory / kFallbackSeedDirectory);
    try {
      OfflineStore seed(data_directory / kFallbackSeedDirectory);
      copy_site_state(source, seed, site, CopyScope::seed);
    } catch (const std::runtime_error&) {
      // Even an empty store reserves 1 MiB, which the launcher may need for its boot state.
      std::error_code error;
      remove_all(data_directory / kFallbackSeedDirectory, error);
      throw;
    }
  });
}

void apply_fallback_seed(const std::filesystem::path& data_directory, const CertificatePtr& site) {
  try_store_action("seed the fallback store", [&] {
    if (!exists(data_directory / kFallbackSeedDirectory)) return;
    OfflineStore seed(data_directory / kFallbackSeedDirectory);
    OfflineStore fallback(get_fallback_directory(data_directory));
    copy_site_state(seed.environment, fallback, site, CopyScope::seed);
  });
}

void merge_fallback_store(const std::filesystem::path& data_directory, const CertificatePtr& site) {
  const std::filesystem::path fallback_directory = get_fallback_directory(data_directory);
  if (std::error_code error; !exists(fallback_directory, error)) return;
  OfflineStore store(data_directory);
  // The fallback store may be what fills the disk, and only a successful merge removes it.
  store.storage.disable_record_reserve();
  // With another site's certificate, every record would fail its verification and be lost.
  bind_to_site(data_directory, store.environment, *site);
  try_store_action("merge the fallback store, so it stays until the next start", [&] {
    {
      OfflineStore fallback(fallback_directory);
      copy_site_state(fallback.environment, store, site, CopyScope::all);
    }
    remove_all(fallback_directory);
  });
}

}  // namespace ridgecast
