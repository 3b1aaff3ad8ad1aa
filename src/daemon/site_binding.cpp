#include "daemon/site_binding.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

#include "control/json.hpp"
#include "daemon/disk_release_host.hpp"
#include "daemon/release_config.hpp"
#include "directory/record_archive.hpp"
#include "directory/record_site.hpp"
#include "fleet/file_store.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"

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
  const bool has_releases = !order.empty() || has_boot_state(data_directory);
  if (has_releases && !fleet::verify_order(order, site)) remove_boot_state(data_directory);
  save_site_id(data_directory, site_id);
}

}  // namespace ridgecast
