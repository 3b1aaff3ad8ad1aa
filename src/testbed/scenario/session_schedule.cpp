#include "testbed/scenario/session_schedule.hpp"

namespace ridgecast::testbed {

ScheduledSession SessionSchedule::draw_first_session() {
  return draw_session(random_.draw_duration(group_.start_range.start, group_.start_range.end));
}

std::optional<ScheduledSession> SessionSchedule::draw_next_session(Duration previous_end) {
  if (!group_.watch_range) return std::nullopt;
  return draw_session(previous_end);
}

ScheduledSession SessionSchedule::draw_session(Duration earliest_start) {
  const auto first_scheduled =
      std::ranges::min_element(group_.choices, {}, &WatchChoice::get_scheduled_time);
  const Duration start = std::max(earliest_start, first_scheduled->get_scheduled_time());
  const std::optional<Interval>& range = group_.watch_range;
  const Duration end = range ? start + random_.draw_duration(range->start, range->end) : kNever;
  return {&draw_choice(start), {start, end}};
}

const WatchChoice& SessionSchedule::draw_choice(Duration time) {
  std::vector<const WatchChoice*> published;
  std::vector<double> cumulative_weights;
  double total_weight = 0;
  // If outages have kept everything from being published, the viewer taps what should have been.
  const bool has_published = std::ranges::any_of(
      group_.choices, [&](const WatchChoice& choice) { return choice.available_at <= time; });
  for (const WatchChoice& choice : group_.choices) {
    if ((has_published ? choice.available_at : choice.get_scheduled_time()) > time) continue;
    published.push_back(&choice);
    total_weight += std::pow(published.size(), -group_.zipf);
    cumulative_weights.push_back(total_weight);
  }
  const auto drawn =
      std::ranges::lower_bound(cumulative_weights, random_.draw_fraction() * total_weight);
  return *published[drawn - cumulative_weights.begin()];
}

}  // namespace ridgecast::testbed
