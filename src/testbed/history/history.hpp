#pragma once

#include <fstream>

#include "testbed/history/event.hpp"

namespace ridgecast::testbed {

// The files of an output directory that are derived from its history.
inline constexpr std::string_view kSummaryFile = "summary.json";
inline constexpr std::string_view kSessionsFile = "sessions.csv";
inline constexpr std::string_view kReportFile = "report.html";

/// What a driver knows about a finished run.
struct RunOutcome {
  std::string driver;  ///< "simulate" or "emulate".
  std::string strategy = "ridgecast";
  Duration wall_time{};
  std::size_t process_count = 1;
  Duration lag_p99{};
  std::uint64_t host_drop_count = 0;
  /// Absent in the histories of 82b5ee6 and earlier.
  std::optional<std::uint64_t> event_count;
  /// The furthest that a radio or the pages fell behind real time. Absent in a simulation.
  std::optional<Duration> longest_stall;
};
BOOST_DESCRIBE_STRUCT(RunOutcome, (),
                      (driver, strategy, wall_time, process_count, lag_p99, host_drop_count,
                       event_count, longest_stall))

struct History {
  SitePlan plan;
  RunOutcome outcome;
  std::vector<Event> events;  ///< By time, then node, then order of recording.

  void sort_events();
  /// Calls `visit(event, data)` for each event of type `Data`, in order.
  template <typename Data>
  void visit_events(auto visit) const {
    for (const Event& event : events) {
      if (const auto* data = std::get_if<Data>(&event.data)) visit(event, *data);
    }
  }
};

/// Creates `output_directory`/history, removes an earlier run's files from it, writes the plan
/// and returns the directory's path. Events go in any number of its files named *.jsonl.
std::filesystem::path create_history(const std::filesystem::path& output_directory,
                                     const SitePlan& plan);
/// Marks the history as complete.
void write_outcome(const std::filesystem::path& output_directory, const RunOutcome& outcome);
/// Throws Failure, naming the file and line, if the history is incomplete or malformed.
History load_history(const std::filesystem::path& output_directory);
SitePlan load_plan(const std::filesystem::path& output_directory);

/// Appends events to one file of a history. Not thread-safe. Throws if a write fails.
class EventFileWriter final : public EventSink {
 public:
  explicit EventFileWriter(const std::filesystem::path& path);
  void record_event(Event event) override;
  void flush_events();
  std::uint64_t get_event_count() const { return event_count_; }

 private:
  void check_stream() const;

  std::filesystem::path path_;
  std::uint64_t event_count_ = 0;
  std::ofstream stream_;
};

}  // namespace ridgecast::testbed
