#pragma once

#include <map>

#include "provision/wifi_plan.hpp"

/// Fills in the files of templates/.
namespace ridgecast::provision {

/// Returns the contents of one pole's Wi-Fi files, by name. A file that must not exist is empty.
std::map<std::string, std::string> format_wifi_files(const WifiPlan& plan,
                                                     const std::string& label);

}  // namespace ridgecast::provision
