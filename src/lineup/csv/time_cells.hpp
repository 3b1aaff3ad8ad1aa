#pragma once

#include <date/date.h>

#include <optional>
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

struct TimeCell {
  /// The part of the cell before its time; empty if it has only a time.
  std::string date_text;
  /// From midnight. It may exceed 24 hours.
  std::chrono::seconds time{};
  std::optional<std::chrono::minutes> utc_offset;
};

/// Returns the order of day and month that `text` proves, as 25/7/2027 does.
std::optional<DateOrder> infer_date_order(std::string_view text);
/// Returns true if `text` has the form of a date, whether or not that date exists.
bool is_date_text(std::string_view text);
date::local_days parse_date_cell(std::string_view text, const DateContext& context);
TimeCell parse_time_cell(std::string_view text);
/// Accepts minutes, `1:30` and `1h 30m`.
std::chrono::seconds parse_length_cell(std::string_view text);
/// Returns the start and the end in a cell such as "21:00 - 22:30", or else `text` and `end_text`,
/// which is the row's end cell.
std::pair<std::string, std::string> split_time_range(std::string_view text,
                                                     std::string_view end_text);

}  // namespace ridgecast
