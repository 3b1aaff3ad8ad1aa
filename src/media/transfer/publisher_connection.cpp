#include "media/transfer/publisher_connection.hpp"

#include <thread>

namespace ridgecast::media {
namespace {

constexpr Duration kPollInterval = 100ms;

}  // namespace

PublisherConnection::PublisherConnection(PublishSettings settings, StreamDescription description)
    : settings_(std::move(settings)) {
  get_or_throw(validate_description(description));
  // The daemon discards an unfinished clip, so this checks the request without publishing.
  description.kind = StreamKind::clip;
  control::Client(settings_.socket_path)
      .start_publication(description, settings_.identity, settings_.retention);
}

bool PublisherConnection::try_connect() {
  try {
    client_ = std::make_unique<control::Client>(settings_.socket_path);
    return true;
  } catch (const Failure&) {
    return false;
  }
}

void PublisherConnection::try_calls(const std::function<void(control::Client&)>& make_calls) {
  if (!client_ && !try_connect()) return;
  try {
    make_calls(*client_);
  } catch (const Failure&) {
    throw;
  } catch (const std::runtime_error& disconnection) {
    settings_.on_notice(fmt::format("Waiting for the daemon: {}", disconnection.what()));
    client_.reset();
    has_publication_ = false;
    ++disconnection_count_;
  }
}

void PublisherConnection::start_publication(const StreamDescription& description) {
  client_->start_publication(description, settings_.identity, settings_.retention,
                             settings_.part_count);
  has_publication_ = true;
}

std::optional<VersionState> PublisherConnection::find_version_state(const Stream& stream) {
  for (const VersionHistory& history : client_->get_history(stream.name).versions) {
    if (history.version == stream.version) return history.state;
  }
  return std::nullopt;
}

void PublisherConnection::check_not_withdrawn(const Stream& stream) {
  if (find_version_state(stream) >= VersionState::withdrawn)
    throw Failure(ErrorCode::withdrawn, stream.name.to_uri() + " was withdrawn");
}

void PublisherConnection::report_status(const PublicationStatus& status) const {
  if (status.error) throw Failure(*status.error);
  settings_.on_status(status);
}

PublicationStatus PublisherConnection::wait_for_custody(
    const std::function<PublicationStatus(control::Client&)>& get_status) {
  const auto start_time = std::chrono::steady_clock::now();
  PublicationStatus status;
  while (true) {
    try_calls([&](control::Client& client) { status = get_status(client); });
    if (status.is_safe_to_leave) return status;
    report_status(status);
    if (settings_.custody_timeout &&
        std::chrono::steady_clock::now() - start_time > *settings_.custody_timeout) {
      throw Failure(
          ErrorCode::timeout,
          fmt::format("not safe to leave: {} of {} segments have {} custody copies; the "
                      "daemon continues the hand-over while it runs",
                      status.fully_acknowledged_count, status.segment_count, kCustodyCopyCount));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace ridgecast::media
