#include "testbed/report/sessions_csv.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "testbed/check/metrics.hpp"

namespace ridgecast::testbed {
namespace {

/// Quotes `text` if needed, and keeps a spreadsheet from evaluating it as a formula.
std::string escape_cell(std::string text) {
  if (text.find_first_of("=+-@") == 0) text.insert(0, "'");
  if (text.find_first_of(",\"\r\n") == std::string::npos) return text;
  return '"' + boost::replace_all_copy(text, "\"", "\"\"") + '"';
}

/// Returns one digit for each played segment, with "t" for a thinned one, "_" for a stall and "."
/// for a skipped segment.
std::string format_layer_sequence(const Session& session) {
  std::string text;
  Duration previous_end = session.period.start + session.get_startup();
  for (const Playback& playback : session.playbacks) {
    if (playback.period.start > previous_end) text += '_';
    text.append(playback.skipped / kSegmentLength, '.');
    if (playback.is_first_span)
      text += playback.is_thinned ? "t" : std::to_string(playback.layer_count);
    previous_end = playback.period.end;
  }
  return previous_end < session.period.end ? text + '_' : text;
}

std::string format_row(const RunIndex& run, const Session& session) {
  const PlannedNode& node = run.plan.nodes[session.node];
  const std::vector<Interval> stalls = session.list_stalls();
  const Duration position_time = stalls.empty() ? session.period.start : stalls.front().start;
  const Position position = node.get_position(position_time);
  const std::optional<NodeIndex> pole = run.site.find_serving_pole(session.node, position_time);
  return fmt::format(
      "{},{},{},{:.0f},{:.0f},{},{:.3f},{:.3f},{:.3f},{:.3f},{},{:.3f},{:.0f},{:.1f},{},{},{}\n",
      session.node, escape_cell(node.group), escape_cell(session.name), position.x, position.y,
      pole ? escape_cell(run.plan.nodes[*pole].label) : "", to_seconds(session.period.start),
      to_seconds(session.period.get_length()), to_seconds(session.get_startup()),
      to_seconds(session.compute_frozen_time()),
      stalls.empty() ? "" : fmt::format("{:.3f}", to_seconds(position_time)),
      to_seconds(session.compute_max_live_delay()), session.compute_played_kbps(run.settings),
      to_seconds(compute_uncovered_time(run, session)), fmt::join(session.list_defects(), "+"),
      escape_cell(session.last_error), format_layer_sequence(session));
}

}  // namespace

std::string format_sessions_csv(const RunIndex& run, const std::vector<Session>& sessions) {
  std::string text =
      "node,group,name,x,y,pole,start_s,length_s,startup_s,stall_s,first_stall_s,max_delay_s,"
      "played_kbps,uncovered_s,defects,error,layers\n";
  for (const Session& session : sessions) {
    if (session.is_counted) text += format_row(run, session);
  }
  return text;
}

}  // namespace ridgecast::testbed
