#include "crowd_planning.hpp"

#include <fmt/format.h>

#include "progress.hpp"
#include "runtime/files.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

constexpr const char* kSuggestedSurveyFile = "plan-suggested.csv";

std::string format_design(const planner::Design& design) {
  const provision::ChannelPlan& channels = design.plan.channels;
  const std::vector<provision::LegalChannel> access = channels.list_active_access_channels();
  const auto count_2ghz = std::ranges::count_if(access, &WifiChannel::is_2ghz);
  return fmt::format("{} poles, backbone {} x {} MHz, access {} x {} MHz{}",
                     design.plan.poles.size(), channels.backbone_channels.size(),
                     channels.backbone_channels[0].width_mhz, std::ssize(access) - count_2ghz,
                     access[0].width_mhz,
                     count_2ghz > 0 ? fmt::format(" + {} at 2.4 GHz", count_2ghz) : "");
}

/// Returns the arguments of `ridgecast` that adopt `design`.
std::vector<std::string> list_adoption_arguments(const planner::Design& design,
                                                 const std::filesystem::path& output_directory) {
  const provision::WifiSettings& settings = design.plan.settings;
  std::vector<std::string> arguments{
      "provision",        output_directory / kSuggestedSurveyFile,
      "--output",         output_directory,
      "--backbone-width", fmt::to_string(settings.backbone_width_mhz),
      "--access-width",   fmt::to_string(settings.access_width_mhz)};
  if (!settings.second_backbone_radio.empty())
    arguments.insert(arguments.end(), {"--second-backbone-radio", settings.second_backbone_radio});
  return arguments;
}

std::string format_causes(const testbed::BadSessionCauses& causes) {
  constexpr std::size_t kMaxListedPoleCount = 5;
  const std::span poles = causes.full_access_poles;
  std::string text;
  if (causes.no_path_count > 0) {
    text += fmt::format("\n  {} sessions have no pole in range, or no path to their camera.",
                        causes.no_path_count);
  }
  if (causes.full_access_count > 0) {
    text += fmt::format(
        "\n  {} sessions are where the access channels are full, most of them near {}. Poles that "
        "hear each other share a channel's airtime, so once every channel is in use there, only "
        "more spectrum or a thinner crowd helps.",
        causes.full_access_count,
        fmt::join(poles.first(std::min(poles.size(), kMaxListedPoleCount)), ", "));
  }
  if (causes.other_count > 0) {
    text += fmt::format(
        "\n  {} sessions fail although their access channel has room: on the backbone, in a fault "
        "or while roaming.",
        causes.other_count);
  }
  return text;
}

}  // namespace

void add_crowd_options(CLI::App& command, std::filesystem::path& crowd_path,
                       planner::PlannerOptions& options) {
  constexpr const char* kGroup = "Planning for a crowd";
  CLI::Option* crowd =
      command
          .add_option("--crowd", crowd_path,
                      "Choose the widths and channels anew, by simulating this scenario's cameras "
                      "and audience")
          ->type_name("FILE")
          ->group(kGroup);
  command
      .add_option("--max-added-poles", options.max_added_pole_count,
                  "The most poles to suggest; 0 suggests no hardware")
      ->check(CLI::Range(0, 1000))
      ->capture_default_str()
      ->needs(crowd)
      ->group(kGroup);
  command
      .add_option("--threads", options.thread_count,
                  "Worker threads (default: by the size of the site)")
      ->check(CLI::Range(1, 1024))
      ->needs(crowd)
      ->group(kGroup);
}

planner::PlannerResult run_planner(const planner::Design& site, planner::PlannerOptions options) {
  std::optional<Progress> progress;
  std::string shown_text;
  options.on_progress = [&](const planner::Design& design, double completed_ratio) {
    const std::string text = "Simulating " + format_design(design);
    if (std::exchange(shown_text, text) != text) progress.emplace();
    progress->show_fraction(text, completed_ratio, 1);
  };
  return planner::plan_for_crowd(site, options);
}

void save_suggested_survey(const planner::PlannerResult& result,
                           const std::filesystem::path& output_directory) {
  if (!result.suggested_index) return;
  const planner::Design& design = result.trials[*result.suggested_index].design;
  update_file(output_directory / kSuggestedSurveyFile,
              provision::format_planned_survey(design.plan, design.inputs.survey),
              FileAccess::world_readable);
}

nlohmann::json describe_planning(const planner::PlannerResult& result,
                                 const std::filesystem::path& output_directory) {
  nlohmann::json json{{"chosen_index", result.chosen_index}, {"suggestion", nullptr}};
  for (const planner::Trial& trial : result.trials) {
    const provision::WifiPlan& plan = trial.design.plan;
    const testbed::BadSessionCauses& causes = trial.advice.bad_session_causes;
    json["trials"].push_back(
        {{"pole_count", plan.poles.size()},
         {"backbone_channel_count", plan.channels.backbone_channels.size()},
         {"backbone_width_mhz", plan.settings.backbone_width_mhz},
         {"access_channel_count", plan.channels.list_active_access_channels().size()},
         {"access_width_mhz", plan.settings.access_width_mhz},
         {"good_session_ratio", trial.good_session_ratio},
         {"played_kbps", trial.played_kbps},
         {"no_path_count", causes.no_path_count},
         {"full_access_count", causes.full_access_count},
         {"other_bad_count", causes.other_count}});
  }
  if (const auto index = result.suggested_index) {
    json["suggestion"] = {
        {"index", *index},
        {"arguments", list_adoption_arguments(result.trials[*index].design, output_directory)}};
  }
  return json;
}

std::string format_planning(const planner::PlannerResult& result,
                            const std::filesystem::path& output_directory) {
  TableRows rows{{"SIMULATED, WITHOUT IDLE PHONES", "GOOD SESSIONS", "KBPS", ""}};
  for (std::size_t index = 0; index < result.trials.size(); ++index) {
    const planner::Trial& trial = result.trials[index];
    rows.push_back({format_design(trial.design), fmt::format("{:.3f}", trial.good_session_ratio),
                    fmt::format("{:.0f}", trial.played_kbps),
                    index == result.chosen_index      ? "provisioned"
                    : index == result.suggested_index ? "suggested"
                                                      : ""});
  }
  std::string text = format_table(rows);
  const planner::Trial& best = result.trials[result.suggested_index.value_or(result.chosen_index)];
  if (result.suggested_index) {
    text += fmt::format("\n\nTo adopt the suggestion, run:\n  ridgecast {}",
                        fmt::join(list_adoption_arguments(best.design, output_directory), " "));
  }
  if (best.good_session_ratio < planner::kTargetGoodRatio) {
    text += fmt::format("\n\nNo plan reached {} good sessions. In the best one:{}",
                        planner::kTargetGoodRatio, format_causes(best.advice.bad_session_causes));
  }
  return text;
}

}  // namespace ridgecast::cli
