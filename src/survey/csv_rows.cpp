#include "survey/csv_rows.hpp"

#include <csv.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <utility>

namespace ridgecast {
namespace {

struct RowCollector {
  bool should_skip_empty_cells = false;
  /// Of the current row.
  std::size_t first_line = 1;
  bool is_in_row = false;
  std::vector<std::string> cells;
  std::vector<CsvRow> rows;
};

void append_cell(void* data, std::size_t size, void* context) {
  auto& collector = *static_cast<RowCollector*>(context);
  std::string cell(std::string_view(static_cast<const char*>(data), size));
  boost::replace_all(cell, "\u00a0", " ");
  boost::replace_all(cell, "\u202f", " ");
  boost::trim(cell);
  if (!cell.empty() || !collector.should_skip_empty_cells) collector.cells.push_back(cell);
}

void finish_row(int /*terminator*/, void* context) {
  auto& collector = *static_cast<RowCollector*>(context);
  CsvRow row{collector.first_line, std::exchange(collector.cells, {})};
  collector.is_in_row = false;
  while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
  if (row.cells.empty()) return;
  std::string& first_cell = row.cells[0];
  const bool is_lone_mark = collector.should_skip_empty_cells && first_cell == "#";
  row.is_comment = is_lone_mark || first_cell.starts_with("# ") ||
                   (row.cells.size() == 1 && first_cell.starts_with('#'));
  if (row.is_comment) first_cell = boost::trim_copy(first_cell.substr(1));
  if (is_lone_mark) row.cells.erase(row.cells.begin());
  collector.rows.push_back(std::move(row));
}

}  // namespace

std::vector<CsvRow> split_csv_rows(std::string_view text, char delimiter) {
  RowCollector collector{.should_skip_empty_cells = delimiter == ' '};
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  csv_set_delim(&parser, delimiter);
  for (std::size_t line = 1; !text.empty(); ++line) {
    if (!std::exchange(collector.is_in_row, true)) collector.first_line = line;
    std::size_t length = std::min(text.find_first_of("\r\n"), text.size() - 1);
    length += text.substr(length).starts_with("\r\n") ? 2 : 1;
    csv_parse(&parser, text.data(), length, append_cell, finish_row, &collector);
    text.remove_prefix(length);
    if (text.empty()) csv_fini(&parser, append_cell, finish_row, &collector);
  }
  csv_free(&parser);
  return std::move(collector.rows);
}

}  // namespace ridgecast
