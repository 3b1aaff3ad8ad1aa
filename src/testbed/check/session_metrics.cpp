#include "testbed/check/metrics.hpp"
#include "testbed/history/json.hpp"

namespace ridgecast::testbed {
namespace {

/// Applies `measure` to each session and returns the values that are present.
std::vector<double> collect_values(const SessionList& sessions, auto measure) {
  std::vector<double> values;
  for (const Session* session : sessions) {
    if (const Metric value = std::invoke(measure, *session)) values.push_back(*value);
  }
  return values;
}

/// Returns the mean of `values` and each of the percentiles in `percents`.
boost::json::object summarise_values(const std::vector<double>& values,
                                     std::initializer_list<std::size_t> percents) {
  boost::json::object summary{{"mean", to_json_value(compute_mean(values))}};
  for (const std::size_t percent : percents) {
    summary[fmt::format("p{}", percent)] = to_json_value(compute_percentile(values, percent));
  }
  return summary;
}

Metric compute_good_viewer_ratio(const SessionList& sessions) {
  std::map<NodeIndex, bool> has_bad_session;
  for (const Session* session : sessions) has_bad_session[session->node] |= !session->is_good();
  return compute_ratio(
      std::ranges::count_if(has_bad_session, [](const auto& entry) { return !entry.second; }),
      has_bad_session.size());
}

Metric compute_worst_feed_mean(const SessionList& sessions, auto measure) {
  std::map<std::string_view, SessionList> feeds;
  for (const Session* session : sessions) {
    if (session->is_live) feeds[session->name].push_back(session);
  }
  Metric worst;
  for (const auto& [name, feed_sessions] : feeds) {
    const Metric mean = compute_mean(collect_values(feed_sessions, measure));
    if (!worst || mean < worst) worst = mean;
  }
  return worst;
}

std::vector<double> collect_live_delays(const SessionList& sessions) {
  std::vector<double> delays;
  for (const Session* session : sessions) {
    if (!session->is_live) continue;
    for (const Playback& playback : session->playbacks) {
      if (playback.is_first_span) delays.push_back(to_seconds(playback.live_delay));
    }
  }
  return delays;
}

Metric compute_thinned_ratio(const SessionList& sessions) {
  Duration played{};
  Duration thinned{};
  for (const Session* session : sessions) {
    for (const Playback& playback : session->playbacks) {
      played += playback.period.get_length();
      if (playback.is_thinned) thinned += playback.period.get_length();
    }
  }
  return compute_ratio(to_seconds(thinned), to_seconds(played));
}

boost::json::value count_defects(const SessionList& sessions) {
  std::map<std::string_view, std::size_t> counts{
      {"refused", 0}, {"never_started", 0}, {"startup", 0}, {"stall", 0}, {"delay", 0}};
  for (const Session* session : sessions) {
    for (const std::string_view defect : session->list_defects()) ++counts[defect];
  }
  return boost::json::value_from(counts);
}

}  // namespace

Duration compute_uncovered_time(const RunIndex& run, const Session& session) {
  Duration uncovered{};
  for (Duration time = session.period.start; time < session.period.end; time += kCoverageStep) {
    if (!run.site.find_serving_pole(session.node, time)) uncovered += kCoverageStep;
  }
  return uncovered;
}

void add_session_metrics(const RunIndex& run, const SessionList& sessions,
                         boost::json::object& output) {
  const auto get_kbps = [&](const Session& session) {
    return session.compute_played_kbps(run.settings);
  };
  const auto get_startup = [](const Session& session) { return to_seconds(session.get_startup()); };
  const auto has_lost_coverage = [&](const Session& session) {
    return compute_uncovered_time(run, session) > 0s;
  };
  output["session_count"] = sessions.size();
  output["good_session_ratio"] =
      to_json_value(compute_mean(collect_values(sessions, &Session::is_good)));
  const auto measure_if_admitted = [](const Session& session) {
    return session.was_admitted() ? Metric(session.is_good()) : std::nullopt;
  };
  output["admitted_good_ratio"] =
      to_json_value(compute_mean(collect_values(sessions, measure_if_admitted)));
  output["good_viewer_ratio"] = to_json_value(compute_good_viewer_ratio(sessions));
  output["worst_feed_good_ratio"] =
      to_json_value(compute_worst_feed_mean(sessions, &Session::is_good));
  output["bad_session_counts"] = count_defects(sessions);
  output["lost_coverage_ratio"] =
      to_json_value(compute_mean(collect_values(sessions, has_lost_coverage)));
  output["startup_s"] = summarise_values(collect_values(sessions, get_startup), {50, 99});
  output["stall_ratio"] =
      summarise_values(collect_values(sessions, &Session::compute_stall_ratio), {99});
  output["live_delay_s"] = summarise_values(collect_live_delays(sessions), {50, 99});
  output["played_kbps"] = summarise_values(collect_values(sessions, get_kbps), {5});
  output["worst_feed_kbps"] = to_json_value(compute_worst_feed_mean(sessions, get_kbps));
  output["thinned_ratio"] = to_json_value(compute_thinned_ratio(sessions));
  output["recovery_s"] = to_json_value(compute_recovery_seconds(run, sessions));
  output["layer_switches_per_min"] =
      summarise_values(collect_values(sessions, &Session::compute_switches_per_minute), {99});
  output["herd_swing_count"] = count_herd_swings(run, sessions);
}

}  // namespace ridgecast::testbed
