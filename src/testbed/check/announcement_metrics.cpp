#include "testbed/check/metrics.hpp"
#include "testbed/history/json.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kAnnouncementDeadline = 5s;

/// When one page got its first list of announcements, and the first list with each of them.
struct PageReceipts {
  Duration opened_at{};
  std::map<std::string, Duration> times;
};

}  // namespace

boost::json::value summarise_announcements(const RunIndex& run) {
  std::map<std::string, Duration> signing_times;
  run.history.visit_events<AnnouncementSigned>([&](const Event& event, const auto& announcement) {
    signing_times.emplace(announcement.id, event.time);
  });
  if (signing_times.empty()) return nullptr;
  std::map<NodeIndex, PageReceipts> pages;
  run.history.visit_events<AnnouncementsReceived>([&](const Event& event, const auto& list) {
    PageReceipts& page = pages.try_emplace(event.node, PageReceipts{event.time}).first->second;
    for (const std::string& id : list.ids) page.times.emplace(id, event.time);
  });

  std::vector<double> delays;
  std::vector<double> is_on_time;
  std::vector<double> has_it_on_opening;
  for (const auto& [id, signed_at] : signing_times) {
    const Duration deadline = signed_at + kAnnouncementDeadline;
    if (deadline > run.settings.duration) continue;
    for (const auto& [phone, page] : pages) {
      const auto found = page.times.find(id);
      const Duration received_at = found == page.times.end() ? kNever : found->second;
      if (page.opened_at > signed_at) {
        has_it_on_opening.push_back(received_at <= std::max(page.opened_at, deadline));
      } else if (run.site.is_running(phone, {signed_at, deadline})) {
        delays.push_back(to_seconds(std::min(received_at, run.settings.duration) - signed_at));
        is_on_time.push_back(received_at <= deadline);
      }
    }
  }
  return {{"page_count", delays.size()},
          {"on_time_ratio", to_json_value(compute_mean(is_on_time))},
          {"p50_s", to_json_value(compute_percentile(delays, 50))},
          {"p99_s", to_json_value(compute_percentile(delays, 99))},
          {"max_s", to_json_value(compute_percentile(delays, 100))},
          {"later_page_ratio", to_json_value(compute_mean(has_it_on_opening))}};
}

}  // namespace ridgecast::testbed
