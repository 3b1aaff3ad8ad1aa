#include "lineup/csv/time_cells.hpp"

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <regex>
#include <span>

#include "runtime/failure.hpp"

namespace ridgecast {
namespace {

using std::chrono::hours;
using std::chrono::minutes;
using std::chrono::seconds;

/// It also bounds the recursion of std::regex.
constexpr std::size_t kMaxTimeCellSize = 80;
/// Timetables write the small hours of a festival day as 24:00 to 29:59.
constexpr int kMaxHour = 29;
constexpr int kMaxUtcOffsetHour = 14;
constexpr date::local_days kSpreadsheetEpoch{date::year(1899) / 12 / 30};
constexpr std::array<std::string_view, 12> kMonthNames{
    "january", "february", "march",     "april",   "may",      "june",
    "july",    "august",   "september", "october", "november", "december"};
constexpr std::array<std::string_view, 7> kWeekdayNames{
    "sunday", "monday", "tuesday", "wednesday", "thursday", "friday", "saturday"};

std::string normalize_cell(std::string_view text) {
  if (text.size() > kMaxTimeCellSize)
    throw_invalid_input("'{:.40}…' is not a date or a time", text);
  return boost::to_lower_copy(std::string(text));
}

int to_integer(const std::ssub_match& digits) { return digits.matched ? std::stoi(digits) : 0; }

std::optional<unsigned> find_name(std::span<const std::string_view> names,
                                  const std::string& word) {
  const auto found =
      std::ranges::find_if(names, [&](std::string_view name) { return name.starts_with(word); });
  if (word.size() < 3 || found == names.end()) return std::nullopt;
  return found - names.begin();
}

struct DateTokens {
  std::vector<std::string> numbers;
  std::optional<unsigned> month;
  std::optional<date::weekday> weekday;
  bool has_unknown_word = false;
  bool has_dots = false;
};

DateTokens split_date(std::string_view text) {
  static const std::regex kMidnight(R"([ t](0?0:00(:00)?|12:00(:00)? ?am)$)");
  static const std::regex kToken(R"((\d{1,8})(?:st|nd|rd|th)?|([^\d\s,./-]+))");
  const std::string cell = std::regex_replace(normalize_cell(text), kMidnight, "");
  DateTokens tokens{.has_dots = cell.find('.') != std::string::npos};
  for (std::sregex_iterator token(cell.begin(), cell.end(), kToken), end; token != end; ++token) {
    if ((*token)[1].matched) {
      tokens.numbers.push_back((*token)[1]);
    } else if (const auto month = find_name(kMonthNames, token->str())) {
      tokens.month = *month + 1;
    } else if (const auto weekday = find_name(kWeekdayNames, token->str())) {
      tokens.weekday = date::weekday(*weekday);
    } else {
      tokens.has_unknown_word |= token->str() != "of";
    }
  }
  return tokens;
}

std::optional<DateOrder> infer_order(const DateTokens& tokens) {
  if (tokens.month || tokens.numbers.size() < 2 || tokens.numbers[0].size() > 2)
    return std::nullopt;
  if (std::stoi(tokens.numbers[0]) > 12) return DateOrder::dmy;
  if (std::stoi(tokens.numbers[1]) > 12) return DateOrder::mdy;
  return tokens.has_dots ? std::optional(DateOrder::dmy) : std::nullopt;
}

/// Returns a date that is not ok() if `tokens` describe none.
date::year_month_day assemble_date(DateTokens tokens, std::string_view text,
                                   const DateContext& context) {
  std::vector<std::string>& numbers = tokens.numbers;
  if (!tokens.month && numbers.size() == 1) {
    const std::string digits = numbers[0];
    if (digits.size() == 5)
      return date::year_month_day(kSpreadsheetEpoch + date::days(std::stoi(digits)));
    if (digits.size() == 8) numbers = {digits.substr(0, 4), digits.substr(4, 2), digits.substr(6)};
  }
  const std::size_t min_count = tokens.month ? 1 : 2;
  if (tokens.has_unknown_word || numbers.size() < min_count || numbers.size() > min_count + 1)
    return date::year(0) / 0 / 0;
  std::optional<DateOrder> order = context.order ? context.order : infer_order(tokens);
  if (numbers[0].size() == 4) {
    std::rotate(numbers.begin(), numbers.begin() + 1, numbers.end());
    order = DateOrder::mdy;
  }
  if (!tokens.month) {
    if (!order && std::stoi(numbers[0]) != std::stoi(numbers[1])) {
      throw_invalid_input("'{}' may have the day or the month first; pass --date-order dmy or mdy",
                          text);
    }
    const auto month = numbers.begin() + (order == DateOrder::dmy ? 1 : 0);
    tokens.month = std::stoi(*month);
    numbers.erase(month);
  }
  if (*tokens.month > 12 || numbers[0].size() > 2 || numbers.back().size() > 4)
    return date::year(0) / 0 / 0;
  const date::month_day day = date::month(*tokens.month) / std::stoi(numbers[0]);
  if (numbers.size() == 2)
    return date::year(std::stoi(numbers[1]) + (numbers[1].size() == 2 ? 2000 : 0)) / day;
  const date::year year = date::year_month_day(context.today).year();
  const auto get_distance = [&](date::year_month_day candidate) {
    return std::chrono::abs(date::local_days(candidate) - context.today);
  };
  const std::array candidates{--date::year(year) / day, year / day, ++date::year(year) / day};
  return *std::ranges::min_element(candidates, {}, get_distance);
}

seconds to_time_of_day(double day_fraction) { return minutes(std::lround(day_fraction * 24 * 60)); }

}  // namespace

std::optional<DateOrder> infer_date_order(std::string_view text) {
  return infer_order(split_date(text));
}

bool is_date_text(std::string_view text) {
  if (text.size() > kMaxTimeCellSize) return false;
  const DateTokens tokens = split_date(text);
  const std::size_t min_number_count = tokens.month ? 1 : tokens.weekday ? 2 : 3;
  return !tokens.has_unknown_word && tokens.numbers.size() >= min_number_count;
}

date::local_days parse_date_cell(std::string_view text, const DateContext& context) {
  const DateTokens tokens = split_date(text);
  const date::year_month_day day = assemble_date(tokens, text, context);
  if (!day.ok() || day.year() < date::year(2000) || day.year() > date::year(2099))
    throw_invalid_input("'{}' is not a date; write it as 2027-07-23", text);
  if (tokens.weekday && *tokens.weekday != date::weekday(date::local_days(day)))
    throw_invalid_input("'{}' has the wrong weekday for {}", text, date::format("%F", day));
  return date::local_days(day);
}

TimeCell parse_time_cell(std::string_view text) {
  static const std::regex kSerial(R"((0(?=[.,](?![0-5]\d$))|\d{5})(?:[.,](\d+))?)");
  static const std::regex kTime(
      R"((?:(.*?\d.*?)(?:t|,? +(?:at +)?))?(\d\d?)(?:[:.h]?(\d\d)(?::(\d\d)(?:\.\d+)?)?)?)"
      R"( ?(?:([ap])\.?m\.?|(h|uhr))? ?(?:(z|utc)|([+-])(\d\d):?(\d\d))?)");
  static const std::regex kLeadingYear(R"(^\d{4})");
  const std::string cell = normalize_cell(text);
  if (cell == "noon" || cell == "midnight")
    return {"", hours(cell == "noon" ? 12 : 24), std::nullopt, TimeNotation::noon_or_midnight};
  std::smatch match;
  if (std::regex_match(cell, match, kSerial)) {
    const double day_fraction = std::stod("0." + match[2].str());
    return {match[1] == "0" ? "" : match[1].str(), to_time_of_day(day_fraction), std::nullopt,
            TimeNotation::day_fraction};
  }
  const bool is_time = std::regex_match(cell, match, kTime) &&
                       (match[3].matched || match[5].matched || match[6].matched);
  if (!is_time || to_integer(match[2]) > (match[5].matched ? 12 : kMaxHour) ||
      to_integer(match[3]) > 59 || to_integer(match[4]) > 59 ||
      to_integer(match[9]) > kMaxUtcOffsetHour) {
    throw_invalid_input("'{}' is not a time; write it as 21:30", text);
  }
  int hour = to_integer(match[2]);
  if (match[5].matched) hour = hour % 12 + (match[5] == "p" ? 12 : 0);
  TimeCell result{match[1],
                  hours(hour) + minutes(to_integer(match[3])) + seconds(to_integer(match[4]))};
  if (match[7].matched || match[8].matched) {
    result.utc_offset =
        (hours(to_integer(match[9])) + minutes(to_integer(match[10]))) * (match[8] == "-" ? -1 : 1);
  }
  const bool is_iso = result.utc_offset || std::regex_search(result.date_text, kLeadingYear);
  if (match[5].matched) {
    result.notation = TimeNotation::am_or_pm;
  } else if (cell.size() == 4 && cell.starts_with("0.")) {
    result.notation = TimeNotation::fraction_or_twenty_four_hour;
  } else if (hour <= 12 && *match[2].first != '0' && !is_iso && !match[6].matched &&
             cell.find('h', result.date_text.size()) == std::string::npos) {
    result.notation = TimeNotation::twelve_or_twenty_four_hour;
  }
  return result;
}

void resolve_notation(TimeCell& cell, const std::set<TimeNotation>& notations) {
  const bool has_twenty_four_hours = notations.contains(TimeNotation::twenty_four_hour);
  const auto minute_count = cell.time / minutes(1);
  if (cell.notation == TimeNotation::twelve_or_twenty_four_hour &&
      (!has_twenty_four_hours || notations.contains(TimeNotation::am_or_pm))) {
    throw_invalid_input("{}:{:02} may be before or after noon, and {}; add am or pm",
                        minute_count / 60, minute_count % 60,
                        has_twenty_four_hours ? "the other times use both a 12- and a 24-hour clock"
                                              : "no other time shows a 24-hour clock");
  }
  if (cell.notation != TimeNotation::fraction_or_twenty_four_hour) return;
  const seconds fraction_time = to_time_of_day(static_cast<double>(minute_count) / 100);
  if (notations.contains(TimeNotation::day_fraction) == has_twenty_four_hours) {
    throw_invalid_input(
        "'0.{0:02}' may be 00:{0:02} or, as a fraction of a day, {1}; write one of these",
        minute_count, date::format("%R", fraction_time));
  }
  if (!has_twenty_four_hours) cell.time = fraction_time;
}

seconds parse_length_cell(std::string_view text) {
  static const std::regex kLength(
      R"((?:(\d\d?) ?(?::|h(?:ours?|rs?)?) ?)?(?:(\d{1,3})(?::(\d\d)|[.,]0+)? ?(?:m|mins?|minutes)?)?)");
  const std::string cell = normalize_cell(text);
  std::smatch match;
  if (!std::regex_match(cell, match, kLength))
    throw_invalid_input("'{}' is not a length; write minutes, or 1:30", text);
  return hours(to_integer(match[1])) + minutes(to_integer(match[2])) +
         seconds(to_integer(match[3]));
}

std::pair<std::string, std::string> split_time_range(std::string_view text,
                                                     std::string_view end_text) {
  static const std::regex kRange(R"(((?:.*\d.* )??\d\d?(?:[:.h]?\d\d)?( ?[ap]m)?) ?(?:-|–|—|to) ?)"
                                 R"((\d\d?(?:[:.h]?\d\d)?( ?[ap]m)?))");
  const std::string cell = normalize_cell(text);
  std::smatch match;
  if (!std::regex_match(cell, match, kRange)) return {std::string(text), std::string(end_text)};
  if (match[4].matched && !match[2].matched)
    throw_invalid_input("the start in '{}' needs its own am or pm", text);
  // "16:30-04:00" with another end in `end_text` has a UTC offset.
  if (!end_text.empty() && parse_time_cell(end_text).time != parse_time_cell(match[3].str()).time)
    return {std::string(text), std::string(end_text)};
  return {match[1], match[3]};
}

}  // namespace ridgecast
