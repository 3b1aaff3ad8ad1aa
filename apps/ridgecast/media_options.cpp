#include "media_options.hpp"

#include <csignal>
#include <regex>

#include "runtime/wall_clock.hpp"
#include "text_format.hpp"

extern "C" {
#include <libavutil/parseutils.h>
}

namespace ridgecast::cli {
namespace {

/// av_parse_time() takes 31 November for 1 December.
bool has_invalid_date(const std::string& text) {
  std::smatch match;
  if (!std::regex_search(text, match, std::regex(R"(^\s*(\d{4})[- ]*(\d\d?)[- ]*(\d\d?))")))
    return false;
  return !(std::chrono::year(std::stoi(match[1])) / std::stoi(match[2]) / std::stoi(match[3])).ok();
}

}  // namespace

Duration parse_duration(const std::string& option_name, const std::string& text) {
  constexpr Duration kMaxDuration = 24h * 3650;
  const std::map<char, int> unit_seconds{{'m', 60}, {'h', 3600}, {'d', 86400}};
  const auto unit = unit_seconds.find(text.empty() ? '\0' : text.back());
  const bool has_unit = unit != unit_seconds.end();
  const std::string number = has_unit ? text.substr(0, text.size() - 1) : text;
  const int factor = has_unit ? unit->second : 1;
  std::int64_t microseconds = 0;
  if (av_parse_time(&microseconds, number.c_str(), 1) < 0 || microseconds < 0 ||
      Duration(microseconds) > kMaxDuration / factor ||
      (has_unit && number.find(':') != std::string::npos)) {
    throw_invalid_input("{} '{}' is not a time such as 20, 20s, 1:30, 5m, 2h or 3d, up to {}d",
                        option_name, text, kMaxDuration / 24h);
  }
  return Duration(microseconds) * factor;
}

Duration parse_past_time(const std::string& option_name, const std::string& text) {
  const Duration now = read_unix_time();
  if (text == "now") return now;
  if (text.ends_with(" ago"))
    return now - parse_duration(option_name, text.substr(0, text.rfind(' ')));
  // av_parse_time() requires the seconds, and Z for UTC.
  const std::string normalized =
      std::regex_replace(std::regex_replace(text, std::regex(" UTC$"), "Z"),
                         std::regex(R"(^([^:]*:\d\d)(?!:))"), "$1:00");
  std::int64_t microseconds = 0;
  if (av_parse_time(&microseconds, normalized.c_str(), 0) < 0 || has_invalid_date(text)) {
    throw_invalid_input(
        "{} '{}' is not a time such as '2027-06-19 21:30:00' (local), "
        "'2027-06-19 20:30:00 UTC', '90m ago' or 'now'",
        option_name, text);
  }
  const Duration cutoff(microseconds);
  if (cutoff > now) {
    throw_invalid_input("{} '{}' is {}, which is ahead of this host's clock", option_name, text,
                        format_time(std::chrono::floor<std::chrono::seconds>(cutoff)));
  }
  return cutoff;
}

void add_range_options(CLI::App& command, media::TimeRange& range) {
  CLI::Option* start = add_duration_option(command, "--start", range.start,
                                           "Begin this long after the stream's start");
  add_duration_option(command, "--last", range.last, "Begin this long before the stream's end")
      ->excludes(start);
  add_duration_option(command, "--duration", range.duration, "Take this much (default: the rest)");
}

std::function<bool()> catch_stop_signals() {
  static std::atomic<bool> has_signal = false;
  struct sigaction action {};
  action.sa_handler = [](int) {
    has_signal = true;
    for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, SIG_DFL);
  };
  action.sa_flags = SA_RESTART;
  for (const int signal : {SIGINT, SIGTERM}) sigaction(signal, &action, nullptr);
  return [] { return has_signal.load(); };
}

}  // namespace ridgecast::cli
