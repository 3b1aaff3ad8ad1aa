#pragma once

#include "base/result.hpp"

/// An error's message completes the sentence "VALUE ...".
namespace ridgecast {

/// As a `decimal_mark`, makes both "1.234" and "1,234" ambiguous.
inline constexpr char kUnknownDecimalMark = '?';

/// Parses a length such as "1,234.5", "1 234,5" or "12.5 m". `decimal_mark` is the mark that the
/// file's other values use, or '\0'; it decides values such as "1,234".
Result<double> parse_metres(std::string_view text, char decimal_mark);

/// Returns the decimal mark that `text` certainly uses, or '\0'.
char find_decimal_mark(std::string_view text);

/// Parses a length without regard to the file's other values.
inline Result<double> parse_plain_number(std::string_view text) {
  return parse_metres(text, find_decimal_mark(text));
}

struct GeographicAxis {
  char positive_hemisphere;
  char negative_hemisphere;
  double limit_degrees;
};
inline constexpr GeographicAxis kLatitude{'N', 'S', 90};
inline constexpr GeographicAxis kLongitude{'E', 'W', 180};

/// Parses decimal degrees, or degrees, minutes and seconds, with a sign or a hemisphere letter.
Result<double> parse_degrees(std::string_view text, const GeographicAxis& axis);

}  // namespace ridgecast
