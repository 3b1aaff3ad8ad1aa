#include "daemon/site_binding.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

#include "control/json.hpp"
#include "custody/pole_roster.hpp"
#include "daemon/disk_release_host.hpp"
#include "daemon/release_config.hpp"
#include "directory/record_archive.hpp"
#include "directory/record_site.hpp"
#include "fleet/file_store.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"
#include "telemetry/alert_history.hpp"
#include "telemetry/neighbor_roster.hpp"
#include "telemetry/site_layout.hpp"

namespace ridgecast {
namespace {

constexpr const char* kSiteIdFile = "site-id";

/// Returns nothing if the file is absent or damaged.
std::optional<NodeId> read_site_id(const std::filesystem::path& data_directory) {
  std::uint64_t id = 0;
  if (std::ifstream(data_directory / kSiteIdFile) >> std::hex >> id) return NodeId{id};
  return std::nullopt;
}

void save_site_id(const std::filesystem::path& data_directory, NodeId site_id) {
  const std::filesystem::path temporary_path = data_directory / "site-id.partial";
  try {
    remove(temporary_path);
    create_file(temporary_path, format_id(site_id) + '\n', FileAccess::owner_only);
    rename_durably(temporary_path, data_directory / kSiteIdFile);
  } catch (const std::runtime_error& error) {
    // A node with a full disk still serves. Its next start examines the store again.
    spdlog::error("{}", error.what());
  }
}

/// A staged release has no signature, and a new site's order replaces that of the old one. So it is
/// taken for the site's only if `order` names it, or if it precedes the active release and the
/// store shows no other site.
bool is_release_of_site(fleet::ReleaseId release, const fleet::Order& order, bool has_other_site) {
  return release == order.active.get_id() || release == order.newest.get_id() ||
         (!has_other_site && get_release_number(release) < order.active.number);
}

/// These lists do not show the site of a pole. The node learns its own site's poles again, and
/// keeps from the roster those that its configuration shows to be the site's.
void erase_pole_lists(Storage& storage) {
  if (const auto roster = storage.read_value(custody::kRosterKey))
    storage.write_value(custody::kMixedRosterKey, *roster);
  std::vector<std::string> keys;
  for (const std::string_view prefix : {custody::kRosterKey, telemetry::kNeighborKeyPrefix,
                                        telemetry::kLayoutKeyPrefix, telemetry::kAlertKeyPrefix})
    storage.scan_keys(prefix, [&](std::string_view key) { keys.emplace_back(key); });
  for (const std::string& key : keys) storage.erase_value(key);
  storage.sync_writes([](const Result<>&) {});
}

}  // namespace

bool is_bound_to_site(const std::filesystem::path& data_directory, const Certificate& site) {
  return read_site_id(data_directory) == site.public_key.get_id();
}

void bind_to_site(const std::filesystem::path& data_directory, Environment& environment,
                  const Certificate& site) {
  if (is_bound_to_site(data_directory, site)) return;
  const NodeId site_id = site.public_key.get_id();
  std::set<NodeId> stored_ids;
  const auto add_id = [&](std::optional<NodeId> id) {
    if (id) stored_ids.insert(*id);
  };
  add_id(read_site_id(data_directory));
  directory::RecordArchive(environment, /*is_persistent=*/true)
      .scan_records([&](const auto& record) { add_id(directory::get_site_id(record)); });
  const Buffer order = fleet::read_order_packet(environment.storage);
  if (const auto data = ndn::decode_data(order)) add_id(get_signer_id(*data));

  // Earlier versions let two sites write one store. It opens for either, with that site's records.
  if (!stored_ids.empty() && !stored_ids.contains(site_id)) {
    apply_radio_settings({.data_directory = data_directory});
    throw_invalid_input(
        "data_directory {} belongs to site key {}, but site_certificate has key {}; restore that "
        "site's certificate and keys, or move the directory away to join the new site",
        data_directory.string(), format_id(*stored_ids.begin()), format_id(site_id));
  }
  const bool has_other_site = stored_ids.size() > 1;
  if (has_other_site) erase_pole_lists(environment.storage);
  if (const Result<fleet::Order> site_order = fleet::verify_order(order, site)) {
    remove_staged_releases(data_directory, [&](fleet::ReleaseId release) {
      return !is_release_of_site(release, *site_order, has_other_site);
    });
  } else if (!order.empty() || has_boot_state(data_directory)) {
    remove_boot_state(data_directory);
  }
  save_site_id(data_directory, site_id);
}

}  // namespace ridgecast
