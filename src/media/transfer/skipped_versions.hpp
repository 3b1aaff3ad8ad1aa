#pragma once

#include "control/client.hpp"

namespace ridgecast::media {

/// A version that is in custody, but that an export cannot save.
struct SkippedVersion {
  ndn::Name versioned_name;
  std::string message;
};

void to_json(nlohmann::json& json, const SkippedVersion& version);

/// Returns the versions in `history` that are in custody and belong in an archive, in ascending
/// order: those of a feed, and a clip unless another version has replaced it. What a revocation's
/// cutoff excludes does not belong there.
std::vector<VersionHistory> list_archivable_versions(const NameHistory& history);

/// Explains why `version` of `name`, which is archivable, is not served.
SkippedVersion describe_unserved_version(const ndn::Name& name, const VersionHistory& version);

/// Returns the versions of the feed `name`, from `min_version` on, that the state of a key hides;
/// for a versioned name, up to its own.
std::vector<SkippedVersion> list_untrusted_feed_versions(control::Client& client,
                                                         const ndn::Name& name,
                                                         std::uint64_t min_version);

}  // namespace ridgecast::media
