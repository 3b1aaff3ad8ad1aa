#pragma once

#include <map>
#include <string>

namespace ridgecast::provision {

using TemplateValues = std::map<std::string, std::string>;

/// Returns the file `name` of templates/, or the packaged ridgecastd.toml, with each @KEY@ replaced
/// by its value. Values are not searched for keys.
std::string fill_template(std::string_view name, const TemplateValues& values = {});

}  // namespace ridgecast::provision
