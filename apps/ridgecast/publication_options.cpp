#include "publication_options.hpp"

#include "control/json.hpp"
#include "control/key_files.hpp"

namespace ridgecast::cli {
namespace {

std::string format_custody(const PublicationStatus& status) {
  std::string text =
      fmt::format("In custody: {} of {} segments playable, {} in full; backlog {:.1f} MB",
                  status.base_acknowledged_count, status.segment_count,
                  status.fully_acknowledged_count, static_cast<double>(status.backlog_bytes) / 1e6);
  // The newest segment of a healthy feed has no copy yet, so a count of 0 says nothing.
  if (status.min_copy_count > 0 && status.min_copy_count < kCustodyCopyCount)
    text += fmt::format(" with {} of {} copies", status.min_copy_count, kCustodyCopyCount);
  if (!status.storage_warning.empty()) text += "; " + status.storage_warning;
  return text;
}

}  // namespace

void print_notice(const std::string& text) {
  fmt::print(stderr, "{}{}\n", isatty(STDERR_FILENO) != 0 ? "\r\x1b[K" : "", text);
}

void PublicationOptions::add_publication_options(CLI::App& command) {
  command.add_option("--title", title, "Title in the catalogue");
  command.add_option("--key", key_path, "Publisher's private key (default: the daemon's own)")
      ->type_name("FILE");
  add_duration_option(command, "--retention", retention,
                      "Keep each segment for this long after its publication, such as 3d (default: "
                      "until withdrawn)");
  add_duration_option(command, "--timeout", custody_timeout,
                      "Exit with status 1 if custody takes longer (default: wait)");
  add_socket_option(command, socket_path);
}

media::PublishSettings PublicationOptions::load_settings(Progress& progress) const {
  media::PublishSettings settings{
      .socket_path = socket_path,
      .custody_timeout = custody_timeout,
      .on_status = [&](const auto& status) { progress.show_text(format_custody(status)); },
      .on_notice = print_notice};
  if (!key_path.empty()) settings.identity = load_identity(key_path);
  if (retention == 0s) throw_invalid_input("--retention must be greater than 0");
  if (retention) settings.retention = std::chrono::ceil<std::chrono::seconds>(*retention);
  return settings;
}

void PublicationOptions::print_publication(const PublicationStatus& status, Json result) const {
  result.update(status);
  print_result(result, fmt::format("Published {} ({:.1f} s). {} poles hold it: safe to leave.",
                                   status.stream->versioned_name.to_uri(),
                                   to_seconds(status.stream->duration), kCustodyCopyCount));
}

}  // namespace ridgecast::cli
