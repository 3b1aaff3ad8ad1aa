#include <thread>

#include "control/client.hpp"
#include "control/message.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

struct TraceOptions : CommonOptions {
  std::filesystem::path socket_path;
  std::string name;
  std::string pole;
};

/// Adds the step that names the limiting hop of a running feed.
void add_picture_step(nlohmann::json& report, control::Client& client, const std::string& pole) {
  constexpr auto kPollInterval = 100ms;
  // A site of 400 poles reports all its labels in 80 s.
  constexpr auto kTimeout = 3min;
  const auto start_time = std::chrono::steady_clock::now();
  for (Duration elapsed{}; elapsed < kTimeout; std::this_thread::sleep_for(kPollInterval)) {
    const nlohmann::json diagnosis =
        client.call_method("poll_path", {{"name", report.at("name")}, {"pole", pole}}, {})
            .header.at("result");
    elapsed = duration_cast<Duration>(std::chrono::steady_clock::now() - start_time);
    if (diagnosis.is_null()) continue;
    report["picture"] = diagnosis;
    return report["steps"].push_back(
        {{"step", "picture"},
         {"is_ok", diagnosis.at("cause") != "no_route" && diagnosis.at("cause") != "no_answer"},
         {"detail", diagnosis.at("message")},
         {"elapsed", report["steps"].back().at("elapsed").get<double>() + to_seconds(elapsed)}});
  }
  throw Failure(ErrorCode::timeout, "the feed's path could not be traced within 3 minutes");
}

void trace_name(const TraceOptions& options) {
  const ndn::Name name = get_or_throw(ndn::Name::parse_uri(options.name));
  control::Client client(options.socket_path);
  nlohmann::json report = client.trace_name(name);
  if (report.value("has_path", false) || !options.pole.empty())
    add_picture_step(report, client, options.pole);
  TableRows rows;
  for (const auto& step : report.at("steps")) {
    rows.push_back({fmt::format("{:5.0f} ms", 1000 * step.at("elapsed").get<double>()),
                    step.at("step"), step.at("is_ok") ? "ok" : "FAILED", step.at("detail")});
  }
  options.print_result(report, format_table(rows));
  if (!report.at("is_retrievable")) throw CLI::RuntimeError(kExitFailure);
}

}  // namespace

void add_trace_command(CLI::App& app) {
  auto [command, options] = add_command(app,
                                        {"trace",
                                         "Show why a name does or does not resolve and play",
                                         {"ridgecast trace /hartwell/live/main",
                                          "ridgecast trace /hartwell/live/main --pole north-12"}},
                                        trace_name);
  command.add_option("NAME", options.name, "Name of a live feed or clip")->required();
  command.add_option(
      "--pole", options.pole,
      "Label of the pole whose picture of a running feed is explained; by default this node");
  add_socket_option(command, options.socket_path);
}

}  // namespace ridgecast::cli
