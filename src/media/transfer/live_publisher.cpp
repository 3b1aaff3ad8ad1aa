#include "media/transfer/live_publisher.hpp"

#include <utility>

#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {
namespace {

/// 450 MB at 3 Mbit/s.
constexpr Duration kMaxBacklog = 20min;
/// Limits the load on a daemon whose disk stays full.
constexpr Duration kResendInterval = 1s;

}  // namespace

LivePublisher::LivePublisher(PublisherConnection& connection, StreamDescription description,
                             const MediaParameters& parameters)
    : connection_(connection), description_(std::move(description)) {
  description_.media_parameters = encode_media_parameters(parameters);
}

void LivePublisher::append_part(const std::vector<Bytes>& payloads) {
  // Only append_segment() starts a publication or empties the backlog, so the daemon gets either
  // all parts of a segment, or none on its present connection.
  if (!backlog_.empty() || !connection_.has_publication()) return;
  connection_.try_calls([&](control::Client& client) { client.append_part(payloads); });
}

void LivePublisher::append_segment(EncodedSegment segment) {
  backlog_.push_back(std::move(segment));
  if (backlog_.size() >= min_sent_backlog_size_) {
    const auto start_time = std::chrono::steady_clock::now();
    connection_.try_calls([this](control::Client& client) {
      synchronize_feed(client);
      connection_.report_status(versions_.back().get_status());
    });
    // What was encoded while a daemon hung joins the backlog first, where limit_memory() sees it.
    const auto encoded_count = (std::chrono::steady_clock::now() - start_time) / kSegmentDuration;
    min_sent_backlog_size_ = backlog_.empty() ? 0 : backlog_.size() + encoded_count;
  }
  limit_memory();
}

void LivePublisher::synchronize_feed(control::Client& client) {
  if (handled_disconnection_count_ != connection_.get_disconnection_count()) {
    finish_interrupted_versions(client);
    handled_disconnection_count_ = connection_.get_disconnection_count();
  }
  send_backlog(client);
  update_versions(client);
  resend_missing_segments(client);
}

void LivePublisher::finish_interrupted_versions(control::Client& client) {
  open_frame_count_ = 0;
  if (versions_.empty()) return;
  connection_.check_not_withdrawn(versions_.back().get_stream());
  // Viewers would stop at the end of a version that has no successor yet.
  if (!backlog_.empty()) connection_.start_publication(description_);
  versions_.remove_if([&](FeedVersion& version) {
    if (version.is_settled()) return false;
    // The record of a version that has no video left would only hide the earlier ones.
    if (version.get_kept_count() == 0 && !connection_.find_version_state(version.get_stream())) {
      version.abandon_version();
      return false;
    }
    PublicationStatus status;
    try {
      status = client.finish_interrupted_feed(version.describe_end(), connection_.get_identity(),
                                              version.get_acknowledged_count(),
                                              version.get_packet_size());
    } catch (const Failure& failure) {
      status.error = {failure.get_code(), failure.what()};
    }
    if (!update_version(version, status)) return true;
    version.return_excess_segments(backlog_);
    return false;
  });
}

void LivePublisher::send_backlog(control::Client& client) {
  while (!backlog_.empty()) {
    if (!connection_.has_publication()) connection_.start_publication(description_);
    const StreamPtr stream = client.select_version();
    if (!stream) {
      connection_.report_status(client.get_publication_status());
      client.wait_until_ready();
      continue;
    }
    if (versions_.empty() || versions_.back().get_stream().id != stream->id)
      versions_.emplace_back(stream, client.get_publication_status().packet_size);
    // A daemon that restarts out of range cannot know of a withdrawal, which must cover the version
    // that it begins too.
    if (!description_.first_version) description_.first_version = stream->version;
    const EncodedSegment& segment =
        versions_.back().add_segment(stream, std::move(backlog_.front()));
    backlog_.pop_front();
    open_frame_count_ += segment.frame_count;
    // A feed's short last segment has waited for the end of the input.
    const auto delay = segment.frame_count == kFramesPerSegment
                           ? std::optional(compute_feed_delay(segment.timing, get_monotonic_time()))
                           : std::nullopt;
    client.append_segment(segment.payloads, segment.timing.is_source_lost, backlog_.size(), delay);
    if (const auto notice = delay ? delay_reporter_.record_delay(*delay) : std::nullopt)
      connection_.report_notice(*notice);
  }
}

