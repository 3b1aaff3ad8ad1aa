#include "lineup/csv/lineup_csv.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <map>
#include <set>

#include "base/utf8.hpp"
#include "content/naming.hpp"
#include "runtime/failure.hpp"
#include "survey/headings.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kMaxSetCount = 5000;
constexpr std::size_t kMaxStageCount = 100;
constexpr std::chrono::hours kMaxSetLength{12};
/// A set with no end lasts until the next, if that begins within the first, and else the second.
constexpr std::chrono::hours kMaxImpliedLength{3};
constexpr std::chrono::hours kDefaultSetLength{1};
/// A festival's day goes on until this time of the next date.
constexpr std::chrono::hours kFestivalDayEnd{6};

using Column = std::optional<std::size_t>;

struct LineupColumns {
  Column stage, act, date, start, end, end_date, length, feed;
};

struct LineupTable {
  CsvRow header;
  LineupColumns columns;
  std::vector<CsvRow> rows;
};

/// A row with its merged cells filled in.
struct SetRow {
  std::size_t line = 0;
  std::string stage, act, date, feed;
  TimeCell start;
  std::optional<TimeCell> end;
  std::optional<std::chrono::seconds> length;
};

template <typename Function>
auto run_for_line(std::size_t line, const Function& function) {
  try {
    return function();
  } catch (const Failure& failure) {
    throw_invalid_input("line {}: {}", line, failure.what());
  }
}

LineupColumns find_lineup_columns(const CsvRow& header) {
  const Keywords end_words{"end", "ends", "finish", "until", "stop", "to", "off"};
  CsvRow remaining = header;
  // A production schedule also has the times of these activities.
  for (std::string& heading : remaining.cells) {
    if (has_word(heading, {"soundcheck", "check", "rehearsal", "changeover", "change", "load",
                           "setup", "arrival", "doors", "curfew"}))
      heading.clear();
  }
  const auto take_column = [&](Keywords keywords, Keywords excluded_words = {}) {
    const Column column = find_column(remaining, keywords, excluded_words);
    if (column) remaining.cells[*column].clear();
    return column;
  };
  LineupColumns columns;
  columns.feed = take_column({"feed"});
  columns.length = take_column({"duration", "length", "minutes", "mins"});
  columns.end = take_column(end_words, {"date", "day"});
  (columns.end ? columns.end_date : columns.end) = take_column(end_words);
  const Keywords start_words{"start", "starts", "begin", "begins", "from", "time", "times", "on"};
  columns.start = take_column(start_words, {"date", "day"});
  if (!columns.start) columns.start = take_column(start_words);
  columns.date = take_column({"date", "day"});
  columns.stage = take_column({"stage", "venue", "location", "tent", "room", "area"}, {"manager"});
  columns.act =
      take_column({"act", "artist", "performer", "band", "title", "name", "event", "set"});
  return columns;
}

LineupTable find_table(std::string_view text) {
  for (const char delimiter : {';', '\t', ',', '|'}) {
    std::vector<CsvRow> rows = split_csv_rows(text, delimiter);
    for (auto header = rows.begin(); header != rows.end(); ++header) {
      const LineupColumns columns = find_lineup_columns(*header);
      if (columns.stage && columns.act && columns.start)
        return {*header, columns, {header + 1, rows.end()}};
    }
  }
  throw_invalid_input("no header row names the columns stage, act and start");
}

/// Returns `cell` on one line.
std::string read_label(std::string_view subject, std::string_view cell) {
  if (!is_valid_utf8(cell)) {
    throw_invalid_input(
        "the {} is not UTF-8; save the file as 'CSV UTF-8', or pass --encoding windows-1252",
        subject);
  }
  std::vector<std::string> words;
  boost::split(
      words, cell, [](unsigned char byte) { return byte <= ' ' || byte == 0x7f; },
      boost::token_compress_on);
  std::string label = boost::trim_copy(boost::join(words, " "));
  if (label.empty()) throw_invalid_input("the {} is empty", subject);
  if (label.size() > kMaxTitleSize) {
    throw_invalid_input("the {} '{:.30}…' has {} bytes; the limit is {}", subject, label,
                        label.size(), kMaxTitleSize);
  }
  return label;
}

/// A quotation mark that is not closed makes the following rows part of one cell.
void check_quotes(const CsvRow& row, std::size_t column_count) {
  for (const std::string& cell : row.cells) {
    const std::size_t line_end = cell.find_first_of("\r\n");
    if (line_end == std::string::npos) continue;
    for (const char delimiter : {';', '\t', ',', '|'}) {
      const std::size_t cell_count = std::count(cell.begin() + line_end, cell.end(), delimiter) + 1;
      if (cell_count >= column_count &&
          cell.find_first_of("0123456789", line_end) != std::string::npos)
        throw_invalid_input("the quotation mark before '{:.40}' is not closed",
                            cell.substr(0, line_end));
    }
  }
}

