#pragma once

#include <map>

#include "provision/wifi_plan.hpp"

/// Fills in the files of templates/.
namespace ridgecast::provision {

/// Returns the contents of one pole's Wi-Fi files, by name.
std::map<std::string, std::string> format_wifi_files(const WifiPlan& plan,
                                                     const std::string& label);

/// Returns a scenario with the channels and rates of `plan`. `survey_file` holds its poles.
std::string format_plan_scenario(const WifiPlan& plan, const std::string& survey_file);

}  // namespace ridgecast::provision
