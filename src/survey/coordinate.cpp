#include "survey/coordinate.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <regex>

namespace ridgecast {
namespace {

constexpr std::size_t kMaxValueLength = 64;
constexpr double kMaxMetres = 1e8;

tl::unexpected<Error> reject_value(std::string reason) {
  return make_error(ErrorCode::invalid_input, std::move(reason));
}

Result<double> parse_decimal(std::string text) {
  boost::replace_all(text, ",", ".");
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || !std::isfinite(value)) {
    return reject_value("is not a number");
  }
  return value;
}

/// Removes the unit and the plus sign. Returns an empty string if `text` is too long for a number.
std::string normalise_value(std::string_view text) {
  std::string value(text.size() > kMaxValueLength ? "" : text);
  boost::replace_all(value, "\u2212", "-");
  if (value.starts_with('+')) value.erase(0, 1);
  if (value.ends_with('m')) value.pop_back();
  return boost::trim_copy(value);
}

/// Returns the character that may separate the thousands of `value`, or '\0'.
char find_group_separator(const std::string& value) {
  static const std::regex pattern(R"(-?[1-9]\d{0,2}([,. '])\d{3}(\1\d{3})*((?!\1)[.,]\d+)?)");
  std::smatch match;
  return std::regex_match(value, match, pattern) ? *match[1].first : '\0';
}

bool is_mark(char character) { return character == '.' || character == ','; }

}  // namespace

char find_decimal_mark(std::string_view text) {
  std::string value = normalise_value(text);
  std::erase(value, find_group_separator(value));
  const auto mark = std::ranges::find_if(value, is_mark);
  return mark != value.end() && parse_decimal(value) ? *mark : '\0';
}

Result<double> parse_metres(std::string_view text, char decimal_mark) {
  std::string value = normalise_value(text);
  char separator = find_group_separator(value);
  if (is_mark(separator) && std::ranges::count_if(value, is_mark) == 1) {
    if (separator != (decimal_mark == '\0' ? '.' : decimal_mark)) {
      return reject_value("is ambiguous: use a decimal point and no thousands separator");
    }
    separator = '\0';
  }
  std::erase(value, separator);
  Result<double> metres = parse_decimal(value);
  if (metres && std::abs(*metres) > kMaxMetres) return reject_value("is too large for metres");
  return metres;
}

Result<double> parse_degrees(std::string_view text, const GeographicAxis& axis) {
  std::string value = boost::to_upper_copy(normalise_value(text));
  for (const char* unit : {"°", "º", "′", "″", "’", "”", "'", "\"", ":"}) {
    boost::replace_all(value, unit, " ");
  }
  static const std::regex pattern(
      R"(([-NSEW]?) *([\d.,]+(?:E[-+]\d+)?)(?: +([\d.,]+))?(?: +([\d.,]+))? *([NSEW]?))");
  std::smatch match;
  if (!std::regex_match(value, match, pattern)) return reject_value("is not an angle");
  double degrees = 0;
  for (int index = 0; index < 3 && match[index + 2].matched; ++index) {
    const Result<double> part = parse_decimal(match[index + 2]);
    // Only the last part can have a fraction.
    const bool is_last_part = index == 2 || !match[index + 3].matched;
    if (!part || (index > 0 && *part >= 60) || (!is_last_part && *part != std::floor(*part)))
      return reject_value("is not an angle");
    degrees += *part / std::pow(60, index);
  }
  if (degrees > axis.limit_degrees) {
    return reject_value(fmt::format("exceeds {} degrees", axis.limit_degrees));
  }
  const std::string sign = match.str(1) + match.str(5);
  if (sign.empty() || sign == std::string{axis.positive_hemisphere}) return degrees;
  if (sign == "-" || sign == std::string{axis.negative_hemisphere}) return -degrees;
  return reject_value(fmt::format("must have a sign or one of the letters {} and {}",
                                  axis.positive_hemisphere, axis.negative_hemisphere));
}

}  // namespace ridgecast
