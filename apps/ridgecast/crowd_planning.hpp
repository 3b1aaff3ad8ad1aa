#pragma once

#include "command.hpp"
#include "planner/planner.hpp"

/// The options and the output of `provision --crowd`.
namespace ridgecast::cli {

void add_crowd_options(CLI::App& command, std::filesystem::path& crowd_path,
                       planner::PlannerOptions& options);

/// As planner::plan_for_crowd(), and shows its progress.
planner::PlannerResult run_planner(const planner::Design& site, planner::PlannerOptions options);

/// Writes the poles and channels of the suggested trial, if there is one.
void save_suggested_survey(const planner::PlannerResult& result,
                           const std::filesystem::path& output_directory);

nlohmann::json describe_planning(const planner::PlannerResult& result,
                                 const std::filesystem::path& output_directory);
std::string format_planning(const planner::PlannerResult& result,
                            const std::filesystem::path& output_directory);

}  // namespace ridgecast::cli
