#include "testbed/check/check.hpp"

#include "testbed/check/metrics.hpp"
#include "testbed/check/promise_checks.hpp"
#include "testbed/history/json.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kMaxValidLag = 10ms;
/// A third of the smallest buffer that a viewer has.
constexpr Duration kMaxValidStall = 500ms;

/// Returns what the viewers ran: "browser", "node", "mixed", or "none" if there are no viewers.
std::string_view describe_clients(const RunIndex& run) {
  bool has_browser = false;
  bool has_node = false;
  for (const PlannedNode& node : run.plan.nodes) {
    if (node.role != DeviceRole::phone || run.plan.get_group(node).choices.empty()) continue;
    (node.is_browser || run.history.outcome.strategy == "cdn" ? has_browser : has_node) = true;
  }
  if (has_browser) return has_node ? "mixed" : "browser";
  return has_node ? "node" : "none";
}

boost::json::object describe_run(const RunIndex& run, bool is_valid) {
  const RunOutcome& outcome = run.history.outcome;
  return {{"scenario", run.settings.name},
          {"driver", outcome.driver},
          {"strategy", outcome.strategy},
          {"seed", run.settings.seed},
          {"profile", to_json_value(run.settings.profile)},
          {"client", describe_clients(run)},
          {"layer_count", run.settings.layer_kbps.size()},
          {"browser_count", std::ranges::count_if(run.plan.nodes, &PlannedNode::is_browser)},
          {"audience_scale", run.plan.audience_scale},
          {"duration_s", to_seconds(run.settings.duration)},
          {"valid", is_valid},
          {"lag_p99_ms", 1000 * to_seconds(outcome.lag_p99)},
          {"longest_stall_ms", 1000 * to_seconds(outcome.longest_stall.value_or(0s))},
          {"host_drop_count", outcome.host_drop_count},
          {"node_count", run.plan.nodes.size()},
          {"process_count", outcome.process_count},
          {"wall_time_s", to_seconds(outcome.wall_time)}};
}

/// Returns the counted sessions of `group`, or of all groups if it is absent.
SessionList select_sessions(const RunIndex& run, const std::vector<Session>& sessions,
                            std::optional<std::string_view> group) {
  SessionList selected;
  for (const Session& session : sessions) {
    if (session.is_counted && (!group || run.plan.nodes[session.node].group == *group)) {
      selected.push_back(&session);
    }
  }
  return selected;
}

void add_violations(const RunIndex& run, const Violations& violations,
                    boost::json::object& output) {
  boost::json::object counts;
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<Promise>>(
      [&](auto promise) { counts[promise.name] = violations.get_count(promise.value); });
  output["violations"] = counts;
  boost::json::array& examples = output["violation_examples"].emplace_array();
  for (const Violation& violation : violations.get_examples()) {
    examples.push_back({{"promise", to_json_value(violation.promise)},
                        {"time_s", to_seconds(violation.time)},
                        {"node", run.plan.nodes[violation.node].label},
                        {"description", violation.description}});
  }
}

boost::json::object build_summary(const RunIndex& run, const CheckResult& result) {
  boost::json::object summary = describe_run(run, result.is_valid);
  add_session_metrics(run, select_sessions(run, result.sessions, std::nullopt), summary);
  add_airtime_metrics(run, summary);
  summary["jams"] = summarise_jams(run);
  add_efficiency_metrics(run, result.sessions, summary);
  add_publication_metrics(run, summary);
  summary["announcements"] = summarise_announcements(run);
  add_resource_metrics(run, summary);
  add_violations(run, result.violations, summary);
  boost::json::object& groups = summary["groups"].emplace_object();
  for (const PlannedGroup& group : run.plan.groups) {
    add_session_metrics(run, select_sessions(run, result.sessions, group.name),
                        groups[group.name].emplace_object());
  }
  summary["airtime_account"] = summarise_airtime_accounts(run);
  return summary;
}

}  // namespace

CheckResult check_run(const RunIndex& run) {
  const RunOutcome& outcome = run.history.outcome;
  CheckResult result{.is_valid = outcome.lag_p99 <= kMaxValidLag && outcome.host_drop_count == 0 &&
                                 outcome.longest_stall <= kMaxValidStall};
  result.sessions = reconstruct_sessions(run, result.violations);
  check_sent_data(run, result.violations);
  check_custody(run, result.violations);
  check_deadlines(run, result.violations);
  check_pending_caps(run, result.violations);
  check_base_priority(run, result.sessions, result.violations);
  result.summary = build_summary(run, result);
  return result;
}

}  // namespace ridgecast::testbed
