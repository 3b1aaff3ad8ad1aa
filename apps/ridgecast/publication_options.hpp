#pragma once

#include "media/transfer/publisher_connection.hpp"
#include "media_options.hpp"
#include "progress.hpp"

namespace ridgecast::cli {

/// Prints a line on standard error, over any line of progress. Any thread may call it.
void print_notice(const std::string& text);

/// The options and the output that publish and cut share.
struct PublicationOptions : CommonOptions {
  std::filesystem::path socket_path;
  std::string name;
  std::string title;
  std::filesystem::path key_path;
  std::optional<Duration> retention;
  std::optional<Duration> custody_timeout;

  /// Adds every option but NAME.
  void add_publication_options(CLI::App& command);
  /// The result shows the custody status on `progress`.
  media::PublishSettings load_settings(Progress& progress) const;
  /// The JSON result has the fields of `status` and those of `result`.
  void print_publication(const PublicationStatus& status, nlohmann::json result = {}) const;
};

}  // namespace ridgecast::cli
