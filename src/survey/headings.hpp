#pragma once

#include <optional>

#include "survey/csv_rows.hpp"

namespace ridgecast {

using Keywords = std::initializer_list<std::string_view>;

/// Returns the lower-case words of `heading`: "GPSLatRef (2)" has "gps", "lat" and "ref".
std::vector<std::string> split_words(std::string_view heading);
bool has_word(std::string_view heading, Keywords keywords);

/// Returns the column whose heading has one of `keywords` and none of `excluded_words`. Prefers
/// earlier keywords, then shorter headings: "x (m)" before "x offset (m)".
std::optional<std::size_t> find_column(const CsvRow& header, Keywords keywords,
                                       Keywords excluded_words = {});

/// A heading that may name something else, such as "Photo name", yields to one such as "Pole" or
/// "ID".
struct LabelColumns {
  std::optional<std::size_t> preferred;
  /// The column that has yielded to `preferred`.
  std::optional<std::size_t> alternative;
};

/// Returns the columns that may name the poles.
LabelColumns find_label_columns(const CsvRow& header);

}  // namespace ridgecast
