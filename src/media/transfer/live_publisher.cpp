#include "media/transfer/live_publisher.hpp"

#include <utility>

namespace ridgecast::media {
namespace {

/// 450 MB at 3 Mbit/s.
constexpr Duration kMaxBacklog = 20min;

}  // namespace

void LivePublisher::append_segment(EncodedSegment segment) {
  backlog_.push_back(std::move(segment));
  connection_.try_calls([this](control::Client& client) {
    send_backlog(client);
    last_status_ = client.get_publication_status();
    connection_.report_status(last_status_);
  });
  if (kSegmentDuration * std::ssize(backlog_) > kMaxBacklog) {
    throw Failure(ErrorCode::not_ready,
                  fmt::format("the daemon has been down for {} minutes, which were not published",
                              kMaxBacklog / 1min));
  }
}

void LivePublisher::count_lost_segments(control::Client& client) {
  const auto is_last_version = [&](const PublicationStatus& status) {
    return status.stream && status.stream->id == last_status_.stream->id;
  };
  if (last_status_.stream && std::ranges::none_of(client.list_publications(), is_last_version)) {
    lost_count_ += last_status_.segment_count - last_status_.fully_acknowledged_count;
  }
  last_status_ = {};
}

void LivePublisher::start_version(control::Client& client) {
  // A daemon knows the name's versions only after it has caught up with a neighbour.
  client.wait_until_ready();
  count_lost_segments(client);
  description_.media_parameters = encode_media_parameters(parameters_);
  connection_.start_publication(description_);
  version_frame_count_ = 0;
}

void LivePublisher::send_backlog(control::Client& client) {
  for (; !backlog_.empty(); backlog_.pop_front()) {
    if (!connection_.has_publication()) start_version(client);
    client.append_segment(backlog_.front().payloads, backlog_.front().is_source_lost);
    version_frame_count_ += backlog_.front().frame_count;
  }
}

PublicationStatus LivePublisher::finish_feed() {
  PublicationStatus final_status = connection_.wait_for_custody([this](control::Client& client) {
    send_backlog(client);
    std::optional<PublicationStatus> latest;
    if (connection_.has_publication()) {
      if (version_frame_count_ > 0) {
        client.finish_publication(get_frames_duration(std::exchange(version_frame_count_, 0)));
      }
      latest = last_status_ = client.get_publication_status();
    }
    for (const PublicationStatus& status : client.list_publications()) {
      if (!status.stream || status.stream->name != description_.name) continue;
      const bool is_handing_over = status.fully_acknowledged_count < status.segment_count;
      if (!status.error && (is_handing_over || !latest)) latest = status;
    }
    if (!latest) throw Failure(ErrorCode::not_found, "the daemon restarted without the feed");
    return *latest;
  });
  if (lost_count_ > 0) {
    throw Failure(ErrorCode::storage_failure,
                  fmt::format("the daemon restarted without {} segments that had fewer than {} "
                              "custody copies, so they may be lost; the rest of {} is in custody",
                              lost_count_, kCustodyCopyCount, description_.name.to_uri()));
  }
  return final_status;
}

}  // namespace ridgecast::media
