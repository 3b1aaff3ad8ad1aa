#include "media/transfer/clip_publisher.hpp"

#include <nlohmann/json.hpp>

namespace ridgecast::media {
namespace {

/// `media_parameters` includes the digest of a clip's payloads.
auto get_content_key(const StreamDescription& description) {
  const auto cut = description.cut.value_or(StreamDescription::Cut{});
  return std::tuple(description.name, description.kind, description.title,
                    description.media_parameters, description.segment_count, cut.source,
                    cut.first_segment, cut.parents);
}

std::optional<PublicationStatus> find_publication(control::Client& client,
                                                  const StreamDescription& description,
                                                  std::optional<std::chrono::seconds> retention,
                                                  const StreamPtr& awaited) {
  const std::vector<PublicationStatus> statuses = client.list_publications();
  for (const PublicationStatus& status : statuses) {
    if (awaited && status.stream && status.stream->id == awaited->id) return status;
  }
  for (const PublicationStatus& status : statuses) {
    // An upload that still awaits its version may be this clip; the next poll decides.
    if (!status.stream && !status.error && status.segment_count > 0) return PublicationStatus{};
    if (status.stream && get_content_key(*status.stream) == get_content_key(description) &&
        status.stream->retention == retention &&
        status.stream->version >= client.get_highest_version(description.name)) {
      return status;
    }
  }
  return std::nullopt;
}

/// Returns true if a higher version than that of `clip` has its name, although it had reached the
/// poles by `started_at`.
bool is_replaced_by_earlier_version(control::Client& client, const Stream& clip,
                                    std::chrono::steady_clock::time_point started_at) {
  const std::uint64_t highest_version = client.get_highest_version(clip.name);
  if (highest_version <= clip.version) return false;
  const NameHistory history = client.get_history(clip.name);
  // The queries can wait for the node, and the ages include that time.
  const auto elapsed = std::chrono::ceil<Duration>(std::chrono::steady_clock::now() - started_at);
  bool is_replaced = false;
  for (const VersionHistory& version : history.versions) {
    if (version.version <= clip.version || version.version > highest_version ||
        version.underlying_state != VersionState::active) {
      continue;
    }
    // An age is a lower bound, so this one may be a later publication.
    if (version.revisions.front().age <= elapsed) return false;
    is_replaced = true;
  }
  return is_replaced;
}

}  // namespace

PublicationStatus publish_clip(PublisherConnection& connection,
                               const StreamDescription& description, ClipSpool* spool) {
  StreamPtr awaited;
  bool is_reused = false;
  unsigned confirmed_disconnection_count = 0;
  const auto started_at = std::chrono::steady_clock::now();
  const auto start_version = [&](control::Client& client) {
    is_reused = false;
    connection.start_publication(description);
    if (spool != nullptr) {
      spool->read_segments([&](const auto& payloads) { client.append_segment(payloads); });
    }
    client.finish_publication(description.duration);
  };
  const auto poll_status = [&](control::Client& client) {
    if (!connection.has_publication()) {
      // Until then the daemon cannot tell whether an earlier version is still playable.
      if (client.get_status().at("is_ready") == false) return PublicationStatus{};
      if (awaited) connection.check_not_withdrawn(*awaited);
      const auto existing =
          find_publication(client, description, connection.get_retention(), awaited);
      if (existing && !existing->stream) return *existing;
      // A crash of the daemon can undo confirm_publication(), and so the renewal of the retention.
      const bool needs_confirmation =
          is_reused && connection.get_disconnection_count() != confirmed_disconnection_count;
      if (existing && awaited && existing->stream->id == awaited->id && !needs_confirmation)
        return *existing;
      if (existing && connection.confirm_publication(existing->stream->id)) {
        awaited = existing->stream;
        is_reused = true;
        confirmed_disconnection_count = connection.get_disconnection_count();
        return PublicationStatus{.segment_count = existing->segment_count};
      }
      start_version(client);
    }
    PublicationStatus status = client.get_publication_status();
    if (status.stream) awaited = status.stream;
    return status;
  };
  return connection.wait_for_custody([&](control::Client& client) {
    PublicationStatus status = poll_status(client);
    if (!status.is_safe_to_leave) return status;
    // The version was chosen by the records that the node had, perhaps out of range. Poles that
    // hold a reused one acknowledge it before the node has caught up.
    if (is_reused) client.check_directory_coverage();
    if (!is_replaced_by_earlier_version(client, *status.stream, started_at)) return status;
    awaited = nullptr;
    start_version(client);
    return PublicationStatus{.segment_count = status.segment_count};
  });
}

}  // namespace ridgecast::media
