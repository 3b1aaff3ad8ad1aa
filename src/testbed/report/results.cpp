#include "testbed/report/results.hpp"

#include <boost/json/serialize.hpp>

#include "testbed/check/check.hpp"
#include "testbed/history/json.hpp"
#include "testbed/history/text_file.hpp"
#include "testbed/report/html_report.hpp"
#include "testbed/report/sessions_csv.hpp"
#include "testbed/report/site_advice.hpp"
#include "testbed/report/summary_text.hpp"

namespace ridgecast::testbed {

int write_results(const std::filesystem::path& output_directory, std::ostream& output,
                  bool is_json) {
  const History history = load_history(output_directory);
  const RunIndex run(history);
  CheckResult result = check_run(run);
  result.summary.get_object()["planning"] =
      to_json_value(compute_site_advice(run, result.sessions));
  const Summary summary = Summary::parse(boost::json::serialize(result.summary));
  const std::string summary_json = summary.dump(2) + '\n';
  write_text_file(output_directory / kSummaryFile, summary_json);
  write_text_file(output_directory / kSessionsFile, format_sessions_csv(run, result.sessions));
  write_text_file(output_directory / kReportFile, render_html_report(run, result));
  output << (is_json ? summary_json : format_summary(summary)) << std::flush;
  return result.has_passed() ? 0 : 1;
}

}  // namespace ridgecast::testbed
