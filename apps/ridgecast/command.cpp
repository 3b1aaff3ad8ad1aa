#include "command.hpp"

#include <fmt/format.h>

#include "control/json.hpp"
#include "runtime/config.hpp"
#include "runtime/log_stream.hpp"

namespace ridgecast::cli {
namespace {

void print_json(const nlohmann::json& json) { fmt::print("{}\n", format_json(json, 2)); }

bool is_json_requested(const CLI::App& command) {
  const CLI::Option* flag = command.get_option_no_throw("--json");
  return (flag != nullptr && flag->count() > 0) ||
         std::ranges::any_of(command.get_subcommands(),
                             [](const CLI::App* child) { return is_json_requested(*child); });
}

/// CLI11 reports a missing subcommand or argument first, even if the user only misspelt it.
std::string describe_usage_error(const CLI::App& app, const CLI::ParseError& error) {
  const std::vector<std::string> unknown = app.remaining(true);
  if (unknown.empty()) return fmt::format("{} (see --help)", error.what());
  return fmt::format("unexpected argument '{}' (see --help)", unknown.front());
}

void print_error(const CLI::App& app, std::string_view code, std::string_view message) {
  fmt::print(stderr, "{}: error: {}\n", app.get_name(), message);
  if (!is_json_requested(app)) return;
  // Unlike print_json(), this cannot throw from the handler of another exception.
  std::puts(format_json({{"error", {{"code", code}, {"message", message}}}}, 2).c_str());
}

}  // namespace

void CommonOptions::print_result(const nlohmann::json& json, std::string_view text) const {
  if (is_json) return print_json(json);
  fmt::print("{}\n", text);
}

CLI::App& add_command_group(CLI::App& parent, const CommandHelp& help) {
  return *parent.add_subcommand(help.name, help.summary)
              ->footer(fmt::format(
                  "Examples:\n  {}\n\nExit status: 0 on success, 1 on failure, 2 for bad input.",
                  fmt::join(help.examples, "\n  ")));
}

void add_socket_option(CLI::App& command, std::filesystem::path& socket_path) {
  socket_path = kDefaultControlSocket;
  command.add_option("--socket", socket_path, "Control socket of the local ridgecastd")
      ->type_name("PATH")
      ->envname("RIDGECAST_SOCKET")
      ->default_str(kDefaultControlSocket);
}

int run_command_line(CLI::App& app, int argc, char** argv) {
  ignore_log_failures();
  try {
    app.parse(argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
      throw Failure(ErrorCode::storage_failure, "cannot write the result to standard output");
    return EXIT_SUCCESS;
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    print_error(app, to_string(ErrorCode::invalid_input), describe_usage_error(app, error));
    return kExitBadInput;
  } catch (const Failure& failure) {
    print_error(app, to_string(failure.get_code()), failure.what());
    return get_exit_status(failure);
  } catch (const std::exception& error) {
    print_error(app, "failure", error.what());
    return kExitFailure;
  }
}

}  // namespace ridgecast::cli