void LivePublisher::update_versions(control::Client& client) {
  const std::vector<PublicationStatus> statuses = client.list_publications();
  versions_.remove_if([&](FeedVersion& version) {
    const auto status = std::ranges::find_if(statuses, [&](const PublicationStatus& listed) {
      return listed.stream && listed.stream->id == version.get_stream().id;
    });
    return status != statuses.end() && !update_version(version, *status);
  });
}

bool LivePublisher::update_version(FeedVersion& version, const PublicationStatus& status) {
  if (!status.error) {
    version.update_status(status);
    return true;
  }
  if (&version == &versions_.back() && backlog_.empty()) throw Failure(*status.error);
  if (version.is_acknowledged()) return false;
  if (status.error->code != ErrorCode::withdrawn) {
    deferred_error_ = status.error;
    return false;
  }
  // The withdrawal or the retention period of an earlier version ends its custody on purpose. The
  // revocation of its key gives the same error code.
  const std::optional<VersionState> state = connection_.find_version_state(version.get_stream());
  if (state == VersionState::active || state == VersionState::untrusted) {
    deferred_error_ = {ErrorCode::unauthorized,
                       fmt::format("the key of {} was revoked or expired before its segments from "
                                   "{} on were acknowledged, so they may not be in custody",
                                   version.get_stream().versioned_name.to_uri(),
                                   version.get_acknowledged_count())};
  }
  return false;
}

void LivePublisher::resend_missing_segments(control::Client& client) {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_resend_time_) return;
  for (const FeedVersion& version : versions_) {
    for (const SegmentNumber number : version.get_status().missing_segments) {
      if (const EncodedSegment* segment = version.find_segment(number)) {
        client.resend_segment({version.get_stream().id, number}, segment->payloads);
        next_resend_time_ = now + kResendInterval;
      }
    }
  }
}

void LivePublisher::limit_memory() {
  constexpr std::size_t kMaxSegmentCount = kMaxBacklog / kSegmentDuration;
  if (backlog_.size() > kMaxSegmentCount) {
    throw Failure(ErrorCode::not_ready,
                  fmt::format("the daemon has been down for {} minutes, which were not published",
                              kMaxBacklog / 1min));
  }
  // A stalled disk must not end the feed. The daemon reports a dropped segment if it loses it.
  std::size_t free_count = kMaxSegmentCount - backlog_.size();
  for (auto version = versions_.rbegin(); version != versions_.rend(); ++version) {
    while (version->get_kept_count() > free_count) version->drop_oldest_segment();
    free_count -= version->get_kept_count();
  }
}

PublicationStatus LivePublisher::get_status() const {
  const auto unsettled = std::ranges::find_if_not(versions_, &FeedVersion::is_settled);
  const bool is_settled = unsettled == versions_.end();
  PublicationStatus status = (is_settled ? versions_.back() : *unsettled).get_status();
  status.is_safe_to_leave = is_settled;
  return status;
}

PublicationStatus LivePublisher::finish_feed() {
  PublicationStatus final_status = connection_.wait_for_custody([this](control::Client& client) {
    synchronize_feed(client);
    if (open_frame_count_ > 0)
      client.finish_publication(get_frames_duration(std::exchange(open_frame_count_, 0)));
    return get_status();
  });
  if (deferred_error_) throw Failure(*deferred_error_);
  SegmentNumber lost_count = 0;
  for (const FeedVersion& version : versions_) lost_count += version.count_lost_segments();
  if (lost_count > 0) {
    throw Failure(ErrorCode::storage_failure,
                  fmt::format("the daemon no longer has {} segments that have fewer than {} "
                              "custody copies, so they may be lost; the rest of {} is in custody",
                              lost_count, kCustodyCopyCount, description_.name.to_uri()));
  }
  return final_status;
}

}  // namespace ridgecast::media
