#include "media/transfer/live_publisher.hpp"

#include <nlohmann/json.hpp>
#include <thread>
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
    connection_.report_status(client.get_publication_status());
  });
  if (kSegmentDuration * std::ssize(backlog_) > kMaxBacklog) {
    throw Failure(ErrorCode::not_ready,
                  fmt::format("the daemon has been down for {} minutes, which were not published",
                              kMaxBacklog / 1min));
  }
}

void LivePublisher::start_version(control::Client& client) {
  // A daemon knows the name's versions only after it has caught up with a neighbour.
  while (client.get_status().at("is_ready") == false) std::this_thread::sleep_for(50ms);
  description_.media_parameters = encode_media_parameters(parameters_);
  connection_.start_publication(description_);
  version_frame_count_ = 0;
}

void LivePublisher::send_backlog(control::Client& client) {
  for (; !backlog_.empty(); backlog_.pop_front()) {
    if (!connection_.has_publication()) start_version(client);
    client.append_segment(backlog_.front().payloads);
    version_frame_count_ += backlog_.front().frame_count;
  }
}

PublicationStatus LivePublisher::finish_feed() {
  return connection_.wait_for_custody([this](control::Client& client) {
    send_backlog(client);
    std::optional<PublicationStatus> latest;
    if (connection_.has_publication()) {
      if (version_frame_count_ > 0) {
        client.finish_publication(get_frames_duration(std::exchange(version_frame_count_, 0)));
      }
      latest = client.get_publication_status();
    }
    for (const PublicationStatus& status : client.list_publications()) {
      if (!status.stream || status.stream->name != description_.name) continue;
      const bool is_handing_over = status.fully_acknowledged_count < status.segment_count;
      if (!status.error && (is_handing_over || !latest)) latest = status;
    }
    if (!latest) throw Failure(ErrorCode::not_found, "the daemon restarted without the feed");
    return *latest;
  });
}

}  // namespace ridgecast::media
