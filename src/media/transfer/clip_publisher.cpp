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

}  // namespace

PublicationStatus publish_clip(PublisherConnection& connection,
                               const StreamDescription& description, ClipSpool* spool) {
  StreamPtr awaited;
  return connection.wait_for_custody([&](control::Client& client) {
    if (!connection.has_publication()) {
      // Until then the daemon cannot tell whether an earlier version is still playable.
      if (client.get_status().at("is_ready") == false) return PublicationStatus{};
      if (awaited) connection.check_not_withdrawn(*awaited);
      const auto existing =
          find_publication(client, description, connection.get_retention(), awaited);
      if (existing && (!existing->stream || (awaited && existing->stream->id == awaited->id)))
        return *existing;
      if (existing && connection.confirm_publication(existing->stream->id)) {
        awaited = existing->stream;
        return PublicationStatus{.segment_count = existing->segment_count};
      }
      connection.start_publication(description);
      if (spool != nullptr) {
        spool->read_segments([&](const auto& payloads) { client.append_segment(payloads); });
      }
      client.finish_publication(description.duration);
    }
    PublicationStatus status = client.get_publication_status();
    if (status.stream) awaited = status.stream;
    return status;
  });
}

}  // namespace ridgecast::media
