#include "progress.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

namespace ridgecast::cli {
namespace {

using namespace std::chrono_literals;

constexpr const char* kClearLine = "\r\x1b[K";

}  // namespace

void print_warnings(std::span<const std::string> warnings) {
  for (const std::string& warning : warnings) fmt::print(stderr, "warning: {}\n", warning);
}

Progress::Progress() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

Progress::~Progress() {
  if (is_terminal_) std::fputs(kClearLine, stderr);
}

void Progress::show_text(std::string_view text) {
  const auto now = Clock::now();
  if (now < next_update_time_) return;
  next_update_time_ = now + (is_terminal_ ? 100ms : 3000ms);
  if (is_terminal_) {
    fmt::print(stderr, "{}{}", kClearLine, text);
  } else {
    fmt::print(stderr, "{}\n", text);
  }
}

void Progress::show_fraction(std::string_view text, double completed, double total) {
  if (completed <= 0 || total <= 0) return show_text(text);
  const double fraction = std::min(completed / total, 1.0);
  const std::chrono::duration<double> elapsed = Clock::now() - start_time_;
  show_text(fmt::format("{} ({:.0f}%, {:.0f} s left)", text, 100 * fraction,
                        elapsed.count() * (1 - fraction) / fraction));
}

}  // namespace ridgecast::cli
