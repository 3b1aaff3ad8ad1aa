#pragma once

#include "command.hpp"
#include "media/transfer/segment_range.hpp"

/// What publish, cut, get and export share.
namespace ridgecast::cli {

/// Parses seconds ("90"), a number with a unit ("20s", "1.5m", "2h", "3d") or "[H:]M:S".
Duration parse_duration(const std::string& option_name, const std::string& text);

/// Parses a date and time, "DURATION ago" or "now" to a Unix time that is not in the future.
Duration parse_past_time(const std::string& option_name, const std::string& text);

/// `target` is a Duration or an optional one.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, auto& target,
                                 const std::string& help) {
  const auto assign = [name, &target](const std::string& text) {
    target = parse_duration(name, text);
  };
  return command.add_option_function<std::string>(name, assign, help)->type_name("TIME");
}

/// Adds --start, --last and --duration.
void add_range_options(CLI::App& command, media::TimeRange& range);

/// Returns a function that reports whether SIGINT or SIGTERM has arrived. Only the first signal of
/// each kind is caught: a second one ends the process.
std::function<bool()> catch_stop_signals();

}  // namespace ridgecast::cli
