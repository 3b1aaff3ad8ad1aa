#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "decimal_integers.hpp"
#include "runtime/failure.hpp"

namespace ridgecast::cli {

struct CommandHelp {
  std::string name;
  std::string summary;
  std::vector<std::string> examples;  ///< Whole command lines.
};

/// The base of each subcommand's options.
struct CommonOptions {
  bool is_json = false;

  /// Prints the result on standard output: `json` with --json, else `text` and a newline.
  void print_result(const nlohmann::json& json, std::string_view text) const;
};

/// Adds a subcommand with --help alone, such as one that only groups other subcommands.
CLI::App& add_command_group(CLI::App& parent, const CommandHelp& help);

/// Adds a subcommand with --json, and returns it with the options to bind its arguments to. `run`
/// reports an error by throwing; `CLI::RuntimeError(status)` sets the exit status with no message.
template <std::derived_from<CommonOptions> Options>
std::pair<CLI::App&, Options&> add_command(CLI::App& parent, const CommandHelp& help,
                                           void (*run)(const Options&)) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command_group(parent, help);
  command.add_flag("--json", options->is_json, "Print the result or the error as JSON");
  command.callback([options, run] { run(*options); });
  return {command, *options};
}

/// Adds --socket, the daemon's control socket, which defaults to $RIDGECAST_SOCKET.
void add_socket_option(CLI::App& command, std::filesystem::path& socket_path);

/// Parses the command line, runs the subcommand, prints any error and returns the exit status.
int run_command_line(CLI::App& app, int argc, char** argv);

}  // namespace ridgecast::cli
