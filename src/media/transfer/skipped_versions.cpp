#include "media/transfer/skipped_versions.hpp"

#include <boost/range/adaptor/reversed.hpp>

#include "content/naming.hpp"
#include "control/json.hpp"

namespace ridgecast::media {

void to_json(Json& json, const SkippedVersion& version) {
  json = {{"name", version.versioned_name}, {"message", version.message}};
}

std::vector<VersionHistory> list_archivable_versions(const NameHistory& history) {
  std::vector<VersionHistory> versions;
  bool is_replaced = false;
  for (const VersionHistory& version : boost::adaptors::reverse(history.versions)) {
    const bool is_in_custody = version.state == VersionState::active || version.is_hidden_by_key();
    if (is_in_custody &&
        (version.kind == StreamKind::live || (version.kind == StreamKind::clip && !is_replaced))) {
      versions.push_back(version);
    }
    is_replaced |= version.underlying_state == VersionState::active;
  }
  std::ranges::reverse(versions);
  return versions;
}

SkippedVersion describe_unserved_version(const ndn::Name& name, const VersionHistory& version) {
  const ndn::Name versioned_name = make_versioned_name(name, version.version);
  if (version.has_expired_key) {
    return {versioned_name,
            "it reached the poles after its key had expired; 'ridgecast set-time --to' an earlier "
            "time serves it"};
  }
  if (version.state != VersionState::untrusted)
    return {versioned_name, "this node lacks its record, or that of the source of the cut"};
  return {versioned_name,
          fmt::format("its key{} is revoked; 'ridgecast revoke --keep-before' serves it again",
                      version.ancestors.empty() ? "" : ", or that of the source of the cut,")};
}

std::vector<SkippedVersion> list_untrusted_feed_versions(control::Client& client,
                                                         const ndn::Name& name,
                                                         std::uint64_t min_version) {
  const ndn::Name content_name = get_content_name(name);
  const auto is_selected = [&](std::uint64_t version) {
    return version >= min_version && version <= parse_version(name).value_or(UINT64_MAX);
  };
  std::vector<SkippedVersion> skipped_versions;
  if (client.get_status().at("role") == "phone") {
    for (const std::uint64_t version : client.list_versions(content_name).untrusted_versions) {
      if (!is_selected(version)) continue;
      skipped_versions.push_back(
          {make_versioned_name(content_name, version), "its key is revoked or had expired"});
    }
    return skipped_versions;
  }
  for (const VersionHistory& version : client.get_history(content_name).versions) {
    if (version.kind == StreamKind::live && version.is_hidden_by_key() &&
        is_selected(version.version)) {
      skipped_versions.push_back(describe_unserved_version(content_name, version));
    }
  }
  return skipped_versions;
}

}  // namespace ridgecast::media
