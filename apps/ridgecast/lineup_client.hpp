#pragma once

#include "control/client.hpp"
#include "lineup/lineup.hpp"

namespace ridgecast::cli {

/// Returns the site's document of `kind`, which is empty if there is none.
ShowDocument fetch_site_document(control::Client& client, ShowKind kind);
/// Throws Failure (not_found) if the site has none.
Lineup fetch_lineup(control::Client& client);
/// Returns the latest version of each feed.
std::vector<StreamPtr> fetch_feeds(control::Client& client);

}  // namespace ridgecast::cli
