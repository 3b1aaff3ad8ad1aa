#pragma once

#include "control/client.hpp"
#include "lineup/lineup.hpp"
#include "record_options.hpp"

namespace ridgecast::cli {

/// Returns the site's document of `kind`, which is empty if there is none.
ShowDocument fetch_site_document(control::Client& client, ShowKind kind);
/// Returns no records if the site's document already has `content`.
std::vector<Buffer> sign_site_document(RecordSession& session, ShowKind kind, ByteSpan content);
/// Throws Failure (not_found) if the site has none.
Lineup fetch_lineup(control::Client& client);
/// Returns the latest version of each feed.
std::vector<StreamPtr> fetch_feeds(control::Client& client);

}  // namespace ridgecast::cli
