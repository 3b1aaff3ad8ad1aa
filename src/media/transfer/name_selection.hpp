#pragma once

#include "media/transfer/download_spool.hpp"
#include "media/transfer/selection.hpp"
#include "media/transfer/skipped_versions.hpp"

namespace ridgecast::media {

/// What a download of one name saves, and what it is known to leave out.
struct NameSelection {
  /// Oldest first; never empty.
  std::vector<Selection> parts;
  std::vector<SkippedVersion> skipped_versions;
  /// Why the node may not know all acknowledged versions of the name.
  std::optional<std::string> coverage_error;
  /// The requested name, if it is a feed and no range limits the selection.
  std::optional<ndn::Name> whole_feed_name;
  /// The versions in the spool that have been withdrawn since, and that the output may lose.
  std::map<StreamId, ndn::Name> withdrawn_versions;
  /// The streams in the spool that neither it nor the node describes.
  std::set<StreamId> unknown_streams;

  bool has_all_versions() const { return skipped_versions.empty() && !coverage_error; }
};

/// Selects `range` of a clip, or of all playable versions of a feed. If `name` has a version, the
/// later ones are left out. See Client::check_directory_coverage() for `spare_pole_count`.
NameSelection select_across_versions(control::Client& client, const ndn::Name& name,
                                     const TimeRange& range, unsigned spare_pole_count);

/// Adds to a selection of a whole feed the versions that `spool` has and that have wholly expired,
/// and lists the other streams of `spool` that are not selected.
void add_expired_versions(control::Client& client, const DownloadSpool& spool,
                          NameSelection& selection);

}  // namespace ridgecast::media
