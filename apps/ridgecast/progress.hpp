#pragma once

#include <chrono>
#include <span>
#include <string>
#include <string_view>

namespace ridgecast::cli {

/// Prints each of `warnings` as a line on standard error.
void print_warnings(std::span<const std::string> warnings);

/// The progress of long work, on standard error: one line that is rewritten on a terminal, and a
/// new line every few seconds elsewhere. Destruction clears the terminal's line.
class Progress {
 public:
  Progress();
  Progress(const Progress&) = delete;
  ~Progress();

  /// Shows `text`, unless the previous update was too recent.
  void show_text(std::string_view text);
  /// Shows `text` with the percentage `completed / total` and an estimate of the remaining time.
  void show_fraction(std::string_view text, double completed, double total);

 private:
  using Clock = std::chrono::steady_clock;

  bool is_terminal_;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point next_update_time_ = start_time_;
};

}  // namespace ridgecast::cli
