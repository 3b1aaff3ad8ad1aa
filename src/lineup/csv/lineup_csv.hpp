#pragma once

#include <date/tz.h>

#include "lineup/csv/time_cells.hpp"
#include "lineup/lineup.hpp"

namespace ridgecast {

struct ParsedLineup {
  /// In the order of their first rows.
  std::vector<LineupStage> stages;
  /// What was assumed or left out, each with its line.
  std::vector<std::string> warnings;
};

/// Throws Failure (invalid_input) unless the system's database has `name`.
const date::time_zone& locate_time_zone(const std::string& name);
/// Formats a Unix time in `zone` with the flags of date::format().
std::string format_local_time(std::chrono::seconds unix_time, const date::time_zone& zone,
                              const char* format);

/// Reads a table of sets. Throws Failure (invalid_input) with the line and the cause.
ParsedLineup parse_lineup_csv(std::string_view text, const date::time_zone& zone,
                              DateContext dates);

}  // namespace ridgecast
