#pragma once

#include <charconv>
#include <string>

// CLI11 converts integers with base 0, so it reads "0150" as 104. Its templates prefer these
// overloads to its own, if they are declared first: include CLI11 only through this header.
namespace CLI::detail {

bool parse_decimal(std::string_view text, auto& output) {
  if (text.starts_with('+')) text.remove_prefix(1);
  return std::from_chars(text.begin(), text.end(), output) ==
         std::from_chars_result{text.end(), {}};
}

// NOLINTBEGIN(google-runtime-int): one for each built-in type.
inline bool integral_conversion(const std::string& text, short& output) {
  return parse_decimal(text, output);
}
inline bool integral_conversion(const std::string& text, unsigned short& output) {
  return parse_decimal(text, output);
}
inline bool integral_conversion(const std::string& text, int& output) {
  return parse_decimal(text, output);
}
inline bool integral_conversion(const std::string& text, unsigned& output) {
  return parse_decimal(text, output);
}
inline bool integral_conversion(const std::string& text, long& output) {
  return parse_decimal(text, output);
}
inline bool integral_conversion(const std::string& text, unsigned long& output) {
  return parse_decimal(text, output);
}
// NOLINTEND(google-runtime-int)

}  // namespace CLI::detail

#include <CLI/CLI.hpp>
