#include "survey/headings.hpp"

#include <algorithm>

namespace ridgecast {

std::vector<std::string> split_words(std::string_view heading) {
  const auto is_in_range = [&](std::size_t index, char first, char last) {
    return index < heading.size() && heading[index] >= first && heading[index] <= last;
  };
  const auto is_upper = [&](std::size_t index) { return is_in_range(index, 'A', 'Z'); };
  const auto is_lower = [&](std::size_t index) { return is_in_range(index, 'a', 'z'); };
  std::vector<std::string> words;
  for (std::size_t index = 0; index < heading.size(); ++index) {
    if (!is_upper(index) && !is_lower(index)) continue;
    const bool continues_word = is_lower(index) ? is_upper(index - 1) || is_lower(index - 1)
                                                : is_upper(index - 1) && !is_lower(index + 1);
    if (!continues_word) words.emplace_back();
    words.back() += static_cast<char>(std::tolower(heading[index]));
  }
  return words;
}

bool has_word(std::string_view heading, Keywords keywords) {
  const std::vector<std::string> words = split_words(heading);
  return std::ranges::find_first_of(words, keywords) != words.end();
}

std::optional<std::size_t> find_column(const CsvRow& header, Keywords keywords,
                                       Keywords excluded_words) {
  std::optional<std::size_t> best;
  for (const std::string_view keyword : keywords) {
    for (std::size_t column = 0; column < header.cells.size(); ++column) {
      const std::string& heading = header.cells[column];
      if (!has_word(heading, {keyword}) || has_word(heading, excluded_words)) continue;
      if (!best || heading.size() < header.cells[*best].size()) best = column;
    }
    if (best) break;
  }
  return best;
}

LabelColumns find_label_columns(const CsvRow& header) {
  const Keywords keywords{"label", "name", "id", "pole", "point", "station"};
  CsvRow plain_header = header;
  for (std::string& heading : plain_header.cells) {
    const auto is_plain = [&](const std::string& word) {
      return has_word(word, keywords) || has_word(word, {"mast", "number", "no", "nr", "ref"});
    };
    if (!std::ranges::all_of(split_words(heading), is_plain)) heading.clear();
  }
  const std::optional<std::size_t> plain_column = find_column(plain_header, keywords);
  const std::optional<std::size_t> any_column = find_column(header, keywords);
  if (!plain_column || plain_column == any_column) return {any_column};
  return {plain_column, any_column};
}

}  // namespace ridgecast
