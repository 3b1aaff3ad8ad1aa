#include "feed_ends.hpp"

#include <thread>

namespace ridgecast::cli {
namespace {

/// Poles count a revoked pole as silent until the revocation has reached them.
constexpr int kMaxInventoryAttemptCount = 4;
constexpr Duration kInventoryAttemptDelay = 1s;

}  // namespace

bool publish_measured_end(RecordSession& session, const Stream& feed) {
  const Generations generations = session.client.get_generations();
  Inventory inventory = session.client.take_inventory(feed);
  for (int count = 1; !inventory.has_origin && !inventory.is_complete(); ++count) {
    if (count == kMaxInventoryAttemptCount ||
        inventory.unreachable_pole_count + inventory.unseen_pole_count >= kCustodyCopyCount) {
      return false;
    }
    std::this_thread::sleep_for(kInventoryAttemptDelay);
    inventory = session.client.take_inventory(feed);
  }
  session.publish_record(sign_feed_end({.name = feed.name,
                                        .version = feed.version,
                                        .segment_count = inventory.get_segment_count(),
                                        .is_lower_bound = !inventory.is_end_certain(),
                                        .generations = generations},
                                       session.signer));
  return true;
}

std::vector<ndn::Name> end_interrupted_feeds(
    RecordSession& session, const ndn::Name& prefix,
    const std::function<bool(const VersionHistory&, const Stream&)>& should_end) {
  control::Client& client = session.client;
  std::vector<ndn::Name> ended_feeds;
  client.visit_history(prefix, [&](const NameHistory& history, Duration /*now*/) {
    if (std::ranges::none_of(history.versions, [](const VersionHistory& version) {
          return version.is_ended_by_expiry || version.is_ended_by_revocation;
        })) {
      return;
    }
    for (const StreamPtr& feed : client.list_versions(history.name).streams) {
      const auto version =
          std::ranges::find(history.versions, feed->version, &VersionHistory::version);
      if (version == history.versions.end()) continue;
      const bool needs_end = version->is_ended_by_revocation ||
                             (version->is_ended_by_expiry && feed->is_length_estimated);
      if (needs_end && should_end(*version, *feed) && publish_measured_end(session, *feed))
        ended_feeds.push_back(feed->versioned_name);
    }
  });
  return ended_feeds;
}

}  // namespace ridgecast::cli