/// An unquoted delimiter in the last column would otherwise shorten a stage or an act.
void check_extra_cells(const CsvRow& row, const LineupTable& table) {
  const std::size_t column_count = table.header.cells.size();
  if (row.get_cell(column_count).empty() ||
      std::max(*table.columns.stage, *table.columns.act) + 1 < column_count)
    return;
  throw_invalid_input(
      "'{:.40}' is in a column with no heading; add a heading, or quote it together with '{:.40}'",
      row.cells[column_count], row.cells[column_count - 1]);
}

bool is_unconfirmed(std::string_view time) {
  return time.empty() || boost::iequals(time, "TBC") || boost::iequals(time, "TBA");
}

std::chrono::seconds read_length(std::string_view cell, std::string_view heading) {
  const bool is_hour_count = has_word(heading, {"hours", "hrs", "h"}) &&
                             cell.find_first_not_of("0123456789") == std::string_view::npos;
  return parse_length_cell(std::string(cell) + (is_hour_count ? "h" : ""));
}

std::vector<SetRow> read_set_rows(const LineupTable& table, std::vector<std::string>& warnings) {
  const LineupColumns& columns = table.columns;
  std::vector<SetRow> sets;
  std::string stage, date;
  for (const CsvRow& row : table.rows) {
    if (row.cells == table.header.cells) continue;
    const auto get_cell = [&](Column column) { return column ? row.get_cell(*column) : ""; };
    run_for_line(row.line, [&] {
      if (row.is_comment) {
        if (get_cell(columns.start).find_first_of("0123456789") == std::string_view::npos) return;
        throw_invalid_input(
            "'# {:.40}' may begin a comment or a set; delete the row, or the space after '#'",
            row.cells[0]);
      }
      check_quotes(row, table.header.cells.size());
      // A merged cell, or a heading above its rows, has its value only once.
      if (row.cells.size() == 1 && is_date_text(row.cells[0])) {
        date = row.cells[0];
        return;
      }
      if (!get_cell(columns.stage).empty()) stage = get_cell(columns.stage);
      if (!get_cell(columns.date).empty()) date = get_cell(columns.date);
      if (get_cell(columns.start).empty() && get_cell(columns.act).empty()) return;
      if (is_unconfirmed(get_cell(columns.start))) {
        return warnings.push_back(fmt::format("line {}: '{}' has no start time, and is left out",
                                              row.line, read_label("act", get_cell(columns.act))));
      }
      check_extra_cells(row, table);
      const auto [start, end] =
          split_time_range(get_cell(columns.start),
                           is_unconfirmed(get_cell(columns.end)) ? "" : get_cell(columns.end));
      SetRow& set = sets.emplace_back(
          SetRow{row.line, read_label("stage", stage), read_label("act", get_cell(columns.act)),
                 date, std::string(get_cell(columns.feed)), parse_time_cell(start)});
      if (!end.empty()) set.end = parse_time_cell(end);
      if (set.end && set.end->date_text.empty()) set.end->date_text = get_cell(columns.end_date);
      if (!get_cell(columns.length).empty())
        set.length = read_length(get_cell(columns.length), table.header.cells[*columns.length]);
      if (sets.size() > kMaxSetCount) throw_invalid_input("the limit is {} sets", kMaxSetCount);
    });
  }
  if (sets.empty()) throw_invalid_input("no set follows the header in line {}", table.header.line);
  return sets;
}

void resolve_notations(std::vector<SetRow>& rows) {
  std::set<TimeNotation> notations;
  for (const SetRow& row : rows)
    notations.insert({row.start.notation, row.end.value_or(row.start).notation});
  for (SetRow& row : rows) {
    run_for_line(row.line, [&] {
      resolve_notation(row.start, notations);
      if (row.end) resolve_notation(*row.end, notations);
    });
  }
}

const std::string& get_date_text(const SetRow& row) {
  return row.start.date_text.empty() ? row.date : row.start.date_text;
}

std::chrono::seconds to_unix_time(date::local_days day, const TimeCell& cell,
                                  const date::time_zone& zone) {
  const date::local_seconds time = day + cell.time;
  if (cell.utc_offset) return time.time_since_epoch() - *cell.utc_offset;
  const date::local_info info = zone.get_info(time);
  if (info.result != date::local_info::unique) {
    throw_invalid_input("the clocks of {} change at {}; add the UTC offset, as in 01:30+01:00",
                        zone.name(), date::format("%F %R", time));
  }
  return time.time_since_epoch() - info.first.offset;
}

/// Converts the rows of one stage, which are in the order of the file.
class StageBuilder {
 public:
  StageBuilder(const date::time_zone& zone, const DateContext& dates,
               std::vector<std::string>& warnings)
      : zone_(zone), dates_(dates), warnings_(warnings) {}

