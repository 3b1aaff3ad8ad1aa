#pragma once

#include "directory/directory.hpp"

namespace ridgecast {

/// Returns each running feed that is the latest version of its name, from local state.
inline std::vector<StreamPtr> list_running_feeds(const Directory& directory) {
  std::vector<StreamPtr> feeds;
  for (const StreamId id : directory.list_unfinished_feeds()) {
    const StreamPtr feed = directory.find_stream(id).value_or(nullptr);
    if (!feed || !feed->is_running_feed()) continue;
    const std::optional<HeadVersion> head = directory.find_head(feed->name);
    if (head && head->version == feed->version) feeds.push_back(feed);
  }
  std::ranges::sort(feeds, {}, &Stream::name);
  return feeds;
}

struct ExpiredFeed {
  StreamPtr stream;
  Duration age{};
};

/// Returns each feed that is the latest version of its name, and that the expiry of its key has
/// ended less than `max_age` ago.
inline std::vector<ExpiredFeed> list_expired_feeds(const Directory& directory, Duration max_age) {
  std::vector<ExpiredFeed> feeds;
  for (const StreamId id : directory.list_unfinished_feeds()) {
    const std::optional<Duration> age = directory.find_unfinished_feed(id)->key_expiry_age;
    if (!age || *age >= max_age) continue;
    const StreamPtr feed = directory.find_stream(id).value_or(nullptr);
    if (!feed) continue;
    const std::optional<HeadVersion> head = directory.find_head(feed->name);
    if (head && head->version == feed->version) feeds.push_back({feed, *age});
  }
  return feeds;
}

}  // namespace ridgecast
