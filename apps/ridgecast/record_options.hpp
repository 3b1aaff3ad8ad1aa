#pragma once

#include "control/client.hpp"
#include "control/json.hpp"
#include "key_options.hpp"

namespace ridgecast::cli {

/// The options of a subcommand that signs directory records and hands them to the local node.
struct RecordOptions : CommonOptions {
  std::filesystem::path socket_path;
  std::filesystem::path key_path = KeyDirectoryOptions().get_site_key_path();

  void add_record_options(CLI::App& command, const std::string& key_help);
};

/// The key and the connection of such a subcommand.
struct RecordSession {
  explicit RecordSession(const RecordOptions& record_options);

  void publish_record(const Result<Buffer>& record);
  /// `versions` is in ascending order. See Withdrawal::covers_continuations.
  void withdraw_versions(const ndn::Name& name, std::span<const std::uint64_t> versions,
                         bool covers_continuations);
  /// As CommonOptions::print_result(), with a warning if the records cannot spread.
  void print_result(const Json& json, std::string_view text);

  const RecordOptions& options;
  Identity signer;
  control::Client client;
};

}  // namespace ridgecast::cli
