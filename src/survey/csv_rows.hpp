#pragma once

#include <string>
#include <vector>

namespace ridgecast {

struct CsvRow {
  std::size_t line = 0;  ///< The first, if a quoted cell has several.
  std::vector<std::string> cells;
  /// The line begins with "# ", which `cells` omits.
  bool is_comment = false;

  /// Returns an empty string for a column that the row lacks.
  std::string_view get_cell(std::size_t column) const {
    return column < cells.size() ? std::string_view(cells[column]) : std::string_view();
  }
};

/// Returns the rows of `text` with trimmed cells, without empty rows. If `delimiter` is a space, a
/// run of spaces is one delimiter.
std::vector<CsvRow> split_csv_rows(std::string_view text, char delimiter);

}  // namespace ridgecast