  void add_row(const SetRow& row) {
    if (stage_.title.empty()) stage_.title = row.stage;
    if (!row.feed.empty()) set_feed(row.feed);
    if (get_date_text(row).empty())
      throw_invalid_input("'{}' has no date; add a date column", row.act);
    date::local_days day = parse_date_cell(get_date_text(row), dates_);
    const bool follows_evening = evening_days_.contains(day) && row.start.date_text.empty();
    if (row.start.time >= 12h) evening_days_.insert(day);
    if (follows_evening && row.start.time < kFestivalDayEnd) {
      day += date::days(1);
      warnings_.push_back(fmt::format("line {}: '{}' follows the evening's sets, so it is on {}",
                                      row.line, row.act, date::format("%F", day)));
    }
    Entry& entry =
        entries_.emplace_back(Entry{row.line, {row.act, to_unix_time(day, row.start, zone_)}});
    if (row.end && !row.end->date_text.empty()) {
      entry.set.end = to_unix_time(parse_date_cell(row.end->date_text, dates_), *row.end, zone_);
    } else if (row.end) {
      // With an offset, an end can follow a start that has a later clock time.
      const bool is_next_day = row.end->utc_offset
                                   ? to_unix_time(day, *row.end, zone_) < entry.set.start
                                   : row.end->time < row.start.time;
      entry.set.end = to_unix_time(day + date::days(is_next_day ? 1 : 0), *row.end, zone_);
    } else if (row.length) {
      entry.set.end = entry.set.start + *row.length;
    } else {
      return;
    }
    if (entry.set.end <= entry.set.start || entry.set.end - entry.set.start > kMaxSetLength) {
      throw_invalid_input("'{}' runs from {} to {}; a set must last over 0 and up to {} hours",
                          row.act, format_local_time(entry.set.start, zone_, "%F %R"),
                          format_local_time(entry.set.end, zone_, "%F %R"), kMaxSetLength.count());
    }
  }

  LineupStage build_stage() {
    std::ranges::stable_sort(entries_, {}, [](const Entry& entry) { return entry.set.start; });
    for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
      LineupSet& set = entry->set;
      const Entry* next = entry + 1 == entries_.end() ? nullptr : &entry[1];
      if (set.end == 0s) {
        const bool is_followed = next && next->set.start - set.start <= kMaxImpliedLength;
        set.end = is_followed ? next->set.start : set.start + kDefaultSetLength;
        if (!is_followed) {
          warnings_.push_back(
              fmt::format("line {}: '{}' has no end, so it gets one hour", entry->line, set.act));
        }
      }
      if (next && (next->set.start < set.end || next->set.start == set.start)) {
        throw_invalid_input("line {}: '{}' starts at {} on {}, during '{}' of line {}", next->line,
                            next->set.act, format_local_time(next->set.start, zone_, "%F %R"),
                            stage_.title, set.act, entry->line);
      }
      stage_.sets.push_back(set);
    }
    return stage_;
  }

 private:
  struct Entry {
    std::size_t line = 0;
    /// Its end is 0 if the row has none.
    LineupSet set;
  };

  void set_feed(const std::string& uri) {
    const ndn::Name feed = get_or_throw(ndn::Name::parse_uri(uri));
    if (feed.empty() || get_content_name(feed) != feed ||
        feed.get_value().size() > kMaxStreamNameSize)
      throw_invalid_input("'{:.60}' is not the name of a feed", uri);
    if (stage_.feed.value_or(feed) != feed)
      throw_invalid_input("{} already has the feed {}", stage_.title, stage_.feed->to_uri());
    stage_.feed = feed;
  }

  const date::time_zone& zone_;
  const DateContext& dates_;
  std::vector<std::string>& warnings_;
  LineupStage stage_;
  std::vector<Entry> entries_;
  /// The dates of the rows that start after noon.
  std::set<date::local_days> evening_days_;
};

}  // namespace

const date::time_zone& locate_time_zone(const std::string& name) {
  try {
    return *date::locate_zone(name);
  } catch (const std::runtime_error&) {
    throw_invalid_input("'{}' is not a time zone; use a name such as Europe/London", name);
  }
}

std::string format_local_time(std::chrono::seconds unix_time, const date::time_zone& zone,
                              const char* format) {
  return date::format(format, zone.to_local(date::sys_seconds(unix_time)));
}

ParsedLineup parse_lineup_csv(std::string_view text, const date::time_zone& zone,
                              DateContext dates) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  ParsedLineup lineup;
  std::vector<SetRow> rows = read_set_rows(find_table(text), lineup.warnings);
  resolve_notations(rows);
  for (const SetRow& row : rows) {
    if (!dates.order)
      dates.order = run_for_line(row.line, [&] { return infer_date_order(get_date_text(row)); });
  }
  std::map<std::string, std::size_t> stage_indices;
  std::vector<StageBuilder> builders;
  for (const SetRow& row : rows) {
    const auto [index, is_new] =
        stage_indices.try_emplace(normalize_stage_title(row.stage), builders.size());
    if (is_new) builders.emplace_back(zone, dates, lineup.warnings);
    if (builders.size() > kMaxStageCount)
      throw_invalid_input("line {}: the limit is {} stages", row.line, kMaxStageCount);
    StageBuilder& builder = builders[index->second];
    run_for_line(row.line, [&] { builder.add_row(row); });
  }
  for (StageBuilder& builder : builders) lineup.stages.push_back(builder.build_stage());
  return lineup;
}

}  // namespace ridgecast
