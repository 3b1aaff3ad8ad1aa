#pragma once

#include "control/client.hpp"

namespace ridgecast::media {

struct PublishSettings {
  std::filesystem::path socket_path;
  std::optional<Identity> identity;  ///< Absent: the daemon signs with its own key.
  std::optional<std::chrono::seconds> retention;
  std::optional<Duration> custody_timeout;  ///< Absent: wait indefinitely.
  std::function<void(const PublicationStatus&)> on_status;
  std::function<void(const std::string&)> on_notice;
  /// See TranscodeOptions.
  unsigned part_count = 1;
};

/// A control connection that is opened again after the daemon restarts.
class PublisherConnection {
 public:
  /// Throws if no daemon listens, or if the daemon would refuse to publish `description`.
  PublisherConnection(PublishSettings settings, StreamDescription description);

  /// Runs `make_calls`, connecting first if necessary. Returns early if the daemon is unreachable
  /// or disconnects; an error that the daemon reports is thrown.
  void try_calls(const std::function<void(control::Client&)>& make_calls);
  /// Returns true if start_publication() was called since the last disconnection.
  bool has_publication() const { return has_publication_; }
  /// Returns how often the connection has been lost.
  unsigned get_disconnection_count() const { return disconnection_count_; }
  const std::optional<Identity>& get_identity() const { return settings_.identity; }
  std::optional<std::chrono::seconds> get_retention() const { return settings_.retention; }
  /// Must be called inside try_calls().
  void start_publication(const StreamDescription& description);
  /// Must be called inside try_calls(); see Producer::confirm_publication().
  bool confirm_publication(StreamId id) {
    return client_->confirm_publication(id, settings_.identity);
  }
  /// Must be called inside try_calls(), once the daemon is ready. Returns nothing if the daemon has
  /// no record of the version.
  std::optional<VersionState> find_version_state(const Stream& stream);
  /// As find_version_state(), but throws Failure if the version has been withdrawn.
  void check_not_withdrawn(const Stream& stream);
  /// Passes `status` to PublishSettings::on_status, or throws its error.
  void report_status(const PublicationStatus& status) const;
  void report_notice(const std::string& notice) const { settings_.on_notice(notice); }

  /// Polls `get_status`, across disconnections, until it is safe to leave.
  PublicationStatus wait_for_custody(
      const std::function<PublicationStatus(control::Client&)>& get_status);

 private:
  bool try_connect();

  PublishSettings settings_;
  std::unique_ptr<control::Client> client_;
  bool has_publication_ = false;
  unsigned disconnection_count_ = 0;
};

}  // namespace ridgecast::media
