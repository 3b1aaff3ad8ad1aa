#include "testbed/history/history.hpp"

#include <fmt/format.h>

#include <set>

#include "testbed/history/json.hpp"
#include "testbed/history/text_file.hpp"

namespace ridgecast::testbed {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kFormatVersion = 2;
constexpr std::string_view kHistoryDirectory = "history";
constexpr std::string_view kPlanFile = "plan.json";
constexpr std::string_view kOutcomeFile = "outcome.json";

std::set<fs::path> list_event_files(const fs::path& directory) {
  std::set<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().extension() == ".jsonl") paths.insert(entry.path());
  }
  return paths;
}

void write_document(const fs::path& path, const auto& record) {
  boost::json::value document = boost::json::object{{"format", kFormatVersion}};
  write_json(record, document);
  write_text_file(path, boost::json::serialize(document) + '\n');
}

/// Adds the keys that format 1 lacks. Its runs had the radios of the `lab` profile.
void upgrade_plan(boost::json::value& plan) {
  const boost::json::value defaults = to_json_value(SitePlan());
  for (const char* pointer : {"/settings", "/settings/backbone", "/settings/access"}) {
    for (const auto& member : defaults.at_pointer(pointer).as_object()) {
      plan.at_pointer(pointer).as_object().emplace(member.key(), member.value());
    }
  }
  for (boost::json::value& node : plan.at("nodes").as_array()) {
    node.as_object()["is_browser"] =
        std::ranges::any_of(plan.at("groups").as_array(), [&](const auto& group) {
          return group.at("name") == node.at("group") && group.at("is_browser").as_bool();
        });
  }
}

template <typename Record>
void read_document(const fs::path& path, Record& record) {
  if (!fs::exists(path)) {
    throw_invalid_input("{} is missing: this is not a finished run's directory", path.string());
  }
  try {
    boost::json::value document = boost::json::parse(read_text_file(path));
    const auto version = document.at("format").to_number<unsigned>();
    if (version < 1 || version > kFormatVersion) throw std::runtime_error("unknown format version");
    if (version == 1 && std::is_same_v<Record, SitePlan>) upgrade_plan(document);
    read_json(document, record);
  } catch (const std::exception& error) {
    throw_invalid_input("{}: {}", path.string(), error.what());
  }
}

void read_events(const fs::path& path, History& history) {
  std::ifstream stream(path);
  if (!stream) throw std::runtime_error("cannot read " + path.string());
  std::string line;
  for (std::size_t line_number = 1; std::getline(stream, line); ++line_number) {
    if (line.empty()) continue;
    try {
      Event event = decode_event(line);
      if (event.node >= history.plan.nodes.size()) throw std::runtime_error("unknown node");
      history.events.push_back(std::move(event));
    } catch (const std::exception& error) {
      throw_invalid_input("{}: line {}: {}", path.string(), line_number, error.what());
    }
  }
}

}  // namespace

fs::path create_history(const fs::path& output_directory, const SitePlan& plan) {
  fs::path directory = output_directory / kHistoryDirectory;
  fs::create_directories(directory);
  fs::remove(directory / kOutcomeFile);
  for (const auto name : {kSummaryFile, kSessionsFile, kReportFile}) {
    fs::remove(output_directory / name);
  }
  for (const fs::path& path : list_event_files(directory)) fs::remove(path);
  write_document(directory / kPlanFile, plan);
  return directory;
}

void write_outcome(const fs::path& output_directory, const RunOutcome& outcome) {
  write_document(output_directory / kHistoryDirectory / kOutcomeFile, outcome);
}

SitePlan load_plan(const fs::path& output_directory) {
  SitePlan plan;
  read_document(output_directory / kHistoryDirectory / kPlanFile, plan);
  return plan;
}

History load_history(const fs::path& output_directory) {
  const fs::path directory = output_directory / kHistoryDirectory;
  History history{load_plan(output_directory)};
  read_document(directory / kOutcomeFile, history.outcome);
  for (const fs::path& path : list_event_files(directory)) read_events(path, history);
  if (const auto count = history.outcome.event_count.value_or(1); history.events.size() < count) {
    throw_invalid_input("{} is incomplete: it has {} events, and the run recorded at least {}",
                        directory.string(), history.events.size(), count);
  }
  history.sort_events();
  return history;
}

void History::sort_events() {
  const auto get_key = [](const Event& event) { return std::pair(event.time, event.node); };
  if (!std::ranges::is_sorted(events, {}, get_key)) std::ranges::stable_sort(events, {}, get_key);
}

EventFileWriter::EventFileWriter(const fs::path& path) : path_(path), stream_(path, std::ios::app) {
  check_stream();
}

void EventFileWriter::record_event(Event event) {
  stream_ << encode_event(event) + '\n';
  ++event_count_;
  check_stream();
}

void EventFileWriter::flush_events() {
  stream_.flush();
  check_stream();
}

void EventFileWriter::check_stream() const {
  if (stream_) return;
  throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
}

}  // namespace ridgecast::testbed
