#pragma once

#include <date/date.h>

#include <optional>
#include <set>
#include <string>

// Dates and times as spreadsheets save them. Each function throws Failure (invalid_input) with a
// message that lacks the line number.
namespace ridgecast {

enum class DateOrder : std::uint8_t { dmy, mdy };

struct DateContext {
  /// For a date such as 3/7/2027.
  std::optional<DateOrder> order;
  /// A date with no year gets the one that is nearest to this day.
  date::local_days today;
};

enum class TimeNotation : std::uint8_t {
  am_or_pm,
  noon_or_midnight,
  twenty_four_hour,
  day_fraction,
  /// `9:30`, which is also how a 12-hour clock shows 21:30.
  twelve_or_twenty_four_hour,
  /// `0.25`, which is 06:00 as a fraction of a day, and otherwise 00:25.
  fraction_or_twenty_four_hour,
};

struct TimeCell {
  /// The part of the cell before its time; empty if it has only a time.
  std::string date_text;
  /// From midnight. It may exceed 24 hours.
  std::chrono::seconds time{};
  std::optional<std::chrono::minutes> utc_offset;
  TimeNotation notation = TimeNotation::twenty_four_hour;
};

/// Returns the order of day and month that `text` proves, as 25/7/2027 does.
std::optional<DateOrder> infer_date_order(std::string_view text);
/// Returns true if `text` has the form of a date, whether or not that date exists.
bool is_date_text(std::string_view text);
date::local_days parse_date_cell(std::string_view text, const DateContext& context);
TimeCell parse_time_cell(std::string_view text);
/// Chooses the meaning of an ambiguous `cell` from the notations of all times in its file.
void resolve_notation(TimeCell& cell, const std::set<TimeNotation>& notations);
/// Accepts minutes, `1:30` and `1h 30m`.
std::chrono::seconds parse_length_cell(std::string_view text);
/// Returns the start and the end in a cell such as "21:00 - 22:30", or else `text` and `end_text`,
/// which is the row's end cell.
std::pair<std::string, std::string> split_time_range(std::string_view text,
                                                     std::string_view end_text);

}  // namespace ridgecast
